package wal

// This file detects files that another program has overwritten in place with older contents.

import (
	"path/filepath"
	"time"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// maxWriteLag is how much later than its last recorded time the WAL modifies its files. recordActivity enforces it.
	maxWriteLag = 5 * sealDelay
	// activityFileName is a file that records a time as its modification time. A power loss can keep the modification
	// time of a write without its data, but then it also keeps the earlier changes of metadata. The contents are
	// constant, so a restore that rewrites this file also rewrites the metadata file, which package datadir detects.
	activityFileName = "activity"
)

// recordActivity precedes each modification of a segment or the end marker. It records the time if a stall, an idle
// period or a step of the wall clock has outdated the recorded one. A failure can only make the next Open suspect a
// rollback.
func (w *writer) recordActivity() {
	nowNanos := time.Now().UnixNano()
	if w.activityFile == nil || time.Duration(nowNanos-w.recordedTimeNanos).Abs() < maxWriteLag/2 {
		return
	}
	if w.activityFile.Truncate(1) == nil {
		w.recordedTimeNanos = nowNanos
	}
}

// openActivityFile erases the evidence of isOverwritten, so its result must be durable already.
func (r *recovery) openActivityFile() error {
	path := filepath.Join(r.options.Directory, activityFileName)
	_, statErr := r.options.FS.Stat(path)
	file, err := r.options.FS.Open(path, vfs.Create|vfs.Truncate)
	if isNoSpace(err) || vfs.IsUnreadable(err) {
		return nil
	} else if err != nil {
		return err
	}
	r.activityFile = file
	r.recordedTimeNanos = 0
	r.recordActivity()
	if statErr == nil {
		return nil
	}
	return r.pool.syncDirectory()
}

// isOverwritten reports whether the files were modified later than the WAL's own writes explain.
func (r *recovery) isOverwritten(marker endMarker) bool {
	recordedNanos := max(marker.writeTimeNanos, r.last.writeTimeNanos)
	if r.tail.next != nil {
		recordedNanos = max(recordedNanos, r.tail.next.writeTimeNanos)
	}
	if info, err := r.options.FS.Stat(filepath.Join(r.options.Directory, activityFileName)); err == nil {
		recordedNanos = max(recordedNanos, info.ModifyTimeNanos)
	}
	isModifiedLater := func(path string) bool {
		info, err := r.options.FS.Stat(path)
		return err != nil || info.ModifyTimeNanos > recordedNanos+maxWriteLag.Nanoseconds()
	}
	// A pause of the process between recordActivity and the write delays the modification of one file.
	return !r.last.isVersion1() && isModifiedLater(r.bySequence[r.last.sequence].path) &&
		isModifiedLater(filepath.Join(r.options.Directory, endMarkerFileName))
}
