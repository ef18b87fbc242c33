package store

import "slices"

// StreamEnd is what the frames of a store say about the state at its end, for a log whose checkpoints are lost.
type StreamEnd struct {
	// RecordsHash is the running hash after the last frame with records.
	RecordsHash uint64
	// HasProgress means that the stream ends with frames of version 2. The other fields are zero otherwise.
	HasProgress bool
	// Progress is that of the last intact frame.
	Progress Progress
	// FirstTotalBytes is Progress.TotalBytes at the store's start, or a lower bound if the first frame does not have it.
	FirstTotalBytes uint64
	// Segment is the last one. Its Nonce is 0 if both its header and its seal are missing.
	Segment       SegmentID
	IsSegmentOpen bool
	// LastSeal is the newest intact seal, or nil.
	LastSeal *Seal
}

// DescribeEnd reads the segments of extent from the last one back to the first that has both an intact seal and records, or
// to a missing range.
func (s *Store) DescribeEnd(extent Extent) (StreamEnd, error) {
	description := StreamEnd{RecordsHash: extent.End.Hash}
	var hasRecords bool
	end := extent.End
	for end.Byte > extent.Start.Byte && (description.LastSeal == nil || !hasRecords) {
		v, err := s.findView(extent.End, func(p Position) bool { return p.Byte >= end.Byte })
		if err != nil {
			return description, err
		}
		if !v.salt.hasVersion2() {
			break
		}
		current, recordsEnd, err := s.describeSegmentEnd(Extent{Start: v.start, End: end})
		if err != nil {
			return description, err
		}
		if !description.HasProgress {
			current.RecordsHash = description.RecordsHash
			description = current
		} else if description.LastSeal == nil {
			description.LastSeal = current.LastSeal
		}
		if recordsEnd.Byte > 0 && recordsEnd.Offset == extent.End.Offset {
			description.RecordsHash = recordsEnd.Hash
		}
		hasRecords = hasRecords || recordsEnd.Byte > 0
		end = v.start
	}
	if !hasRecords {
		description.RecordsHash = end.Hash
	}
	if !description.HasProgress {
		return description, nil
	}
	local := s.ListLocalExtents(extent)
	first := local[slices.IndexFunc(local, func(current Extent) bool { return current.Start != current.End })]
	err := s.scanIntactFrames(first.Start, first.End, func(start Position, f frame) bool {
		totalBytes := f.progress().TotalBytes
		description.FirstTotalBytes = totalBytes - min(totalBytes, uint64(len(f.batch().Body))+start.Byte-extent.Start.Byte)
		return false
	})
	return description, err
}

// describeSegmentEnd also returns the end of the last intact frame with records in segment, or the zero position.
func (s *Store) describeSegmentEnd(segment Extent) (description StreamEnd, recordsEnd Position, err error) {
	description.Segment = SegmentID{Log: s.name.Log, Start: segment.Start}
	err = s.scanIntactFrames(segment.Start, segment.End, func(start Position, f frame) bool {
		description.HasProgress, description.Progress = true, f.progress()
		description.IsSegmentOpen = f.kind() != kindSeal
		switch f.kind() {
		case kindRecords, kindCompressedRecords:
			recordsEnd = f.end(start)
		case kindHeader:
			description.Segment = f.decodeSegmentID()
		case kindSeal:
			description.LastSeal = new(f.decodeSeal())
			description.Segment = description.LastSeal.Segment
		}
		return true
	})
	return description, recordsEnd, err
}
