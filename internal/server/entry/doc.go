// Package entry forwards the streamed appends of many publishers to their logs' leaders, on one stream per leader. A
// publisher then needs no connection to the leaders, and a change of leader is discovered once per node, not once per
// publisher. See journal/entry-nodes.md.
//
// A Forwarder never repeats an append, and keeps no payload once it is sent. The publisher's producer owns ordering,
// retries and the meaning of busy, exactly as on a direct connection. A result that asks for a retry is only held until
// the log has a reachable leader, so that the publisher repeats the append once and does not poll.
//
// One mutex guards a Forwarder and its links. Results are delivered after its release.
package entry
