// Package record defines the records that clients append and their binary encoding.
//
// A batch is the concatenation of its encoded records, with no header: the enclosing entry or segment
// frame holds the record count, the checksum and the format version. One record is
//
//	uvarint(len(key)) key uvarint(len(value)) value [extension] uvarint(headerCount) header...
//
// and one header is uvarint(len(name)) name uvarint(len(value)) value. An empty key means no key.
//
// Kafka tells null from empty. An empty field is therefore marked, by a length of zero in two bytes, if it is a key
// that is not null, or a value that is null. A decoder that does not know the mark reads an empty field.
//
// The extension holds the producer's timestamp as a zigzag varint: after the bytes 0x81 0x00 its value, and after 0x82 0x00
// its difference from the batch's last such value, modulo 2^64. No encoder writes a header count in such a needlessly long
// form, so a batch needs no flag for it. The other forms of that kind are reserved.
//
// A producer's compressed batch keeps its bytes, and so Kafka's encoding of its records: see Compressed. The enclosing entry or
// frame tells the two forms apart, and Batch reads both.
//
// Decoding copies nothing: decoded records alias the batch. No input makes a decoder panic.
package record
