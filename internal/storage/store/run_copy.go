package store

// A run copy holds the frames of an unlinked run that a store is about to overwrite. It is named like a segment that
// begins at the run's start, with the run's end byte as its generation. It belongs to no store, and never joins a stream.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const runCopySuffix = ".run"

type runCopy struct {
	start   Position
	endByte uint64
}

// runCopyTable lists the complete run copies of a Directory.
type runCopyTable struct {
	mutex sync.Mutex
	// byLog has sorted slices, which are never modified.
	byLog map[ids.LogID][]runCopy
}

func (t *runCopyTable) list(log ids.LogID) []runCopy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byLog[log]
}

func (t *runCopyTable) add(log ids.LogID, added runCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copies := append(slices.Clone(t.byLog[log]), added)
	slices.SortFunc(copies, func(a, b runCopy) int {
		return cmp.Or(compareBytes(a.start, b.start), cmp.Compare(a.endByte, b.endByte))
	})
	t.byLog[log] = copies
}

func (t *runCopyTable) remove(log ids.LogID, removed runCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byLog[log] = slices.DeleteFunc(slices.Clone(t.byLog[log]), func(c runCopy) bool { return c == removed })
	if len(t.byLog[log]) == 0 {
		delete(t.byLog, log)
	}
}

func (d *Directory) getRunCopyPath(log ids.LogID, c runCopy) string {
	return d.getSegmentPath(Name{Log: log, Generation: c.endByte}, segmentName{start: c.start}) + runCopySuffix
}

// newRunCopyReader returns a Store without segments, whose openSegmentFile opens the file of c.
func (d *Directory) newRunCopyReader(log ids.LogID, c runCopy) *Store {
	return &Store{directory: d, name: Name{Log: log, Generation: c.endByte}, runCopyPath: d.getRunCopyPath(log, c)}
}

// adoptRunCopy registers fileName if it is a complete run copy, and removes it if it is an incomplete one.
func (d *Directory) adoptRunCopy(fileName string) error {
	completeName, isIncomplete := strings.CutSuffix(fileName, temporarySuffix)
	stem, isRunCopy := strings.CutSuffix(completeName, runCopySuffix)
	name, start, _, ok := parseFileName(stem + dataSuffix)
	if !isRunCopy || !ok {
		return nil
	}
	c := runCopy{start.start, name.Generation}
	if isIncomplete {
		return d.options.FS.Remove(d.getRunCopyPath(name.Log, c) + temporarySuffix)
	}
	d.runCopies.add(name.Log, c)
	return nil
}

// WriteRunCopies makes a durable run copy of each of runs, which are results of ListUnlinkedRuns. After an error, such as
// vfs.ErrNoSpace, the call may be repeated.
func (d *Directory) WriteRunCopies(runs []Run) error {
	for _, run := range runs {
		log, c := run.source.name.Log, runCopy{run.Start, run.End.Byte}
		if slices.Contains(d.runCopies.list(log), c) {
			continue
		}
		path := d.getRunCopyPath(log, c)
		err := d.writeRunFile(run, path+temporarySuffix)
		if err == nil {
			err = d.options.FS.Rename(path+temporarySuffix, path)
		}
		if err != nil {
			return errors.Join(err, ignoreMissing(d.options.FS.Remove(path+temporarySuffix)))
		}
		d.runCopies.add(log, c)
	}
	return d.syncRenames()
}

// writeRunFile ends the file at a frame that has become invalid since run was listed.
func (d *Directory) writeRunFile(run Run, path string) error {
	file, err := d.options.FS.Open(path, vfs.Create|vfs.Truncate)
	if err != nil {
		return err
	}
	source, _, err := run.source.openSegmentFile(run.segmentStart)
	defer source.close()
	buffer := make([]byte, min(bulkReadBytes, run.End.Byte-run.Start.Byte))
	for from := run.Start; from.Byte < run.End.Byte && err == nil; {
		fileOffset := int64(from.Byte - run.Start.Byte)
		var frames []byte
		frames, from, _, err = source.readFrames(from, run.End.Byte, buffer, nil)
		if len(frames) > 0 {
			err = d.runScheduled(iosched.Apply, len(frames), func() error {
				_, err := file.WriteAt(frames, fileOffset)
				return err
			})
		}
	}
	if ignoreCorrupt(err) == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// ListCopiedRuns returns the valid frames in the run copies of log. It reads those files whole.
func (d *Directory) ListCopiedRuns(log ids.LogID) (copied []Run, err error) {
	for _, c := range d.runCopies.list(log) {
		runs, err := d.newRunCopyReader(log, c).listRuns(segmentName{start: c.start}, c.start)
		if ignoreCorrupt(err) != nil {
			return nil, err
		}
		copied = append(copied, runs...)
	}
	return copied, nil
}

// ExportRunCopy is Store.ExportUnlinked for the run copies of log.
func (d *Directory) ExportRunCopy(log ids.LogID, from Position, buffer []byte) (Chunk, error) {
	for _, c := range d.runCopies.list(log) {
		if from.Byte < c.start.Byte || from.Byte >= c.endByte {
			continue
		}
		source, _, err := d.newRunCopyReader(log, c).openSegmentFile(segmentName{start: c.start})
		chunk := Chunk{Start: from}
		if err == nil {
			// A read that ends in an error may still return valid frames.
			chunk.Frames, chunk.End, _, _ = source.readFrames(from, c.endByte, buffer[:cap(buffer)], nil)
		}
		source.close()
		if len(chunk.Frames) > 0 {
			chunk.SourceEnd = chunk.End.Byte
			return chunk, nil
		}
	}
	return Chunk{}, fmt.Errorf("no run copy of log %d has a frame at byte %d", log, from.Byte)
}

// HasRunCopies reports whether RemoveRunCopies would remove a file. It does not block.
func (d *Directory) HasRunCopies(log ids.LogID, maxEndByte uint64) bool {
	return slices.ContainsFunc(d.runCopies.list(log), func(c runCopy) bool { return c.endByte <= maxEndByte })
}

// ListRunCopyLogs returns the logs that have a run copy.
func (d *Directory) ListRunCopyLogs() []ids.LogID {
	d.runCopies.mutex.Lock()
	defer d.runCopies.mutex.Unlock()
	return slices.Collect(maps.Keys(d.runCopies.byLog))
}

// RemoveRunCopies deletes the run copies of log that end at or before stream byte maxEndByte.
func (d *Directory) RemoveRunCopies(log ids.LogID, maxEndByte uint64) error {
	for _, c := range d.runCopies.list(log) {
		if c.endByte > maxEndByte {
			continue
		}
		if err := ignoreMissing(d.options.FS.Remove(d.getRunCopyPath(log, c))); err != nil {
			return err
		}
		d.runCopies.remove(log, c)
	}
	return nil
}
