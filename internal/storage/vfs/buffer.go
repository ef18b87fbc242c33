package vfs

import "unsafe"

// hugePageBytes is the size of a transparent huge page on amd64, and on arm64 with 4 KiB pages.
const hugePageBytes = 2 << 20

// NewAlignedBuffer returns sizeBytes of zeros at an address that is a multiple of BlockBytes. A buffer of 2 MiB or
// more asks for huge pages: direct I/O then needs one device descriptor for a write instead of one for each 4 KiB,
// which doubles the rate of a virtual disk. See journal/direct-segments.md.
func NewAlignedBuffer(sizeBytes int) []byte {
	if sizeBytes < hugePageBytes {
		return allocateAligned(sizeBytes, BlockBytes)
	}
	buffer := allocateAligned(sizeBytes, hugePageBytes)
	requestHugePages(buffer[:sizeBytes&^(hugePageBytes-1)])
	return buffer
}

// AlignBuffer returns the largest part of buffer that is fit for direct I/O. buffer has at least BlockBytes.
func AlignBuffer(buffer []byte) []byte {
	buffer = buffer[computePadding(buffer, BlockBytes):]
	return buffer[:AlignDown(int64(len(buffer)))]
}

func allocateAligned(sizeBytes, alignment int) []byte {
	// The allocator aligns many sizes by itself, which saves the padding.
	if alignment == BlockBytes {
		if buffer := make([]byte, sizeBytes); computePadding(buffer, alignment) == 0 {
			return buffer
		}
	}
	buffer := make([]byte, sizeBytes+alignment)
	start := computePadding(buffer, alignment)
	return buffer[start : start+sizeBytes : start+sizeBytes]
}

func computePadding(buffer []byte, alignment int) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) & uintptr(alignment-1))
}

// AlignDown rounds an offset or a size down to a multiple of BlockBytes.
func AlignDown[T int64 | uint64](byteCount T) T { return byteCount &^ (BlockBytes - 1) }

// AlignUp rounds an offset or a size up to a multiple of BlockBytes.
func AlignUp[T int64 | uint64](byteCount T) T { return AlignDown(byteCount + BlockBytes - 1) }

// AlignToOffset moves data, if necessary, to an address that is congruent to fileOffset modulo BlockBytes, so that its
// whole blocks are fit for direct I/O. data has BlockBytes of spare capacity.
func AlignToOffset(data []byte, fileOffset int64) []byte {
	shift := (computePadding(data, BlockBytes) + int(fileOffset%BlockBytes)) % BlockBytes
	moved := data[shift : shift+len(data)]
	if shift > 0 {
		copy(moved, data)
	}
	return moved
}
