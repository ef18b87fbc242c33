package ids

import "math"

// A recovery generation names one history of a log. Its high bits count the log's forced recoveries. Its low bits hold
// a checksum of them, which tells apart the recoveries on two sides of a partition. 0 is the original history.
const recoveryChecksumBits = 20

// NewRecoveryGeneration returns the generation of the history that began with forced recovery number recoveryCount.
func NewRecoveryGeneration(recoveryCount int, checksum uint32) uint32 {
	count := uint32(min(recoveryCount, math.MaxUint32>>recoveryChecksumBits))
	return count<<recoveryChecksumBits | checksum&(1<<recoveryChecksumBits-1)
}

// CountRecoveries returns the number of forced recoveries that led to generation.
func CountRecoveries(generation uint32) uint32 { return generation >> recoveryChecksumBits }

// RecoveryPoint is the start of the history that one forced recovery began.
type RecoveryPoint struct {
	Generation uint32
	// Offset is the first at which the history may differ from the previous one.
	Offset uint64
}
