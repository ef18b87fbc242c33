package main

import (
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/vfs"
)

// maxGapRecords is the largest gap between two records of a log that one read covers.
const maxGapRecords = 32

// sharedLayout writes each record once. Its index stays in memory and is never written, which favours it.
type sharedLayout struct {
	directory string
	logs      [logCount]logIndex
	segments  []*segment
	free      []*segment
	// active takes commits. survivors takes the records that cleaning copies, which tend to live longer.
	active, survivors  *segment
	liveCount          int
	buffer, readBuffer []byte
}

type logIndex struct {
	firstOffset int
	addresses   []address
}

type address struct{ segment, slot int32 }

type recordID struct{ log, offset int32 }

type segment struct {
	number    int32
	file      *os.File
	records   []recordID
	liveCount int
}

func newSharedLayout(directory string) *sharedLayout {
	return &sharedLayout{directory: directory, buffer: vfs.NewAlignedBuffer(segmentRecords * recordBytes),
		readBuffer: vfs.NewAlignedBuffer(segmentRecords * recordBytes)}
}

func (s *sharedLayout) reserveSlots(current **segment, recordCount int) *segment {
	if *current == nil || len((*current).records)+recordCount > segmentRecords {
		if len(s.free) > 0 {
			*current, s.free = s.free[0], s.free[1:]
		} else {
			*current = &segment{number: int32(len(s.segments)), file: createFile(s.directory, segmentRecords)}
			s.segments = append(s.segments, *current)
		}
	}
	return *current
}

// writeBuffer makes the buffer's records durable, which the caller has listed in target from firstSlot on.
func (s *sharedLayout) writeBuffer(target *segment, firstSlot int) {
	target.liveCount += len(target.records) - firstSlot
	for len(target.records)%blockRecords != 0 {
		target.records = append(target.records, recordID{0, -1})
	}
	writeRecords(target.file, s.buffer[:(len(target.records)-firstSlot)*recordBytes], firstSlot)
	syncFile(target.file)
}

func (s *sharedLayout) commit(logs []int) {
	target := s.reserveSlots(&s.active, alignUp(len(logs)))
	firstSlot := len(target.records)
	for i, log := range logs {
		index := &s.logs[log]
		offset := index.firstOffset + len(index.addresses)
		encodeRecord(s.buffer[i*recordBytes:], log, offset)
		target.records = append(target.records, recordID{int32(log), int32(offset)})
		index.addresses = append(index.addresses, address{target.number, int32(firstSlot + i)})
		if s.liveCount++; *retainRecords > 0 && len(index.addresses) > *retainRecords {
			s.segments[index.addresses[0].segment].liveCount--
			s.liveCount--
			index.addresses, index.firstOffset = index.addresses[1:], index.firstOffset+1
		}
	}
	s.writeBuffer(target, firstSlot)
	if float64(len(s.segments)-len(s.free)-4) > *spaceFactor*float64(s.liveCount)/segmentRecords {
		s.cleanSegment()
	}
}

// cleanSegment frees the segment with the fewest live records, and copies those sorted by log.
func (s *sharedLayout) cleanSegment() {
	var victim *segment
	for _, candidate := range s.segments {
		if candidate != s.active && candidate != s.survivors && len(candidate.records) > 0 &&
			(victim == nil || candidate.liveCount < victim.liveCount) {
			victim = candidate
		}
	}
	live := slices.DeleteFunc(victim.records, func(id recordID) bool { return int(id.offset) < s.logs[id.log].firstOffset })
	slices.SortStableFunc(live, func(a, b recordID) int { return int(a.log - b.log) })
	contents := s.readBuffer
	if len(live) > 0 {
		readRecords(victim.file, contents, 0)
	}
	for chunk := range slices.Chunk(live, 1024) {
		target := s.reserveSlots(&s.survivors, alignUp(len(chunk)))
		firstSlot := len(target.records)
		for i, id := range chunk {
			index := &s.logs[id.log]
			entry := &index.addresses[int(id.offset)-index.firstOffset]
			record := contents[int(entry.slot)*recordBytes:][:recordBytes]
			verifyRecord(record, int(id.log), int(id.offset))
			copy(s.buffer[i*recordBytes:], record)
			*entry = address{target.number, int32(firstSlot + i)}
		}
		target.records = append(target.records, chunk...)
		s.writeBuffer(target, firstSlot)
	}
	victim.records, victim.liveCount = victim.records[:0], 0
	s.free = append(s.free, victim)
}

func (s *sharedLayout) flush() {}

// readLog merges nearby records into one request and keeps 32 requests in flight.
func (s *sharedLayout) readLog(log int) int {
	index := &s.logs[log]
	var group errgroup.Group
	var recordCount atomic.Int64
	buffers := make(chan []byte, 32)
	for buffer := range slices.Chunk(s.readBuffer, len(s.readBuffer)/cap(buffers)) {
		buffers <- buffer
	}
	for start, end := 0, 1; start < len(index.addresses); start, end = end, end+1 {
		for end < len(index.addresses) && index.addresses[end].segment == index.addresses[start].segment &&
			index.addresses[end].slot-index.addresses[end-1].slot <= maxGapRecords && index.addresses[end].slot-index.addresses[start].slot < 1024-2*blockRecords {
			end++
		}
		run, offset := index.addresses[start:end], index.firstOffset+start
		buffer := <-buffers
		group.Go(func() error {
			defer func() { buffers <- buffer }()
			firstSlot := int(run[0].slot) / blockRecords * blockRecords
			data := buffer[:(alignUp(int(run[len(run)-1].slot)+1)-firstSlot)*recordBytes]
			readRecords(s.segments[run[0].segment].file, data, firstSlot)
			for i, entry := range run {
				verifyRecord(data[(int(entry.slot)-firstSlot)*recordBytes:], log, offset+i)
			}
			recordCount.Add(int64(len(run)))
			return nil
		})
	}
	checkError(group.Wait())
	return int(recordCount.Load())
}
