// Package apply holds the state of one replica at its applied index, and turns committed entries into frames.
//
// State.ApplyEntry is deterministic: every replica builds the same frames and the same replicated state from the same
// entries. The package starts no goroutine and takes no lock. It reads a store only to load idempotency keys, to plan a trim,
// and to salvage a state without a checkpoint. Package engine schedules the work and makes it durable.
package apply
