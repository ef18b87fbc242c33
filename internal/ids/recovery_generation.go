package ids

import (
	"math"
	"slices"
)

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
	// ResumeOffset is that of the first record appended in this history, or 0 if it has used the lost offsets again.
	ResumeOffset uint64
	// LostPrefixEnd is 0, or the first offset of a history that began without the records from Offset up to it.
	LostPrefixEnd uint64
}

// FindSharedOffset returns the offset below which a log with points still has the records that it had in generation.
func FindSharedOffset(points []RecoveryPoint, generation uint32) uint64 {
	sharedOffset := uint64(math.MaxUint64)
	for _, point := range slices.Backward(points) {
		if point.Generation == generation {
			return sharedOffset
		}
		sharedOffset = min(sharedOffset, point.Offset)
	}
	if generation != 0 {
		// The other side of a partition began that history, at an offset that this side does not know.
		return 0
	}
	return sharedOffset
}

// FindOffsetGeneration returns generation, or a later one in whose range of offsets a record ends at offset.
func FindOffsetGeneration(points []RecoveryPoint, offset uint64, generation uint32) uint32 {
	isLater := generation == 0
	for _, point := range points {
		if isLater && 0 < point.ResumeOffset && point.ResumeOffset <= offset {
			generation = point.Generation
		}
		isLater = isLater || point.Generation == generation
	}
	return generation
}

// FindLossOffset returns the start of the records that the recoveries in points may have lost, if offset follows one of
// them. The caller must know that the log has no record that ends at offset.
func FindLossOffset(points []RecoveryPoint, offset uint64) (lossOffset uint64, isLost bool) {
	lossOffset = offset
	for _, point := range points {
		if offset < point.ResumeOffset {
			lossOffset = min(lossOffset, point.Offset)
		}
	}
	return lossOffset, lossOffset < offset
}
