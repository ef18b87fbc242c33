// Package loadgen generates open-loop load through the public client, measures it and verifies the result.
//
// Append number i is due at i/Rate seconds, whatever happened to earlier appends. Its latency and its
// deadline count from that time, so a stall of the generator or of the client shows in the figures. Every
// offered append ends in exactly one of four counts: acknowledged within the deadline, busy, timed out
// (a late acknowledgement included) or failed (never sent included). Percentiles cover the acknowledged.
//
// In a closed loop (Config.Publishers), an append is due when the publisher's previous one has completed.
//
// The log, key and payload of an append are functions of the run's ID and the append's number. The
// verifier therefore keeps eight bytes per append and can still check every stored byte.
//
// Generator goroutines submit appends, the client's goroutines record the outcomes, and one reporter
// goroutine closes each second once all of its appends have completed.
package loadgen
