package batch

// This file recognises the compressed data that record.Decompressor reads, but Java's or librdkafka's consumers do not. They
// would stop at such a batch, or skip some of its records.

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/twmb/franz-go/pkg/kbin"

	"github.com/saltmarsh/weir/internal/record"
)

// xerialHeader begins the snappy framing of Java's producer: a magic, the version and the lowest compatible version.
const xerialHeader = "\x82SNAPPY\x00" + "\x00\x00\x00\x01" + "\x00\x00\x00\x01"

// isPortable reports whether Kafka's consumers can read data, which record.Decompressor has expanded to expandedBytes.
func isPortable(codec record.Codec, data []byte, expandedBytes int) bool {
	switch codec {
	case record.CodecGzip:
		// librdkafka ignores all members but the first. A member ends with its own expanded size.
		return int(binary.LittleEndian.Uint32(data[len(data)-4:])) == expandedBytes
	case record.CodecSnappy:
		return isStandardSnappy(data)
	case record.CodecLZ4:
		return isSingleLZ4Frame(data)
	default:
		return true
	}
}

func isStandardSnappy(data []byte) bool {
	if !bytes.HasPrefix(data, []byte(xerialHeader[:8])) {
		return !hasS2Repeat(data)
	}
	reader := kbin.Reader{Src: data}
	isStandard := string(reader.Span(len(xerialHeader))) == xerialHeader
	for isStandard && len(reader.Src) > 0 {
		isStandard = !hasS2Repeat(reader.Bytes()) && reader.Ok()
	}
	return isStandard
}

// hasS2Repeat reports whether a block that the S2 decoder accepts has that format's extension of snappy, a copy with offset 0.
func hasS2Repeat(block []byte) bool {
	const literalTag, copy1Tag, copy2Tag, maxInlineLiteralLength = 0, 1, 2, 59
	_, index := binary.Uvarint(block)
	for index < len(block) {
		tag := block[index]
		switch tag & 3 {
		case literalTag:
			length := int(tag >> 2)
			if lengthBytes := length - maxInlineLiteralLength; lengthBytes > 0 {
				var field [4]byte
				copy(field[:lengthBytes], block[index+1:])
				length = lengthBytes + int(binary.LittleEndian.Uint32(field[:]))
			}
			index += length + 2
		case copy1Tag:
			if tag>>5 == 0 && block[index+1] == 0 {
				return true
			}
			index += 2
		case copy2Tag:
			index += 3
		default:
			index += 5
		}
	}
	return false
}

// isSingleLZ4Frame reports whether data is exactly one frame of the current format, with independent blocks.
func isSingleLZ4Frame(data []byte) bool {
	const (
		frameMagic                                                                = "\x04\x22\x4d\x18"
		independenceFlag, blockChecksumFlag, contentSizeFlag, contentChecksumFlag = 0x20, 0x10, 0x08, 0x04
		uncompressedFlag                                                          = 1 << 31
	)
	reader := kbin.Reader{Src: data}
	isCurrent := string(reader.Span(len(frameMagic))) == frameMagic
	flags := reader.Int8()
	skipField := func(flag int8, sizeBytes int) {
		if flags&flag != 0 {
			reader.Span(sizeBytes)
		}
	}
	skipField(contentSizeFlag, 8)
	reader.Span(2) // The maximum block size and the header's checksum.
	for {
		blockBytes := bits.ReverseBytes32(reader.Uint32()) // 0 after an error.
		if blockBytes == 0 {
			break
		}
		reader.Span(int(blockBytes &^ uncompressedFlag))
		skipField(blockChecksumFlag, 4)
	}
	skipField(contentChecksumFlag, 4)
	return isCurrent && flags&independenceFlag != 0 && reader.Ok() && len(reader.Src) == 0
}
