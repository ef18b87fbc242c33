// Package transport carries Raft messages, heartbeats and snapshot streams between nodes over TCP,
// optionally inside mutual TLS.
//
// # Lanes
//
// A node dials one control connection to each peer and only writes to it, so votes and heartbeats never queue
// behind entries. The replication connection is dialed by the lower node ID and shared by both directions. While
// the other node has none, it dials a one-way connection of its own. Snapshot streams are separate,
// bidirectional connections that are dialed on demand.
//
// # Delivery
//
// Sending never blocks. Messages of one Outbox to one lane of one peer arrive in order, at most once. They
// are dropped when the lane is disconnected or its queue is full. Every such loss is followed by
// Handler.HandleLinkReset on both nodes as soon as the lane works again, so the protocol above needs no
// periodic messages. A restart of either node also causes a link reset.
//
// Outbox.FlushDue holds deferrable messages for a few round trips, so that they share packets with others.
//
// A receiver under load can take the frames of the replication lane at times of its own choice (polling.go).
//
// # Witnessed WAL positions
//
// Every frame of Raft messages, and every heartbeat, carries the sender's durable WAL position. The receiver records the
// highest before it delivers the frame. Handshakes return that record. A node that started below a position
// that one of its earlier processes announced has lost acknowledged writes: its peers refuse it, and its
// own transport stops and reports ErrDataLoss. No message or heartbeat passes in either direction until
// every peer has answered a handshake or Config.WitnessTimeout has elapsed.
//
// # Goroutines
//
// One goroutine accepts connections, one reads each inbound connection and calls the Handler, and one dials
// and writes each outbound lane, except for small frames, which their sender writes to an idle socket. An Outbox
// belongs to one goroutine, and so does each direction of a Stream. Everything else is safe for concurrent use.
// Established lanes have no timeouts, because a deadline also expires while this process is paused; package liveness
// decides when a lane is dead.
package transport
