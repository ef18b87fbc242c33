package store

// VisitOffsetGaps calls visit, in order, for each range [start, end) of offsets that a log's history has skipped. It is
// for a log whose checkpoints are lost, and omits a gap whose frame is damaged or missing.
func (s *Store) VisitOffsetGaps(visit func(start, end uint64)) error {
	for _, extent := range s.ListLocalExtents(s.Extent()) {
		if err := s.visitLocalOffsetGaps(extent, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) visitLocalOffsetGaps(extent Extent, visit func(start, end uint64)) error {
	for position := extent.Start; position.Byte < extent.End.Byte; {
		v, err := s.getViewAt(position, extent.End)
		if err != nil {
			return err
		}
		// A gap follows offset 0, or is larger than any segment. A record takes at least one byte.
		mayPrecedeGap := func(from Position) bool {
			return from.Offset == 0 || v.end.Offset-from.Offset > v.end.Byte-from.Byte
		}
		if v.salt.hasVersion2() && mayPrecedeGap(position) {
			err = s.scanIntactFrames(position, v.end, func(start Position, f frame) bool {
				if f.hasRecords() && f.offset() > start.Offset {
					visit(start.Offset, f.offset())
				}
				return mayPrecedeGap(f.end(start))
			})
		}
		if err != nil || v.end.Byte <= position.Byte {
			return err
		}
		position = v.end
	}
	return nil
}
