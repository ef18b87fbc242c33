package wal

// This file detects files that another program has overwritten in place with older contents.

import "path/filepath"

// maxWriteLag is how much later than the last recorded write the WAL itself may have modified both its segment and its
// end marker. A power loss can keep the modification time of a write without its data. prepareEndMarker keeps this
// bound at the cost of an fsync, which the write of a seal after sealDelay does not need on a fast disk.
const maxWriteLag = 5 * sealDelay

func isWriteLate(writeNanos, recordedNanos int64) bool {
	return writeNanos > recordedNanos+maxWriteLag.Nanoseconds()
}

// isOverwritten reports whether the files were modified later than the WAL's own writes explain.
func (r *recovery) isOverwritten(marker endMarker) bool {
	recordedNanos := max(marker.writeTimeNanos, r.last.writeTimeNanos)
	if r.tail.next != nil {
		recordedNanos = max(recordedNanos, r.tail.next.writeTimeNanos)
	}
	isModifiedLater := func(path string) bool {
		info, err := r.options.FS.Stat(path)
		return err != nil || isWriteLate(info.ModifyTimeNanos, recordedNanos)
	}
	// An interrupted write can modify the segment after any idle time, and Close can modify only the marker.
	return !r.last.isVersion1() && isModifiedLater(r.bySequence[r.last.sequence].path) &&
		isModifiedLater(filepath.Join(r.options.Directory, endMarkerFileName))
}
