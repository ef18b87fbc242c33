// Command peers runs weir, NATS JetStream and Dragonboat alternately, each as three processes on this
// machine, under one open-loop load generator. It verifies every record and prints a comparison table.
//
// A trial starts one system with one log count and offers it a sequence of increasing rates, called steps.
// Every system implements the cluster interface, so the schedule, the records, the latency measurement and
// the verification are the same code for all. The peers' nodes are this executable, started again with
// nodeRoleVariable set. The command needs Linux. See bench/README.md.
package main
