package wal

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// spaceRetryInterval is the time between attempts to allocate on a full disk.
	spaceRetryInterval = 100 * time.Millisecond
	// fillerBytes is small so that a group commit waits little behind the pre-writing of a segment.
	fillerBytes = 128 << 10
	// removalCostDivisor is the cost of writing a segment relative to that of discarding its blocks.
	removalCostDivisor = 32
)

// segmentPool creates, recycles and removes segment files. It keeps two segments' worth of spares, which are
// also the space reserved for a full disk.
type segmentPool struct {
	options *Options
	wake    chan struct{}
	// isFull is set while the spares are below their target for lack of space.
	isFull     atomic.Bool
	totalBytes atomic.Int64
	// unscannedSpares are spares of the last process that lack their blockChecksums. They belong to the allocator.
	unscannedSpares []*segment

	mutex      sync.Mutex
	spares     []*segment
	lastNumber int
}

func isNoSpace(err error) bool {
	return errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, syscall.EDQUOT)
}

// computeSegmentBytes returns the size for a new segment.
func (p *segmentPool) computeSegmentBytes() int64 {
	return min(max(vfs.AlignDown(p.totalBytes.Load()/4), p.options.MinSegmentBytes), p.options.MaxSegmentBytes)
}

// createSegment allocates a file with a durable directory entry. A segment that is not pre-written is ready
// sooner, but each fsync of its first use must also write file system metadata.
func (p *segmentPool) createSegment(sizeBytes int64, prewrite func(*segment) error) (*segment, error) {
	created, err := p.allocateSegment(sizeBytes)
	if err != nil {
		return nil, err
	}
	if prewrite != nil {
		err = prewrite(created)
	}
	if err == nil {
		err = p.syncDirectory()
	}
	if err != nil {
		return nil, errors.Join(err, p.removeSegment(created))
	}
	return created, nil
}

func (p *segmentPool) syncDirectory() error { return p.options.FS.SyncDirectory(p.options.Directory) }

// allocateSegment allocates a file that may disappear in a power loss until syncDirectory has returned.
func (p *segmentPool) allocateSegment(sizeBytes int64) (*segment, error) {
	p.mutex.Lock()
	p.lastNumber++
	path := formatSegmentPath(p.options.Directory, p.lastNumber)
	p.mutex.Unlock()
	created, err := openSegment(p.options.FS, path, vfs.Create|vfs.Truncate)
	if err != nil {
		return nil, err
	}
	created.capacityBytes = sizeBytes
	p.totalBytes.Add(sizeBytes)
	err = created.file.Allocate(sizeBytes)
	if err != nil {
		return nil, errors.Join(err, p.removeSegment(created))
	}
	return created, nil
}

func (p *segmentPool) removeSegment(removed *segment) error {
	p.totalBytes.Add(-removed.capacityBytes)
	return errors.Join(removed.close(), p.options.FS.Remove(removed.path))
}

func (p *segmentPool) addSpares(segments ...*segment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spares = append(p.spares, segments...)
	notify(p.wake)
}

// takeSpare returns a spare of at least sizeBytes that no reader uses, or nil.
func (p *segmentPool) takeSpare(sizeBytes int64) *segment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	notify(p.wake)
	for i, spare := range p.spares {
		if spare.capacityBytes >= sizeBytes && spare.readerCount.Load() == 0 {
			p.spares = slices.Delete(p.spares, i, i+1)
			return spare
		}
	}
	return nil
}

// acquireSegment returns a spare or a new segment of at least sizeBytes.
func (p *segmentPool) acquireSegment(sizeBytes int64) (*segment, error) {
	spare := p.takeSpare(sizeBytes)
	if spare != nil {
		return spare, nil
	}
	// Waiting for the allocator to pre-write a segment would stall every log.
	return p.createSegment(max(sizeBytes, p.computeSegmentBytes()), nil)
}

func (p *segmentPool) countSpareBytes() (sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, spare := range p.spares {
		sizeBytes += spare.capacityBytes
	}
	return sizeBytes
}

func (p *segmentPool) needsSpares() bool { return p.countSpareBytes() < 2*p.computeSegmentBytes() }

