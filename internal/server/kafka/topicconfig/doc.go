// Package topicconfig defines the configurations of Kafka topics that weir accepts, and their valid values.
//
// A value is accepted only if weir then keeps the promise that it makes to a Kafka client. Those that tune Kafka's files,
// its flushes or its log cleaner promise nothing that weir does not do anyway. They are stored and reported, and have no
// effect. journal/kafka-administration.md has the reasons.
package topicconfig
