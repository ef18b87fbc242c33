package main

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	// walSegmentCount makes a WAL of 1 GiB. Each pass through it needs one checkpoint of all logs.
	walSegmentCount = 32
	// The busiest logs are written in pieces of maxPieceRecords. The others wait until the cursor reaches them,
	// which advances while more than maxBufferedRecords are buffered.
	maxPieceRecords    = 1024
	maxBufferedRecords = 128 << 10
)

// perLogLayout writes each record to a recycled WAL, and later to its log's file. With retention, that file is a ring.
type perLogLayout struct {
	wal                   [walSegmentCount]*os.File
	walSlot               int
	buffer                []byte
	logs                  [logCount]logFile
	bufferedCount, cursor int
	pieces                chan piece
	pending               sync.WaitGroup
}

type logFile struct {
	file                     *os.File
	writtenCount, nextOffset int
}

// piece is a range of a log to write. Without a file, it is a checkpoint.
type piece struct {
	file                     *os.File
	log, offset, recordCount int
}

func newPerLogLayout(directory string) *perLogLayout {
	p := &perLogLayout{buffer: vfs.NewAlignedBuffer(segmentRecords * recordBytes), pieces: make(chan piece, 256)}
	for i := range p.wal {
		p.wal[i] = createFile(directory, segmentRecords)
	}
	for i := range p.logs {
		p.logs[i].file = createFile(directory, 0)
	}
	for range 4 {
		go p.writePieces()
	}
	return p
}

func (p *perLogLayout) writePieces() {
	buffer := vfs.NewAlignedBuffer(2 * maxPieceRecords * recordBytes) // 2 MiB is a huge page.
	for next := range p.pieces {
		if next.file == nil {
			checkError(unix.Syncfs(int(p.wal[0].Fd())))
		} else {
			for i := range next.recordCount {
				encodeRecord(buffer[i*recordBytes:], next.log, next.offset+i)
			}
			slot := next.offset
			if *retainRecords > 0 {
				slot %= alignUp(*retainRecords)
			}
			writeRecords(next.file, buffer[:next.recordCount*recordBytes], slot)
		}
		p.pending.Done()
	}
}

func (p *perLogLayout) submitPiece(next piece) {
	p.pending.Add(1)
	p.pieces <- next
}

// writeLog writes the log's complete blocks.
func (p *perLogLayout) writeLog(log int) {
	l := &p.logs[log]
	if count := (l.nextOffset - l.writtenCount) / blockRecords * blockRecords; count > 0 {
		p.submitPiece(piece{l.file, log, l.writtenCount, count})
		l.writtenCount += count
		p.bufferedCount -= count
	}
}

func (p *perLogLayout) commit(logs []int) {
	for i, log := range logs {
		l := &p.logs[log]
		encodeRecord(p.buffer[i*recordBytes:], log, l.nextOffset)
		p.bufferedCount++
		if l.nextOffset++; l.nextOffset-l.writtenCount == maxPieceRecords {
			p.writeLog(log)
		}
	}
	for ; p.bufferedCount > maxBufferedRecords; p.cursor++ {
		p.writeLog(p.cursor % logCount)
	}
	slotCount := alignUp(len(logs))
	if used := p.walSlot % segmentRecords; used+slotCount > segmentRecords {
		p.walSlot += segmentRecords - used
	}
	if p.walSlot >= walSegmentCount*segmentRecords {
		p.walSlot = 0
		p.submitPiece(piece{})
	}
	file := p.wal[p.walSlot/segmentRecords]
	writeRecords(file, p.buffer[:slotCount*recordBytes], p.walSlot%segmentRecords)
	syncFile(file)
	p.walSlot += slotCount
}

func (p *perLogLayout) flush() {
	for log := range p.logs {
		p.writeLog(log)
	}
	p.pending.Wait()
	p.submitPiece(piece{})
	p.pending.Wait()
}

func (p *perLogLayout) readLog(log int) int {
	l := &p.logs[log]
	buffer := p.buffer
	for offset := 0; offset < l.writtenCount; offset += maxPieceRecords {
		count := min(maxPieceRecords, l.writtenCount-offset)
		readRecords(l.file, buffer[:count*recordBytes], offset)
		for i := range count {
			verifyRecord(buffer[i*recordBytes:], log, offset+i)
		}
	}
	return l.writtenCount
}
