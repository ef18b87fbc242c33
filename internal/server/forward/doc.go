// Package forward runs a call on the leader of a log: on this node, or over one hop on another.
//
// It abandons an attempt once the log has another leader, and repeats the call until its deadline. A write is sent
// again only if the previous attempt was certainly not proposed, or if it is an append with a producer, which the
// package lends. A refusal is reported only if no attempt can be stored (I8).
//
// An attempt may arrive long after it was abandoned. A forwarded append therefore has a send time, and a forwarded
// cursor update a fencing token. See journal/late-requests.md.
package forward
