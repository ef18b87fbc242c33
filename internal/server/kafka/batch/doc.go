// Package batch converts between Kafka's record batches of magic 2 and the encoding of package record.
//
// Parsing validates a whole batch and copies nothing but what it decompresses. No input makes it panic, or allocate
// in proportion to a length that the input declares. Errors wrap the *kerr.Error that a Kafka broker returns.
package batch
