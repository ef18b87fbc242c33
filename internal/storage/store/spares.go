package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	spareSuffix = ".spare"
	// spareLifetime is how long a file waits for reuse.
	spareLifetime = 10 * time.Second
	// oldContentLifetime is how long a segment may overwrite a reused file before the rest is truncated.
	oldContentLifetime = time.Minute
	// minSpareFreeBytes is the free space below which trimmed segments are removed at once.
	minSpareFreeBytes = 1 << 30
)

// recycledFilePool keeps the files of trimmed segments for new ones. An overwrite needs no allocation and no discard,
// which together cost more than the write itself. The old frames fail the mask or the hash chain of the new segment.
// A file stays
// with its log, so that its old frames do not outlast the deletion of that log.
type recycledFilePool struct {
	fs   vfs.FS
	path string

	mutex sync.Mutex
	// files is in the order of arrival.
	files      []spareFile
	nextNumber uint64
	// timer is set while files is not empty.
	timer    *time.Timer
	isClosed bool
}

type spareFile struct {
	log       ids.LogID
	path      string
	sizeBytes uint64
	addTime   time.Time
}

// add takes the closed file of log at path, and removes it unless it is worth keeping.
func (p *recycledFilePool) add(log ids.LogID, path string) error {
	info, err := p.fs.Stat(path)
	if err != nil {
		return ignoreMissing(err)
	}
	if usage, err := p.fs.Usage(p.path); err != nil || usage.FreeBytes < minSpareFreeBytes {
		return ignoreMissing(p.fs.Remove(path))
	}
	sparePath := p.allocatePath()
	if err := p.fs.Rename(path, sparePath); err != nil {
		return ignoreMissing(p.fs.Remove(path))
	}
	p.insert(log, sparePath, uint64(info.Size))
	return nil
}

// allocatePath returns an unused path of a spare file.
func (p *recycledFilePool) allocatePath() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextNumber++
	return filepath.Join(p.path, fmt.Sprintf("%x%s", p.nextNumber-1, spareSuffix))
}

// adopt schedules the removal of fileName if it is a spare of an earlier process. It runs before any add.
func (p *recycledFilePool) adopt(fileName string) {
	if text, isSpare := strings.CutSuffix(fileName, spareSuffix); isSpare {
		if number, err := strconv.ParseUint(text, 16, 63); err == nil {
			p.nextNumber = max(p.nextNumber, number+1)
			// A size of zero matches no segment.
			p.insert(0, filepath.Join(p.path, fileName), 0)
		}
	}
}

func (p *recycledFilePool) insert(log ids.LogID, path string, sizeBytes uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files = append(p.files, spareFile{log, path, sizeBytes, time.Now()})
	if p.timer == nil && !p.isClosed {
		p.timer = time.AfterFunc(spareLifetime, p.removeExpired)
	}
}

// reuse moves the spare of log whose size is nearest to expectedBytes to path, if it is within a factor of two. That
// bounds the space that a segment wastes.
func (p *recycledFilePool) reuse(log ids.LogID, path string, expectedBytes uint64) (isReused bool) {
	p.mutex.Lock()
	bestIndex := -1
	bestRatio := 2.0
	for i, spare := range p.files {
		ratio := float64(max(spare.sizeBytes, expectedBytes)) / float64(min(spare.sizeBytes, expectedBytes))
		if spare.log == log && ratio <= bestRatio {
			bestIndex = i
			bestRatio = ratio
		}
	}
	var best spareFile
	if bestIndex >= 0 {
		best = p.files[bestIndex]
		p.files = slices.Delete(p.files, bestIndex, bestIndex+1)
	}
	p.mutex.Unlock()
	if bestIndex >= 0 && p.fs.Rename(best.path, path) != nil {
		p.insert(log, best.path, best.sizeBytes)
		return false
	}
	return bestIndex >= 0
}

// removeExpired ignores errors, because the next OpenDirectory finds the files that stay behind.
func (p *recycledFilePool) removeExpired() {
	for path := p.takeExpired(); path != ""; path = p.takeExpired() {
		_ = p.fs.Remove(path)
	}
}

// takeExpired returns an empty path, and sets the timer, if no file has expired.
func (p *recycledFilePool) takeExpired() (path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.files) == 0 || p.isClosed {
		p.timer = nil
	} else if remaining := spareLifetime - time.Since(p.files[0].addTime); remaining > 0 {
		p.timer.Reset(remaining)
	} else {
		path = p.files[0].path
		p.files = p.files[1:]
	}
	return path
}

func (p *recycledFilePool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
}

// recycle removes the indexes of a trimmed, closed segment and passes its file to the pool.
func (s *segment) recycle() error {
	return errors.Join(s.sealed.unlink(), s.blocks.unlink(), s.store.directory.spares.add(s.store.name.Log, s.data.path))
}

// truncateOldContent removes what the frames of s have not overwritten of a reused file. It ignores an error, after
// which that content stays until s is removed.
func (s *segment) truncateOldContent() {
	s.store.flushMutex.Lock()
	defer s.store.flushMutex.Unlock()
	s.store.mutex.RLock()
	writtenBytes := s.buffer.start
	s.store.mutex.RUnlock()
	s.isReused.Store(false)
	if s.keptBytes.Swap(0) == 0 {
		writtenBytes = vfs.AlignUp(writtenBytes) // The padding has no old content.
	}
	_ = s.data.shrink(writtenBytes)
}

// truncateFormerContent does for the files that Open has found what the timers of an earlier process may not have done.
// extents has those of the segments after Open.
func (s *Store) truncateFormerContent(extents []Extent) {
	s.directory.formerContentMutex.Lock()
	defer s.directory.formerContentMutex.Unlock()
	for _, extent := range extents {
		v, err := s.getViewAt(extent.Start, extent.End)
		if err == nil && v.start == extent.Start && v.hasOnlyOldContentAfter(extent.End) {
			v.truncateOldContent()
		}
	}
}

// scheduleTruncation plans truncateFormerContent for s, which has just been opened. The timer holds no segment, so that a
// retired one is freed.
func (s *Store) scheduleTruncation() {
	var extents []Extent
	for _, current := range s.segments {
		// The first segment of a stream never gets a reused file.
		if current.start.Byte > 0 {
			extents = append(extents, Extent{Start: current.start, End: current.end})
		}
	}
	if len(extents) > 0 {
		s.truncationTimer = time.AfterFunc(oldContentLifetime, func() {
			s.truncateFormerContent(extents)
			extents = nil
		})
	}
}

// hasOnlyOldContentAfter reports whether the file has blocks beyond position from, and in them no run that the segment
// lacks. Such a run follows damage, and may be the only copy of its records. An error keeps the content too.
func (s *segment) hasOnlyOldContentAfter(from Position) bool {
	if s.data.isClosed.Load() {
		return false
	}
	info, err := s.store.directory.options.FS.Stat(s.data.path)
	if err != nil || uint64(info.Size) <= vfs.AlignUp(from.Byte-s.start.Byte) {
		return false
	}
	runs, err := s.store.listRuns(s.segmentName, from, from)
	s.store.mutex.RLock()
	defer s.store.mutex.RUnlock()
	return err == nil && (len(runs) == 0 || runs[len(runs)-1].End.Byte <= s.end.Byte)
}
