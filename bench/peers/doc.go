// Command peers runs weir, NATS JetStream, Dragonboat and Apache Kafka alternately, each as three processes on
// this machine, under one open-loop load generator. It verifies the records and prints comparison tables.
//
// A trial starts one system with one log count and runs the selected phases. A phase consists of steps, each
// of which offers one rate. Every system implements the cluster interface, so the schedule, the records, the
// latency measurement and the verification are the same code for all. The Go peers' nodes are this executable,
// started again with nodeRoleVariable set. The command needs Linux. See bench/README.md.
package main
