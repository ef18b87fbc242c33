package wal

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// One group commit writes a frame and, in the blocks after it, a trailer. The next frame overwrites the trailer.
//
//	frame:   header, identity, records, zeros up to a block boundary
//	header:  checksum:u64 sequence:u32 offset:u32 previousSequence:u32 previousEnd:u32
//	         oldestSequence:u32 payloadBytes:u32 position:u64 inode:u64 payloadChecksum:u64
//	         identityChecksum:u64 identityBytes:u32 trailerBytes:u32 writeTimeNanos:u64 replacedChecksum:u64
//	trailer: sectors, each with a copy of the header and the next part of a copy of the identity
//
// In version 1 the header ends after payloadChecksum, and there is no identity and no trailer.
const (
	frameHeaderBytes         = 88
	version1FrameHeaderBytes = 56

	// emptyWriteBytes is the size of a frame without records and its trailer.
	emptyWriteBytes = 2 * vfs.BlockBytes
	// maxFrameBytes keeps offsets within 32 bits.
	maxFrameBytes = 1 << 30
)

// address is a byte offset in the segment with a sequence number. Sequence numbers start at 1.
type address struct{ sequence, offset uint32 }

func decodeAddress(data []byte) address {
	return address{littleEndian.Uint32(data), littleEndian.Uint32(data[4:])}
}

func (a address) isBefore(other address) bool {
	return a.sequence < other.sequence || (a.sequence == other.sequence && a.offset < other.offset)
}

func (a address) String() string { return fmt.Sprintf("%d:%d", a.sequence, a.offset) }

// frameSize bounds the parts of a frame.
type frameSize struct {
	payloadBytes int64
	// summaryBytes is the identity without its count.
	summaryBytes int64
}

func (s frameSize) add(other frameSize) frameSize {
	return frameSize{s.payloadBytes + other.payloadBytes, s.summaryBytes + other.summaryBytes}
}

// computeRequiredBytes returns the space for the frame and its trailer. It leaves room for one more empty frame, which
// retires old segments when the disk is full.
func (s frameSize) computeRequiredBytes() int64 {
	identityBytes := identityCountBytes + s.summaryBytes
	frameBytes := vfs.AlignUp(frameHeaderBytes + identityBytes + s.payloadBytes)
	return frameBytes + max(computeTrailerBytes(identityBytes), emptyWriteBytes)
}

// computeTrailerBytes makes the trailer half as large again as the identity. That is enough for the copy, and the next
// frame's identity then usually replaces only trailer sectors: a torn write leaves either all of that identity, or
// an old sector that proves the write incomplete.
func computeTrailerBytes(identityBytes int64) int64 {
	return vfs.AlignUp(max(identityBytes*3/2, 1))
}

// frameHeader describes one group commit.
type frameHeader struct {
	// address is where the frame was written. A stale frame in a recycled file has an older sequence.
	address
	// previousEnd is the end of the previous frame, which was durable before this one was written.
	previousEnd address
	// oldestSequence is the first segment that recovery needs, with or without this frame's records.
	oldestSequence uint32
	// payloadBytes and payloadChecksum describe the records.
	payloadBytes    uint32
	payloadChecksum uint64
	// position is the value of DurablePosition once this frame is durable.
	position         uint64
	inode            uint64
	identityChecksum uint64
	identityBytes    uint32
	// trailerBytes is 0 only in version 1.
	trailerBytes uint32
	// writeTimeNanos is the Unix time just before the write.
	writeTimeNanos int64
	// replacedChecksum is computeBlockChecksum of what the first block of the trailer replaces, or 0 if that is unknown.
	replacedChecksum uint64
}

func (h *frameHeader) isVersion1() bool { return h.trailerBytes == 0 }

// computePayloadStart returns the offset of the records within the frame.
func (h *frameHeader) computePayloadStart() int64 {
	if h.isVersion1() {
		return version1FrameHeaderBytes
	}
	return frameHeaderBytes + int64(h.identityBytes)
}

// computeEnd returns the offset of the trailer, and of the next frame.
func (h *frameHeader) computeEnd() int64 {
	return int64(h.offset) + vfs.AlignUp(h.computePayloadStart()+int64(h.payloadBytes))
}

