package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// rotationBytes is the size from which the next write merges a file into its predecessor, which keeps as many bytes.
	rotationBytes  = 2 << 20
	previousSuffix = ".previous"
	// maxTombstoneBytes is what the previous file keeps, beyond rotationBytes, of the events of another Kind. They only hide
	// their ResultStarted, also on a holder that has missed the result, and must displace no event that is listed.
	maxTombstoneBytes = rotationBytes / 8
)

// eventFiles are the current and the previous file of one Kind, with one JSON object per line. They are not safe for
// concurrent use.
type eventFiles struct {
	fileSystem vfs.FS
	kind       Kind
	path       string
	// hasCopies means that the events come from other nodes, in any order.
	hasCopies bool
	// isEntryDurable means that the directory has been synced since the current file was created.
	isEntryDurable bool
}

// appendEvents makes events durable, or fails and leaves none of them unless the disk refuses that too.
func (f *eventFiles) appendEvents(events []*weirv1.AuditEvent) error {
	if info, err := f.fileSystem.Stat(f.path); err != nil || info.Size >= rotationBytes {
		f.isEntryDurable = false
		if err == nil {
			if err := f.rotate(); err != nil {
				return err
			}
		}
	}
	if !f.isEntryDurable {
		if err := vfs.CreateDirectory(f.fileSystem, filepath.Dir(f.path)); err != nil {
			return err
		}
	}
	file, err := f.fileSystem.Open(f.path, vfs.Create)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Sync has reported every write error.
	if !f.isEntryDurable {
		if err := f.fileSystem.SyncDirectory(filepath.Dir(f.path)); err != nil {
			return err
		}
		f.isEntryDurable = true
	}
	// The first newline ends a line that a crash has torn.
	return appendDurably(file, append([]byte{'\n'}, encodeLines(events)...))
}

// rotate moves the latest distinct events of both files into the previous one.
func (f *eventFiles) rotate() error {
	lines, err := f.readLines()
	if err != nil {
		// A file that cannot be read must not stop the writes.
		return f.fileSystem.Rename(f.path, f.path+previousSuffix)
	}
	events, _ := decodeLines(lines)
	events = removeDuplicates(events)
	if f.hasCopies {
		slices.SortStableFunc(events, func(a, b *weirv1.AuditEvent) int { return cmp.Compare(a.TimeUnixNanos, b.TimeUnixNanos) })
	}
	var listed, tombstones []*weirv1.AuditEvent
	for _, event := range events {
		if Kind(event.Kind) == f.kind {
			listed = append(listed, event)
		} else {
			tombstones = append(tombstones, event)
		}
	}
	lines = append(encodeLastLines(tombstones, maxTombstoneBytes), encodeLastLines(listed, rotationBytes)...)
	if err := vfs.WriteFileAtomic(f.fileSystem, f.path+previousSuffix, lines); err != nil {
		return err
	}
	return f.fileSystem.Remove(f.path)
}

// appendDurably omits the first byte of lines, a newline, unless file ends in a torn line.
func appendDurably(file vfs.File, lines []byte) error {
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	lastByte := []byte{0}
	if _, err := file.ReadAt(lastByte, max(sizeBytes-1, 0)); sizeBytes == 0 || (err == nil && lastByte[0] == '\n') {
		lines = lines[1:]
	}
	_, err = file.WriteAt(lines, sizeBytes)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Truncate(sizeBytes))
	}
	return nil
}

// readLines returns the contents of both files, the previous one first, and whatever it could read beside an error.
func (f *eventFiles) readLines() (lines []byte, failure error) {
	for _, path := range []string{f.path + previousSuffix, f.path} {
		content, err := vfs.ReadFile(f.fileSystem, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
		lines = append(append(lines, content...), '\n')
	}
	return lines, failure
}

func encodeLines(events []*weirv1.AuditEvent) []byte {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	for _, event := range events {
		_ = encoder.Encode(event) // An event has only strings and integers.
	}
	return lines.Bytes()
}

// encodeLastLines returns the fewest last lines of events that have sizeBytes, or all of them.
func encodeLastLines(events []*weirv1.AuditEvent, sizeBytes int) []byte {
	lines := encodeLines(events)
	excessBytes := max(len(lines)-sizeBytes, 0)
	return lines[bytes.LastIndexByte(lines[:excessBytes], '\n')+1:]
}

func decodeLines(lines []byte) (events []*weirv1.AuditEvent, damagedCount int) {
	for line := range bytes.Lines(lines) {
		event := &weirv1.AuditEvent{}
		if json.Unmarshal(line, event) == nil {
			events = append(events, event)
		} else if len(line) > 1 {
			damagedCount++
		}
	}
	return events, damagedCount
}
