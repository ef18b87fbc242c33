// Package record defines the records that clients append and their binary encoding.
//
// A batch is the concatenation of its encoded records, with no header: the enclosing entry or segment
// frame holds the record count, the checksum and the format version. One record is
//
//	uvarint(len(key)) key uvarint(len(value)) value uvarint(headerCount) header...
//
// and one header is uvarint(len(name)) name uvarint(len(value)) value. An empty key means no key.
//
// Kafka tells null from empty. An empty field is therefore marked, by a length of zero in two bytes, if it is a key
// that is not null, or a value that is null. A decoder that does not know the mark reads an empty field.
//
// Decoding copies nothing: decoded records alias the batch. No input makes a decoder panic.
package record