// runAllocator keeps the spares between their lower and upper targets until stop is closed.
func (p *segmentPool) runAllocator(stop <-chan struct{}) error {
	for {
		err := p.adjustSpares(stop)
		p.isFull.Store(isNoSpace(err))
		var retry <-chan time.Time
		if isNoSpace(err) {
			retry = time.After(spaceRetryInterval)
		} else if err != nil && !errors.Is(err, ErrClosed) {
			return err
		}
		select {
		case <-p.wake:
		case <-retry:
		case <-stop:
			return nil
		}
	}
}

// prewriteSegment fills created with newFiller. It leaves the rest unwritten if fsyncs are slow or if, while it
// waits for the disk, the writer takes the last spare or recycled segments make up the spares.
func (p *segmentPool) prewriteSegment(created *segment, stop <-chan struct{}) error {
	p.isFull.Store(false)
	filler := newFiller(fillerBytes)
	for offset := int64(0); offset < created.capacityBytes; offset += fillerBytes {
		// On a slow disk, this costs more than the metadata write that it saves.
		if p.options.Scheduler.IsDiskSlow() {
			break
		}
		request := p.options.Scheduler.Submit(iosched.Maintenance, fillerBytes)
		if !p.waitToPrewrite(request, stop) {
			request.Finish()
			break
		}
		err := created.writeBlocks(filler[:min(fillerBytes, created.capacityBytes-offset)], offset)
		request.Finish()
		if err != nil {
			return err
		}
	}
	if isClosed(stop) {
		return ErrClosed
	}
	return created.file.Sync()
}

func (p *segmentPool) waitToPrewrite(request *iosched.Request, stop <-chan struct{}) (shouldWrite bool) {
	for !request.IsGranted() && !isClosed(stop) {
		select {
		case <-request.Granted():
		case <-stop:
		case <-p.wake:
			if spareBytes := p.countSpareBytes(); spareBytes == 0 || spareBytes >= 2*p.computeSegmentBytes() {
				return false
			}
		}
	}
	return !isClosed(stop)
}

// removeSpare removes one spare, unless readers use them all.
func (p *segmentPool) removeSpare(stop <-chan struct{}) (isRemoved bool, err error) {
	request := p.options.Scheduler.Submit(iosched.Maintenance, p.options.MaxSegmentBytes/removalCostDivisor)
	defer request.Finish()
	select {
	case <-request.Granted():
	case <-stop:
		return false, ErrClosed
	}
	spare := p.takeSpare(0)
	if spare == nil {
		return false, nil
	}
	return true, p.removeSegment(spare)
}

// scanSpares makes the unscannedSpares available.
func (p *segmentPool) scanSpares(stop <-chan struct{}) error {
	for len(p.unscannedSpares) > 0 {
		spare := p.unscannedSpares[0]
		buffer := vfs.NewAlignedBuffer(fillerBytes)
		for !spare.isScanned() {
			request := p.options.Scheduler.Submit(iosched.Maintenance, fillerBytes)
			err := ErrClosed
			select {
			case <-request.Granted():
				err = spare.scanNextBlocks(buffer)
			case <-stop:
			}
			request.Finish()
			if err != nil {
				return err
			}
		}
		p.unscannedSpares = p.unscannedSpares[1:]
		p.addSpares(spare)
	}
	return nil
}

func (p *segmentPool) adjustSpares(stop <-chan struct{}) error {
	if err := p.scanSpares(stop); err != nil {
		return err
	}
	prewrite := func(created *segment) error { return p.prewriteSegment(created, stop) }
	for p.needsSpares() {
		created, err := p.createSegment(p.computeSegmentBytes(), prewrite)
		if err != nil {
			return err
		}
		p.addSpares(created)
	}
	// One round of checkpoints frees about CheckpointBytes, which the next round needs again.
	for p.countSpareBytes() > p.options.CheckpointBytes*3/2+3*p.options.MaxSegmentBytes {
		isRemoved, err := p.removeSpare(stop)
		if !isRemoved || err != nil {
			return err
		}
	}
	return nil
}
