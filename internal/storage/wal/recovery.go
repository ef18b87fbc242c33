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
}

// recoverOrCreate prepares w to write. On failure it closes the files.
func (w *writer) recoverOrCreate() (*Recovered, error) {
	r := &recovery{writer: w, result: newRecovered(), bySequence: map[uint32]*segment{}}
	if err := r.run(); err != nil {
		for _, s := range r.files {
			_ = s.close()
		}
		return nil, err
	}
	return r.result, nil
}

func (r *recovery) run() error {
	fileSystem, directory := r.options.FS, r.options.Directory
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
		return err
	}
	if r.salt, err = decodeMetadata(metadata); err != nil {
		return err
	}
	newest, err := r.identifyFiles()
	if err != nil {
		return err
	}
	last, tornSegment, err := r.findLastFrame(newest)
	if err != nil {
		return err
	}
	if err := r.replaySegments(last); err != nil {
		return err
	}
	if err := r.index.finishReplay(r.result); err != nil {
		return err
	}
	return r.resumeWriting(last, tornSegment)
}

func (r *recovery) openFiles() error {
	names, err := r.options.FS.List(r.options.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			opened, err := openSegment(r.options.FS, filepath.Join(r.options.Directory, name), 0)
			if err != nil {
				return err
			}
			r.files = append(r.files, opened)
			r.pool.lastNumber = max(r.pool.lastNumber, number)
			r.pool.totalBytes.Add(opened.capacityBytes)
		}
	}
	return nil
}

// createWAL writes the first frame and then the metadata file, so that a WAL with metadata always has a frame.
func (r *recovery) createWAL() (err error) {
	// An interrupted creation leaves only the first segment, with only its first block written.
	for _, leftover := range r.files {
		data, err := leftover.readRange(nil, 0, leftover.capacityBytes)
		if err != nil {
			return err
		}
		hasData := slices.ContainsFunc(data[min(len(data), vfs.BlockBytes):], func(b byte) bool { return b != 0 })
		if r.pool.lastNumber > 1 || hasData {
			return fmt.Errorf("%w: segments exist without a metadata file: directory=%s", ErrCorrupt, r.options.Directory)
		}
		if err := r.pool.removeSegment(leftover); err != nil {
			return err
		}
	}
	r.files, r.pool.lastNumber = nil, 0
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	r.salt = littleEndian.Uint64(salt[:])
	if r.active, err = r.pool.createSegment(max(r.options.MinSegmentBytes, 2*vfs.BlockBytes), nil); err != nil {
		return err
	}
	r.active.sequence = 1
	r.files, r.index.segments = []*segment{r.active}, []*segment{r.active}
	if err := r.writeFrame(nil, 0); err != nil {
		return err
	}
	r.result.IsNew = true
	return vfs.WriteFileAtomic(r.options.FS, filepath.Join(r.options.Directory, metadataFileName), encodeMetadata(r.salt))
}

// identifyFiles fills bySequence and returns the highest sequence. A file without a valid first header is a
// spare, unless it holds a frame of a later segment, whose first header is then damaged.
func (r *recovery) identifyFiles() (newest uint32, err error) {
	var unidentified []*segment
	var data []byte
	for _, s := range r.files {
		if data, err = s.readRange(data, 0, min(vfs.BlockBytes, s.capacityBytes)); err != nil {
			return 0, err
		}
		header, isValid := decodeFrameHeader(data, 0, r.salt)
		if !isValid {
			unidentified = append(unidentified, s)
			continue
		}
		if other := r.bySequence[header.sequence]; other != nil {
			return 0, fmt.Errorf("%w: sequence=%d is in both %s and %s", ErrCorrupt, header.sequence, other.path, s.path)
		}
		s.sequence, r.bySequence[header.sequence] = header.sequence, s
		newest = max(newest, header.sequence)
	}
	var checks errgroup.Group
	checks.SetLimit(readAheadSegments)
	for _, s := range unidentified {
		checks.Go(func() error { return r.checkNoLaterFrame(&scanWindow{segment: s}, 0, newest+1) })
	}
	return newest, checks.Wait()
}

