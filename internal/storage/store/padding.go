package store

// A direct write ends with a whole block. The rest of that block is zeros, except in two cases. A file with kept bytes (see
// beyond_end.go) keeps them. A reused file of version 2 gets an end marker, because its size does not show whether what
// follows the last valid frame is old content or a damaged frame.

import (
	"encoding/binary"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const endMarkerSize = 8

// computeEndMarker returns the marker that begins at streamByte.
func (s salt) computeEndMarker(streamByte uint64) uint64 { return ^s.computeMask(streamByte) }

// getEndMarkerOffset returns the file offset of the marker for frames that end at endOffset. It never spans two blocks.
func getEndMarkerOffset(endOffset uint64) uint64 {
	if vfs.AlignUp(endOffset)-endOffset < endMarkerSize {
		return vfs.AlignUp(endOffset)
	}
	return endOffset
}

// fillPadding completes blocks, whose frames' bytes end at endOffset and are followed by zeros. It requires flushMutex.
func (s *segment) fillPadding(blocks [][]byte, endOffset uint64, isFrameEnd bool) ([][]byte, error) {
	last := blocks[len(blocks)-1]
	padding := last[uint64(len(last))-(vfs.AlignUp(endOffset)-endOffset):]
	if endOffset < s.keptBytes.Load() && len(padding) > 0 {
		_, err := s.data.readAt(padding, endOffset)
		return blocks, err
	} else if !s.isReused.Load() || !s.salt.hasVersion2() || !isFrameEnd {
		return blocks, nil
	}
	if len(padding) < endMarkerSize {
		padding = vfs.NewAlignedBuffer(vfs.BlockBytes)
		blocks = append(slices.Clip(blocks), padding)
	}
	binary.LittleEndian.PutUint64(padding, s.salt.computeEndMarker(s.start.Byte+getEndMarkerOffset(endOffset)))
	return blocks, nil
}

// hasBytesAfter reports whether the file has more than zero padding or a marker after stream byte endByte.
func (s *segment) hasBytesAfter(endByte, fileEnd uint64) (bool, error) {
	endOffset := endByte - s.start.Byte
	if fileEnd-s.start.Byte > vfs.AlignUp(endOffset) {
		return true, nil
	}
	padding, err := s.readAt(make([]byte, vfs.AlignUp(endOffset)-endOffset), endOffset)
	if s.isEndMarker(padding, endByte) {
		padding = padding[endMarkerSize:]
	}
	return slices.ContainsFunc(padding, func(value byte) bool { return value != 0 }), err
}

func (s *segment) isEndMarker(data []byte, streamByte uint64) bool {
	return s.salt.hasVersion2() && len(data) >= endMarkerSize &&
		binary.LittleEndian.Uint64(data) == s.salt.computeEndMarker(streamByte)
}

// endsWithMarkerAt reports whether the file's last marker is that of frames that end at stream byte endByte. An earlier
// marker remains if the write that should have replaced it was lost.
func (s *segment) endsWithMarkerAt(endByte, fileEnd uint64) (bool, error) {
	markerByte := s.start.Byte + getEndMarkerOffset(endByte-s.start.Byte)
	buffer := acquireScratchBuffer()
	defer buffer.release()
	for windowByte := markerByte; windowByte < fileEnd; windowByte += scanBufferSize {
		data, err := s.readAt(buffer.resize(scanBufferSize+endMarkerSize), windowByte-s.start.Byte)
		if err != nil {
			return false, err
		}
		for index := range uint64(min(len(data), scanBufferSize)) {
			if s.isEndMarker(data[index:], windowByte+index) != (windowByte+index == markerByte) {
				return false, nil
			}
		}
	}
	return markerByte < fileEnd, nil
}