func (h *frameHeader) computeEndAddress() address { return address{h.sequence, uint32(h.computeEnd())} }

func (h *frameHeader) computeTrailerEnd() int64 { return h.computeEnd() + int64(h.trailerBytes) }

// hasCopyAt reports whether the frame's write put the header in the sector at offset.
func (h *frameHeader) hasCopyAt(offset int64) bool {
	return offset == int64(h.offset) || (offset >= h.computeEnd() && offset < h.computeTrailerEnd())
}

// encode writes the header to the start of frame. The checksum is keyed with the WAL's random salt, so that a
// client's payload that is left in a recycled file cannot pass for a header.
func (h *frameHeader) encode(frame []byte, salt uint64) {
	for i, field := range [...]uint32{
		h.sequence, h.offset, h.previousEnd.sequence, h.previousEnd.offset, h.oldestSequence, h.payloadBytes,
	} {
		littleEndian.PutUint32(frame[8+4*i:], field)
	}
	for i, field := range [...]uint64{h.position, h.inode, h.payloadChecksum, h.identityChecksum} {
		littleEndian.PutUint64(frame[32+8*i:], field)
	}
	littleEndian.PutUint32(frame[64:], h.identityBytes)
	littleEndian.PutUint32(frame[68:], h.trailerBytes)
	littleEndian.PutUint64(frame[72:], uint64(h.writeTimeNanos))
	littleEndian.PutUint64(frame[80:], h.replacedChecksum)
	littleEndian.PutUint64(frame, xxh3.HashSeed(frame[8:frameHeaderBytes], salt))
}

// decodeFrameHeader returns the header of either version at the start of sector, if there is a valid one.
func decodeFrameHeader(sector []byte, salt uint64) (frameHeader, bool) {
	header := frameHeader{
		address:         decodeAddress(sector[8:]),
		previousEnd:     decodeAddress(sector[16:]),
		oldestSequence:  littleEndian.Uint32(sector[24:]),
		payloadBytes:    littleEndian.Uint32(sector[28:]),
		position:        littleEndian.Uint64(sector[32:]),
		inode:           littleEndian.Uint64(sector[40:]),
		payloadChecksum: littleEndian.Uint64(sector[48:]),
	}
	checksum := littleEndian.Uint64(sector)
	if checksum != xxh3.HashSeed(sector[8:frameHeaderBytes], salt) {
		return header, checksum == xxh3.HashSeed(sector[8:version1FrameHeaderBytes], salt)
	}
	header.identityChecksum = littleEndian.Uint64(sector[56:])
	header.identityBytes = littleEndian.Uint32(sector[64:])
	header.trailerBytes = littleEndian.Uint32(sector[68:])
	header.writeTimeNanos = int64(littleEndian.Uint64(sector[72:]))
	header.replacedChecksum = littleEndian.Uint64(sector[80:])
	return header, true
}

// fillTrailer overwrites all of trailer with copies of header and one copy of identity.
func fillTrailer(trailer, header, identity []byte) {
	clear(trailer)
	for ; len(trailer) > 0; trailer = trailer[vfs.SectorBytes:] {
		copy(trailer, header)
		copiedBytes := copy(trailer[frameHeaderBytes:vfs.SectorBytes], identity)
		identity = identity[copiedBytes:]
	}
}

// readIdentity decodes a valid copy of the identity in stored, which is the frame and its trailer or a prefix of them.
func (h *frameHeader) readIdentity(stored []byte) ([]recordSummary, bool) {
	if h.isVersion1() {
		return nil, false
	}
	var secondCopy []byte
	for offset := h.computeEnd() - int64(h.offset); offset < int64(len(stored)); offset += vfs.SectorBytes {
		secondCopy = append(secondCopy, stored[offset+frameHeaderBytes:offset+vfs.SectorBytes]...)
	}
	for _, identity := range [][]byte{stored[frameHeaderBytes:], secondCopy} {
		if len(identity) >= int(h.identityBytes) && xxh3.Hash(identity[:h.identityBytes]) == h.identityChecksum {
			return decodeIdentity(identity[:h.identityBytes])
		}
	}
	return nil, false
}
