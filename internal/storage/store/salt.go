package store

// In a masked file, the hash of each frame is XORed with a mask of the file's salt and the frame's stream byte. A frame of
// another log, history or position, or one inside a value, therefore fails by itself, and an intact frame verifies without
// its neighbours. The salt is in the file's name, which no misdirected write reaches.

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
)

// salt is a hash whose two low bits are replaced with its origin, or noSalt.
type salt uint64

const (
	// noSalt is that of a file with frames of version 1 and no masks.
	noSalt salt = iota
	// originConversion marks a masked file with frames of version 1.
	originConversion
	// originHeader marks a file that begins with a header frame.
	originHeader
	// originLocal marks a file that begins inside a segment of version 2, whose beginning the store has trimmed or lost.
	originLocal

	originBits salt = 3
)

func deriveSalt(origin salt, log ids.LogID, number, startByte uint64) salt {
	var input [3 * 8]byte
	for index, field := range [...]uint64{number, uint64(log), startByte} {
		binary.LittleEndian.PutUint64(input[8*index:], field)
	}
	return salt(xxh3.Hash(input[:]))&^originBits | origin
}

func (id SegmentID) computeSalt() salt {
	return deriveSalt(originHeader, id.Log, id.Nonce, id.Start.Byte)
}

// selectSalt returns the salt for a new file of log whose first frame is f, at position start.
func selectSalt(log ids.LogID, start Position, f frame) salt {
	if f.isVersion1() {
		return noSalt
	} else if f.kind() == kindHeader {
		return f.decodeSegmentID().computeSalt()
	}
	return deriveSalt(originLocal, log, start.Hash, start.Byte)
}

func (s salt) isConverted() bool { return s&originBits == originConversion }

// canReplace reports whether a file with salt s can hold the frames for which selectSalt has returned selected.
func (s salt) canReplace(selected salt) bool {
	return s == selected || (s.isConverted() && selected == noSalt)
}

// hasVersion2 reports the version of all frames in the file.
func (s salt) hasVersion2() bool { return s&originBits >= originHeader }

func (s salt) computeMask(streamByte uint64) uint64 {
	if s == noSalt {
		return 0
	}
	return mixBits(uint64(s) + streamByte*0x9e3779b97f4a7c15)
}

// mixBits is the finalizer of SplitMix64, in which each input bit changes each output bit with a probability of one half.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// toggleMask adds or removes the mask of the frame at streamByte.
func (s salt) toggleMask(f frame, streamByte uint64) {
	if s != noSalt {
		binary.LittleEndian.PutUint64(f, f.hash()^s.computeMask(streamByte))
	}
}

// toggleMasks is toggleMask for whole frames that begin at streamByte.
func (s salt) toggleMasks(frames []byte, streamByte uint64) {
	for index := uint64(0); s != noSalt && index < uint64(len(frames)); index += getFrameSize(frames[index:]) {
		s.toggleMask(frames[index:], streamByte+index)
	}
}
