package vfs

import "time"

// memTimes holds the timestamps of a memNode; see FileInfo. They always survive a crash.
type memTimes struct {
	birthNanos, modifyNanos int64
	// changeNanos increases with every change, even if virtual time does not.
	changeNanos int64
}

func newMemTimes() memTimes {
	now := time.Now().UnixNano()
	return memTimes{birthNanos: now, modifyNanos: now, changeNanos: now}
}

func (t *memTimes) recordChange() { t.changeNanos = max(t.changeNanos+1, time.Now().UnixNano()) }

func (t *memTimes) recordWrite() {
	t.recordChange()
	t.modifyNanos = t.changeNanos
}

// SetModifyTime sets the modification time of path, as a restore tool does, and so advances its change time.
func (m *MemFS) SetModifyTime(path string, modifyTimeNanos int64) error {
	return m.runOnNode("", path, func(node *memNode) error {
		node.times.modifyNanos = modifyTimeNanos
		node.times.recordChange()
		return nil
	})
}
