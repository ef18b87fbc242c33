package sequencer

// This file says which objects have the records that a replica may evict. See journal/tiering.md.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// UploadedHistory names the segment objects of one history, which have the log's retained stream up to a position. Beyond
// it, those of a former history may be of another stream. The zero value names none.
type UploadedHistory struct {
	// Generation is that of the history's terms, and Nonce its HistoryNonce.
	Generation         uint32
	Nonce              uint64
	EndByte, EndOffset uint64
	// IsOrigin means that the objects are those of the log from which this one was restored.
	IsOrigin bool
}

// ListUploadedHistories returns the present history, and then a former one whose objects reach further. A forced recovery
// clears the marks, so the latter has the only copy of the evicted records until the former's uploads have passed it.
func (s *logState) ListUploadedHistories() (histories []UploadedHistory) {
	for _, history := range [...]UploadedHistory{s.describePresentUploads(), s.formerUploads} {
		if history.EndByte > 0 {
			histories = append(histories, history)
		}
	}
	return histories
}

// UploadedByte returns the stream byte up to which segment objects have the retained records. It never decreases.
func (s *logState) UploadedByte() uint64 { return max(s.uploads.Segment.Byte, s.formerUploads.EndByte) }

func (s *logState) describePresentUploads() UploadedHistory {
	if s.history.term == 0 {
		return UploadedHistory{}
	}
	return UploadedHistory{
		Generation: raft.GetTermGeneration(s.history.term), Nonce: s.history.nonce,
		EndByte: s.uploads.Segment.Byte, EndOffset: s.uploads.Segment.Offset,
	}
}

// findOwnUploadedOffset returns how far the log's own segment objects reach. Those of a former history count, so that a trim
// can pass a lost one, at which the copy would stop for good.
func (s *logState) findOwnUploadedOffset() uint64 {
	if s.formerUploads.IsOrigin {
		return s.uploads.Segment.Offset
	}
	return max(s.uploads.Segment.Offset, s.formerUploads.EndOffset)
}

// selectLongestUploads returns the formerUploads of the next history.
func (s *logState) selectLongestUploads() UploadedHistory {
	if present := s.describePresentUploads(); present.EndByte > s.formerUploads.EndByte {
		return present
	}
	return s.formerUploads
}

// dropCopiedUploads forgets a former history once the present one has its own copy.
func (s *logState) dropCopiedUploads() {
	if s.uploads.Segment.Byte >= s.formerUploads.EndByte {
		s.formerUploads = UploadedHistory{}
	}
}

// FormerUploads returns the objects of another history on which the log depends, or the zero value.
func (s *logState) FormerUploads() UploadedHistory { return s.formerUploads }

// SetOrigin follows EndHistory. The objects of the source's history have the stream up to end, and the log's tail objects continue
// there while its segment objects copy them.
func (s *AppliedState) SetOrigin(generation uint32, nonce uint64, end UploadMark) {
	s.formerUploads = UploadedHistory{Generation: generation, Nonce: nonce, EndByte: end.Byte, EndOffset: end.Offset, IsOrigin: true}
	s.uploads = Uploads{Tail: end}
}

// selectFirstUploads returns the marks with which the next history begins.
func (s *logState) selectFirstUploads() Uploads {
	if tail := s.uploads.Tail; s.history.term == 0 && tail.Byte == s.formerUploads.EndByte && tail.Index == 0 {
		return Uploads{Tail: tail}
	}
	return Uploads{}
}

// UploadedPrefix describes the records before the store of a replica.
type UploadedPrefix struct {
	History UploadedHistory
	// State is any state of that history from the end of the prefix on, which supplies its first offset and its gaps.
	State *AppliedState
}

// DescribeUploadedPrefix returns what s knows of its objects.
func (s *AppliedState) DescribeUploadedPrefix() UploadedPrefix {
	return UploadedPrefix{History: s.selectLongestUploads(), State: s}
}

// KeepUploadedPrefix makes s, a result of NewSalvagedState for a store that begins at stream byte startByte, retain the records
// of prefix from trimmedOffset on. Without it, an eviction would become a trim.
func (s *AppliedState) KeepUploadedPrefix(prefix UploadedPrefix, trimmedOffset, startByte uint64) {
	firstOffset := max(prefix.State.firstOffset, trimmedOffset)
	if firstOffset >= s.firstOffset || prefix.History.EndByte < startByte || prefix.History.EndOffset > s.end.offset {
		return
	}
	earlierGaps := slices.DeleteFunc(slices.Clone(prefix.State.history.gaps), func(gap Gap) bool { return gap.End > s.firstOffset })
	s.formerUploads, s.history.gaps = prefix.History, s.history.gaps.Merge(earlierGaps)
	s.firstOffset, s.firstBytes = s.history.gaps.Skip(firstOffset), min(prefix.State.firstBytes, s.firstBytes)
}

func appendUploadedHistory(data []byte, history *UploadedHistory) []byte {
	data = appendVarints(data, history.EndByte)
	if history.EndByte == 0 {
		return data
	}
	var isOrigin uint64
	if history.IsOrigin {
		isOrigin = 1
	}
	return appendVarints(data, uint64(history.Generation), history.Nonce, history.EndOffset, isOrigin)
}

func (d *stateDecoder) readUploadedHistory() UploadedHistory {
	endByte := d.readUint()
	if endByte == 0 {
		return UploadedHistory{}
	}
	return UploadedHistory{EndByte: endByte, Generation: uint32(d.readUint()), Nonce: d.readUint(), EndOffset: d.readUint(), IsOrigin: d.readUint() != 0}
}
