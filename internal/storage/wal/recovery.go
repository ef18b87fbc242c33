package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// readAheadSegments is the number of segments that recovery reads and verifies at the same time.
	readAheadSegments = 6
	// segmentBytesPerBatch sets how far a scan may run ahead: a whole segment of 1 KiB records.
	segmentBytesPerBatch = 512 << 10
)

// recovery rebuilds the index and the writer's state from the files.
type recovery struct {
	*writer
	result *Recovered
	// files holds every open segment, and bySequence those that begin with a valid frame header.
	files      []*segment
	bySequence map[uint32]*segment
	// version is the format version in the metadata file.
	version uint32
	// formerMarker is the end marker that the last process left.
	formerMarker    endMarker
	isMarkerDamaged bool
	// last is the last valid frame, and tail is what follows it in its segment.
	last frameHeader
	tail tail
	// tornSegment is the segment after that of last, if there is one. Its first frame is invalid.
	tornSegment *segment
}

// recoverOrCreate prepares w to write. On failure it closes the files.
func (w *writer) recoverOrCreate() (*Recovered, error) {
	r := &recovery{writer: w, result: newRecovered(), bySequence: map[uint32]*segment{}}
	if err := r.run(); err != nil {
		for _, s := range slices.Concat(r.files, r.index.segments) {
			_ = s.close()
		}
		if r.marker != nil {
			_ = r.marker.file.Close()
		}
		return nil, err
	}
	return r.result, nil
}

func (r *recovery) run() error {
	fileSystem := r.options.FS
	directory := r.options.Directory
	if err := vfs.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	if err := r.openFiles(); err != nil {
		return err
	}
	metadata, err := vfs.ReadFile(fileSystem, filepath.Join(directory, metadataFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return r.createWAL()
	} else if err != nil {
		return markUnreadable(err)
	}
	r.version, r.salt, err = decodeMetadata(metadata)
	if err != nil {
		return err
	}
	if err := r.findLastFrame(); err != nil {
		return err
	}
	verdict, err := r.judgeTail()
	if err != nil {
		return err
	}
	oldestSequence := r.last.oldestSequence
	if verdict.uncertain != nil {
		oldestSequence = verdict.uncertain.oldestSequence
	}
	if err := r.replaySegments(oldestSequence); err != nil {
		return err
	}
	if err := r.resumeWriting(verdict); err != nil {
		return err
	}
	r.result.RollbackExceptions, r.result.IsRollbackPossible = r.result.Values[rollbackMarkKey]
	delete(r.result.Values, rollbackMarkKey)
	if r.result.IsRollbackPossible && r.result.RollbackCause == "" {
		r.result.RollbackCause = "an earlier start has set the rollback mark"
	}
	return r.index.finishReplay(r.result)
}

// judgeTail compares the end of the WAL with the end marker.
func (r *recovery) judgeTail() (tailVerdict, error) {
	marker, isDamaged, err := readEndMarker(&r.options, r.salt)
	if err != nil {
		return tailVerdict{}, err
	}
	r.formerMarker = marker
	r.isMarkerDamaged = isDamaged
	// The marker durably names a segment before the segment's third frame is written.
	isOutdated := marker.end.sequence < r.last.sequence && r.last.offset > vfs.BlockBytes
	end := r.last.computeEndAddress()
	r.result.HasBadEndMarker = !r.last.isVersion1() && (isDamaged || isOutdated)
	r.result.IsCleanStop = marker.isCleanStop && marker.end == end
	r.result.HasTornTail = r.tail.next != nil || r.tornSegment != nil
	verdict, err := r.tail.judge(r.last, r.bySequence[r.last.sequence].capacityBytes, marker)
	r.result.HasNoTrailer = verdict.hasNoTrailer
	if r.isOverwritten(marker) {
		verdict.rollbackCause = "the files were modified after the last recorded write"
	}
	return verdict, err
}

func (r *recovery) openFiles() error {
	names, err := r.options.FS.List(r.options.Directory)
	if err != nil {
		return markUnreadable(err)
	}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			opened, err := openSegment(r.options.FS, filepath.Join(r.options.Directory, name), 0)
			r.pool.lastNumber = max(r.pool.lastNumber, number)
			if vfs.IsUnreadable(err) {
				// Unless it is a spare, recovery reports it as missing.
				continue
			} else if err != nil {
				return err
			}
			r.files = append(r.files, opened)
			r.pool.totalBytes.Add(opened.capacityBytes)
		}
	}
	return nil
}

// createWAL writes the first frame, the metadata file and the end marker, so that each proves those before it.
func (r *recovery) createWAL() (err error) {
	if _, err := r.options.FS.Stat(filepath.Join(r.options.Directory, endMarkerFileName)); err == nil {
		return fmt.Errorf("%w: the metadata file is missing: directory=%s", ErrCorrupt, r.options.Directory)
	}
	// An interrupted creation leaves only the first segment, with only an empty frame written.
	for _, leftover := range r.files {
		data, err := leftover.readRange(nil, 0, leftover.capacityBytes)
		if err != nil {
			return err
		}
		if r.pool.lastNumber > 1 || hasSecondFrame(data) {
			return fmt.Errorf("%w: segments exist without a metadata file: directory=%s",
				ErrCorrupt, r.options.Directory)
		}
		if err := r.pool.removeSegment(leftover); err != nil {
			return err
		}
	}
	r.files = nil
	r.pool.lastNumber = 0
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	r.salt = littleEndian.Uint64(salt[:])
	r.active, err = r.pool.createSegment(max(r.options.MinSegmentBytes, emptyWriteBytes), nil)
	if err != nil {
		return err
	}
	r.active.sequence = 1
	r.files, r.index.segments = []*segment{r.active}, []*segment{r.active}
	if err := r.writeEmptyFrame(); err != nil {
		return err
	}
	r.result.IsNew = true
	r.isMarkerDamaged = true
	if err := r.writeMetadata(); err != nil {
		return err
	}
	return r.openMarker()
}

