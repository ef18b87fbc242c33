package sequencer

// cursorState is one named cursor.
type cursorState struct {
	offset uint64
	// revision is the index of the entry that last set the cursor, or 0 if that entry lacked Header.SetsRevision.
	revision uint64
	metadata string
}

// FindCursor returns the offset of the cursor name.
func (s *logState) FindCursor(name string) (offset uint64, exists bool) {
	cursor, exists := s.cursors[name]
	return cursor.offset, exists
}

// CursorRevision returns a number that changes whenever the cursor name is set, even to the offset that it had. It is
// 0 if the cursor is absent or was last set below ids.ClusterVersion3.
func (s *logState) CursorRevision(name string) uint64 { return s.cursors[name].revision }

// CursorMetadata returns the metadata with which the cursor name was last set.
func (s *logState) CursorMetadata(name string) string { return s.cursors[name].metadata }
