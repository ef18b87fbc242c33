package catalog

// This file numbers the histories of a Kafka partition: those of its log, after those of the deleted logs that it succeeds. The number
// is the high part of Kafka's leader epoch, and clients ignore a leader whose epoch has fallen.

import "github.com/saltmarsh/weir/internal/ids"

const (
	// HistoryChecksumBits is the size of the low part of an unshifted history number, which has the high half of the checksum in
	// its recovery generation. The high part counts the recoveries.
	HistoryChecksumBits = 10
	// MaxHistoryNumber fits in the 15 high bits of a positive int32.
	MaxHistoryNumber = 1<<15 - 1
	// maxHistoryShift leaves room for 15 recoveries. A partition whose numbers have passed it starts again at 0.
	maxHistoryShift = 1 << 14
)

// ComputeHistoryNumber returns the number of the history of l with the recovery generation. It rises with each recovery until no
// room is left, after which only the checksum tells the histories apart.
func (l *Log) ComputeHistoryNumber(generation uint32) uint32 {
	count := ids.CountRecoveries(generation)
	shift := l.FindHistoryShift(int(count))
	maxCount := (MaxHistoryNumber+1-shift)>>HistoryChecksumBits - 1
	return shift + min(count, maxCount)<<HistoryChecksumBits + generation>>HistoryChecksumBits%(1<<HistoryChecksumBits)
}

// FindHistoryShift returns the shift of the history that follows the first recoveryCount recoveries of l.
func (l *Log) FindHistoryShift(recoveryCount int) uint32 {
	shift := l.HistoryShift
	for _, recovery := range l.Recoveries[:min(recoveryCount, len(l.Recoveries))] {
		shift = max(shift, recovery.HistoryShift)
	}
	return uint32(shift)
}

// computeNextHistory returns the lowest history number for a successor of l.
func (l *Log) computeNextHistory() uint32 {
	return l.ComputeHistoryNumber(l.ComputeRecoveryGeneration()) + 1
}

// chooseHistoryShift returns the shift that gives the present history of log, which is to be created on s, a number above
// those of its predecessors.
func (s *State) chooseHistoryShift(log *Log) uint16 {
	var nextHistory uint32
	for _, name := range log.listPredecessorNames() {
		nextHistory = max(nextHistory, s.usedOffsets.findName(name).nextHistory)
	}
	present := log.ComputeHistoryNumber(log.ComputeRecoveryGeneration())
	shift := log.FindHistoryShift(len(log.Recoveries)) + nextHistory - min(present, nextHistory)
	if s.ClusterVersion() < ids.ClusterVersion5 || shift > maxHistoryShift {
		return 0
	}
	return uint16(shift)
}
