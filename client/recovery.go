package client

import "github.com/saltmarsh/weir/internal/ids"

// selectGeneration returns reported, unless it comes from a node that knows fewer recoveries than known stands for.
func selectGeneration(known, reported uint32) uint32 {
	if ids.CountRecoveries(reported) < ids.CountRecoveries(known) {
		return known
	}
	return reported
}
