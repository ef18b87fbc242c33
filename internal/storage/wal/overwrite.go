package wal

// This file detects files that another program has overwritten in place with older contents.

import "path/filepath"

// maxWriteLag is how much later than the last recorded write the WAL itself may have modified its files. A power loss
// can keep the modification time of a write without its data, and the write of a seal begins after sealDelay.
const maxWriteLag = 5 * sealDelay

// isOverwritten reports whether the files were modified later than the WAL's own writes explain.
func (r *recovery) isOverwritten(marker endMarker) bool {
	recordedNanos := max(marker.writeTimeNanos, r.last.writeTimeNanos)
	if r.tail.next != nil {
		recordedNanos = max(recordedNanos, r.tail.next.writeTimeNanos)
	}
	isModifiedLater := func(path string) bool {
		info, err := r.options.FS.Stat(path)
		return err != nil || info.ModifyTimeNanos > recordedNanos+maxWriteLag.Nanoseconds()
	}
	// An interrupted write can modify the segment after any idle time, and Close can modify only the marker.
	return !r.last.isVersion1() && isModifiedLater(r.bySequence[r.last.sequence].path) &&
		isModifiedLater(filepath.Join(r.options.Directory, endMarkerFileName))
}