// hasSecondFrame reports, without the salt, whether a segment holds more than an empty first frame and its trailer.
func hasSecondFrame(data []byte) bool {
	if len(data) < emptyWriteBytes {
		return false
	}
	return decodeAddress(data[vfs.BlockBytes+8:]).offset != 0 ||
		slices.ContainsFunc(data[emptyWriteBytes:], func(b byte) bool { return b != 0 })
}

// identifyFiles fills bySequence and returns the highest sequence. A file without a valid first header is a
// spare, unless it holds a frame of a later segment, whose first header is then damaged.
func (r *recovery) identifyFiles() (newest uint32, err error) {
	var unidentified []*segment
	block := vfs.NewAlignedBuffer(vfs.BlockBytes)
	for _, s := range r.files {
		_, err := s.readRange(block, 0, vfs.BlockBytes)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return 0, err
		}
		header, isValid := decodeFrameHeader(block, r.salt)
		if err != nil || !isValid || header.offset != 0 {
			unidentified = append(unidentified, s)
			continue
		}
		if other := r.bySequence[header.sequence]; other != nil {
			return 0, fmt.Errorf("%w: sequence=%d is in both %s and %s",
				ErrCorrupt, header.sequence, other.path, s.path)
		}
		s.sequence, r.bySequence[header.sequence] = header.sequence, s
		newest = max(newest, header.sequence)
	}
	var checks errgroup.Group
	checks.SetLimit(readAheadSegments)
	for _, s := range unidentified {
		checks.Go(func() error {
			_, err := (&scanWindow{segment: s}).scanTail(nil, address{sequence: newest + 1}, r.salt)
			return err
		})
	}
	return newest, checks.Wait()
}

// findLastFrame sets last, tail and tornSegment.
func (r *recovery) findLastFrame() error {
	newest, err := r.identifyFiles()
	if err != nil {
		return err
	}
	for sequence := newest; ; sequence-- {
		s := r.bySequence[sequence]
		if s == nil {
			return fmt.Errorf("%w: segment is missing: sequence=%d", ErrCorrupt, sequence)
		}
		window := &scanWindow{segment: s}
		frames, err := window.scanFrames(r.salt, func([]byte, address) error { return nil })
		if err != nil {
			return err
		}
		end := address{sequence, uint32(s.usedBytes)}
		isContinued := r.tornSegment == nil || r.tail.next.previousEnd == end
		r.last = frames.last
		r.tail, err = window.scanTail(&r.last, end, r.salt)
		r.tail.isLastIncomplete = frames.isLastIncomplete
		switch {
		case err != nil:
			return err
		case !isContinued || (s.usedBytes == 0 && r.tail.next == nil):
			return fmt.Errorf("%w: invalid frame: path=%s offset=%d", ErrCorrupt, s.path, s.usedBytes)
		case s.usedBytes > 0:
			return nil
		}
		r.tornSegment = s
	}
}

// replaySegments replays the segments from oldestSequence on, reading ahead.
func (r *recovery) replaySegments(oldestSequence uint32) (err error) {
	for sequence := min(oldestSequence, r.last.sequence); sequence <= r.last.sequence; sequence++ {
		if r.bySequence[sequence] == nil {
			return fmt.Errorf("%w: segment is missing: sequence=%d", ErrCorrupt, sequence)
		}
		r.index.segments = append(r.index.segments, r.bySequence[sequence])
	}
	segments := r.index.segments
	scans := make(chan *segmentScan, readAheadSegments)
	startScan := func(buffer []byte) {
		if len(segments) > 0 && err == nil {
			s := segments[0]
			scan := &segmentScan{
				window: scanWindow{segment: s, buffer: buffer}, batches: make(chan []record,
					s.capacityBytes/segmentBytesPerBatch+1),
			}
			segments = segments[1:]
			scans <- scan
			go scan.run(r.salt)
		}
	}
	for range readAheadSegments {
		startScan(nil)
	}
	for len(scans) > 0 {
		scan := <-scans
		for batch := range scan.batches {
			if err == nil {
				r.index.replayRecords(batch, r.result)
			}
		}
		if err == nil {
			err = r.checkContinuity(scan)
		}
		startScan(scan.window.buffer)
	}
	return err
}

// checkContinuity checks that the frames of a finished scan continue those before them.
func (r *recovery) checkContinuity(scan *segmentScan) error {
	s := scan.window.segment
	if scan.err != nil {
		return scan.err
	}
	if s.usedBytes == 0 {
		return fmt.Errorf("%w: invalid frame: path=%s offset=0", ErrCorrupt, s.path)
	}
	if first := scan.frames.first; s != r.index.segments[0] && first.previousEnd != r.end {
		return fmt.Errorf("%w: invalid frame: path=%s offset=%d expectedEnd=%d",
			ErrCorrupt, r.index.findSegment(r.end.sequence).path, r.end.offset, first.previousEnd.offset)
	}
	r.end = address{s.sequence, uint32(s.usedBytes)}
	return nil
}
