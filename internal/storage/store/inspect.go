package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// successorSearchBytes exceeds the size of two frames.
const successorSearchBytes = 16 << 20

// listUnopened returns the segment starts of a store that is not open, in stream order.
func (d *Directory) listUnopened(name Name) []Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(slices.Values(d.unopened[name.Log][name.Generation]), compareBytes)
}

// FindExtent returns an extent for a store that is not open and whose checkpoint is lost. It ends at the start of the
// last run of valid frames, so that a gap or an invalid frame before that run is damage and not the stream's end.
func (d *Directory) FindExtent(name Name) (Extent, error) {
	starts := d.listUnopened(name)
	if len(starts) == 0 {
		return Extent{}, ErrClosed
	}
	unopened := &Store{directory: d, name: name}
	for _, start := range slices.Backward(starts) {
		if runStart, found, err := unopened.findLastRun(start); found || err != nil {
			return Extent{Start: starts[0], End: runStart}, err
		}
	}
	return Extent{Start: starts[0], End: starts[0]}, nil
}

// findLastRun returns the start of the last run of valid frames in the file of the segment at start. After an invalid
// frame, it continues only at a position that the block file, that frame's header or the hash chain has. A valid checksum
// alone could be that of a frame inside a record, or of one from the file's former use.
func (s *Store) findLastRun(start Position) (runStart Position, found bool, err error) {
	current := s.newSegment(start)
	defer current.close()
	fileSize, err := current.data.getSize()
	if err != nil {
		return runStart, false, err
	}
	current.buffer = writeBuffer{start: fileSize, end: fileSize}
	fileEnd := start.Byte + fileSize
	blocks := current.readBlocks(fileEnd, func(int) bool { return false })
	indexed := append(blocks.starts, blocks.end)
	for from := start; from.Byte < fileEnd; {
		end, err := current.scan(from, fileEnd, nil)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return runStart, false, err
		}
		if end != from {
			runStart, found = from, true
		}
		if next := slices.IndexFunc(indexed, func(p Position) bool { return p.Byte > end.Byte }); next >= 0 {
			from = indexed[next]
			continue
		}
		data, err := current.readAt(make([]byte, min(fileEnd-end.Byte, successorSearchBytes)), end.Byte-start.Byte)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return runStart, false, err
		}
		if successorEnd, isLinked := findSuccessorEnd(data, end); isLinked {
			from, runStart, found = successorEnd, successorEnd, true
			continue
		}
		from, err = current.skipFrame(end)
		if from == end || err != nil {
			return runStart, found, err
		}
	}
	return runStart, found, nil
}

// findSuccessorEnd returns the end of the first valid frame after the invalid one that begins data, at start, if the hash
// chain links the two.
func findSuccessorEnd(data []byte, start Position) (end Position, isLinked bool) {
	for index := frameHeaderSize; index+frameHeaderSize <= len(data); index++ {
		successor := frame(data[index:])
		// Each record takes at least one byte.
		if successor.offset() <= start.Offset || successor.offset()-start.Offset > uint64(index) ||
			getFrameSize(successor) > uint64(len(successor)) {
			continue
		}
		successor = successor[:getFrameSize(successor)]
		if successor.verifyChecksum() == nil {
			end = successor.end(Position{Byte: start.Byte + uint64(index), Offset: successor.offset()})
			return end, isPredecessor(data[:index], start, successor)
		}
	}
	return start, false
}

// isPredecessor reports whether damaged is the frame between start and successor: with the header fields that those
// two imply, it has the hash that successor expects, or it needs none of them and records that hash.
func isPredecessor(damaged frame, start Position, successor frame) bool {
	rebuilt := slices.Clone(damaged)
	binary.LittleEndian.PutUint64(rebuilt[8:], start.Hash)
	binary.LittleEndian.PutUint64(rebuilt[16:], start.Offset)
	binary.LittleEndian.PutUint32(rebuilt[32:], uint32(len(damaged)))
	binary.LittleEndian.PutUint32(rebuilt[36:], uint32(successor.offset()-start.Offset))
	return xxh3.Hash(rebuilt[8:]) == successor.previousHash() ||
		(slices.Equal(rebuilt, damaged) && damaged.hash() == successor.previousHash())
}

// skipFrame returns the unverified end of the frame at start, or start if no header there continues the stream.
func (s *segment) skipFrame(start Position) (Position, error) {
	data, err := s.readAt(make([]byte, frameHeaderSize), start.Byte-s.start.Byte)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return start, err
	}
	header := frame(data)
	if len(header) < frameHeaderSize || header.previousHash() != start.Hash || header.offset() != start.Offset ||
		header.recordCount() == 0 {
		return start, nil
	}
	end := header.end(start)
	end.Byte = start.Byte + getFrameSize(header)
	return end, nil
}

// Inspect is Open without any change to the files. The directory still lists the store as not open, and may open or
// remove it meanwhile. The result must not be written to, except by Repair while the caller prevents both.
func (d *Directory) Inspect(name Name, extent Extent) (*Store, error) {
	s := &Store{directory: d, name: name, isInspection: true}
	return s.loadSegments(d.listUnopened(name), extent, nil)
}