// checkNoLaterFrame fails if a header of segment minSequence or later follows the invalid frame at offset. Such
// a header proves that the invalid frame was once durable.
func (r *recovery) checkNoLaterFrame(window *scanWindow, offset int64, minSequence uint32) error {
	for later := offset + vfs.BlockBytes; later < window.segment.capacityBytes; later += vfs.BlockBytes {
		header, isValid, err := window.readHeader(later, r.salt)
		if err != nil {
			return err
		}
		if isValid && header.sequence >= minSequence {
			return fmt.Errorf("%w: an invalid frame precedes a valid one: path=%s invalidOffset=%d validOffset=%d",
				ErrCorrupt, window.segment.path, offset, later)
		}
	}
	return nil
}

// findLastFrame returns the last valid frame. If the very first frame of segment newest is torn, it also
// returns that segment, and the last frame is in the previous one.
func (r *recovery) findLastFrame(newest uint32) (last frameHeader, tornSegment *segment, err error) {
	var tornPreviousEnd address
	for sequence := newest; ; sequence-- {
		s := r.bySequence[sequence]
		if s == nil {
			return last, nil, fmt.Errorf("%w: segment is missing: sequence=%d", ErrCorrupt, sequence)
		}
		window := &scanWindow{segment: s}
		frames, err := window.scanFrames(r.salt, func([]byte, address) error { return nil })
		if err != nil {
			return last, nil, err
		}
		next, isValid, err := window.readHeader(s.usedBytes, r.salt)
		if err != nil {
			return last, nil, err
		}
		if err := r.checkNoLaterFrame(window, s.usedBytes, sequence); err != nil {
			return last, nil, err
		}
		if tornSegment != nil && tornPreviousEnd != (address{sequence, uint32(s.usedBytes)}) {
			return last, nil, fmt.Errorf("%w: invalid frame: path=%s offset=%d", ErrCorrupt, s.path, s.usedBytes)
		}
		r.result.HasTornTail = r.result.HasTornTail || (isValid && next.sequence == sequence)
		if s.usedBytes > 0 {
			return frames.last, tornSegment, nil
		}
		tornSegment, tornPreviousEnd = s, next.previousEnd
	}
}

// replaySegments replays the segments that last declares live, reading ahead.
func (r *recovery) replaySegments(last frameHeader) (err error) {
	for sequence := min(last.oldestSequence, last.sequence); sequence <= last.sequence; sequence++ {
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
				window: scanWindow{segment: s, buffer: buffer}, batches: make(chan []record, s.capacityBytes/segmentBytesPerBatch+1),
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

// resumeWriting makes what was recovered durable, since a killed process may have left it in the page cache,
// and hands the unused files to the pool.
func (r *recovery) resumeWriting(last frameHeader, tornSegment *segment) error {
	r.active, r.isSealed = r.bySequence[last.sequence], last.payloadBytes == 0
	r.position.Store(last.position)
	if err := errors.Join(r.active.file.Sync(), r.options.FS.SyncDirectory(r.options.Directory)); err != nil {
		return err
	}
	if tornSegment != nil {
		// Another file may be the next to get this sequence number.
		if err := tornSegment.writeZeros(vfs.BlockBytes, func() bool { return true }); err != nil {
			return err
		}
	}
	for _, s := range r.files {
		if slices.Contains(r.index.segments, s) {
			continue
		}
		if s.capacityBytes > 0 {
			r.pool.addSpares(s)
		} else if err := r.pool.removeSegment(s); err != nil {
			return err
		}
	}
	_, wasCopied := r.result.Values[copiedKey]
	delete(r.result.Values, copiedKey)
	r.result.IsCopied = wasCopied || last.inode != r.active.inode
	if r.result.IsCopied && !wasCopied {
		// The next frame records the new inode, so it must carry this fact.
		batch := NewBatch()
		batch.SetValue(copiedKey, nil)
		r.Submit(batch, nil)
	}
	return nil
}
