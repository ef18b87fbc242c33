// Package repair verifies the frames of one store, and rewrites damaged ones from other replicas.
//
// A source may have another history, and a frame that is written to a masked file then proves that it belongs there. So
// no frame is written before the hash chain links it to an intact local one after the damage.
//
// The package knows nothing of logs, checkpoints or views. Its caller supplies a Target and an Owner.
package repair
