package apply

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/raft"
)

const (
	// stateSampleInterval selects the entries after which every replica hashes its state: those with which log time
	// passes a multiple of it. The replicas of a busy log are never compared at one applied index, but share these.
	// It is part of the protocol between nodes.
	stateSampleInterval = 10 * time.Second
	stateSampleCount    = 3
)

// StateSample is the hash of a replica's state after the entry at Index. The zero value is no sample.
type StateSample struct{ Index, Hash uint64 }

// StateSamples holds the newest samples without a gap, newest first.
type StateSamples [stateSampleCount]StateSample

// ComputeHash hashes the term, the configuration, and the sequencer's cursors, producers, retention and log time. It
// returns 0 for an added replica that has not applied a configuration yet.
func (s *State) ComputeHash() uint64 {
	if len(s.Configuration.Voters) == 0 {
		return 0
	}
	data := binary.LittleEndian.AppendUint64(nil, s.Term)
	data = raft.AppendConfiguration(data, s.Configuration)
	return xxh3.Hash(s.Sequencer.Encode(data))
}

// AreHashesInConflict reports whether two results of ComputeHash are known and differ.
func AreHashesInConflict(a, b uint64) bool { return a != b && a != 0 && b != 0 }

func (s *StateSamples) addSample(sample StateSample) {
	copy(s[1:], s[:])
	s[0] = sample
}

// ContradictsSample reports whether other, whose index the replica has applied, is of another history.
func (s *StateSamples) ContradictsSample(other StateSample) bool {
	for _, sample := range s {
		if sample.Index != 0 && sample.Index <= other.Index {
			return sample.Index != other.Index || AreHashesInConflict(sample.Hash, other.Hash)
		}
	}
	return false
}
