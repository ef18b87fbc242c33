package envelope

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// An object is a header, one or more content blocks, an index block and a footer.
const (
	formatVersion = 1

	headerMagic = "weir-obj"
	footerMagic = "weir-end"

	headerBytes      = 64
	footerBytes      = headerBytes + 24
	blockHeaderBytes = 24
	tagBytes         = 16
	// blockOverheadBytes is the most by which a stored block exceeds its content.
	blockOverheadBytes = blockHeaderBytes + tagBytes
	// An index has the size of the content (u64), and the stored size of each content block (u32).
	indexPrefixBytes = 8
	indexEntryBytes  = 4
)

// protection is the algorithm that makes a block's tag.
type protection uint16

const (
	protectionChecksum protection = 1
	protectionAESGCM   protection = 2
)

// blockKind says what a block's payload is.
type blockKind uint32

const (
	kindRaw   blockKind = 1
	kindZstd  blockKind = 2
	kindIndex blockKind = 3
	// kindPacked has one zstd frame for each part of store.PackFrames.
	kindPacked blockKind = 4
)

var byteOrder = binary.LittleEndian

// header starts an object, and is repeated in its footer. Later versions keep its magic, version and hash where they are.
type header struct {
	Magic      [8]byte
	Version    uint16
	Protection protection
	BlockBytes uint32
	KeyID      KeyID
	NameHash   uint64
	Salt       [24]byte
}

func appendHash(data []byte) []byte { return byteOrder.AppendUint64(data, xxh3.Hash(data)) }

func hasValidHash(data []byte) bool {
	return xxh3.Hash(data[:len(data)-8]) == byteOrder.Uint64(data[len(data)-8:])
}

func (h header) encode() []byte {
	data, err := binary.Append(nil, byteOrder, h)
	if err != nil {
		panic(err) // The struct has a fixed size.
	}
	return appendHash(data)
}

// decodeHeader decodes the start of data.
func decodeHeader(data []byte) (decoded header, err error) {
	if !bytes.HasPrefix([]byte(headerMagic), data[:min(len(data), len(headerMagic))]) {
		return decoded, fmt.Errorf("%w: it does not start with %q", ErrFormat, headerMagic)
	}
	if len(data) < headerBytes {
		return decoded, fmt.Errorf("%w: it has %d bytes, less than a header", ErrTruncated, len(data))
	}
	if !hasValidHash(data[:headerBytes]) {
		return decoded, fmt.Errorf("%w: the header's hash does not match", ErrDamaged)
	}
	_, err = binary.Decode(data, byteOrder, &decoded)
	switch {
	case err != nil:
		return decoded, err
	case decoded.Version != formatVersion:
		return decoded, fmt.Errorf("%w: version=%d, and this program reads version %d", ErrFormat, decoded.Version, formatVersion)
	case decoded.Protection != protectionChecksum && decoded.Protection != protectionAESGCM:
		return decoded, fmt.Errorf("%w: protection=%d", ErrFormat, decoded.Protection)
	case decoded.BlockBytes < MinBlockBytes || decoded.BlockBytes > MaxBlockBytes:
		return decoded, fmt.Errorf("%w: blockBytes=%d is not from %d to %d", ErrDamaged, decoded.BlockBytes, MinBlockBytes, MaxBlockBytes)
	}
	return decoded, nil
}

func encodeFooter(objectHeader header, blockCount int) []byte {
	data := byteOrder.AppendUint64(objectHeader.encode(), uint64(blockCount))
	return append(appendHash(data), footerMagic...)
}

// decodeFooter decodes the end of tail. It returns ErrTruncated if that does not resemble a footer.
func decodeFooter(tail []byte) (objectHeader header, blockCount int, err error) {
	if len(tail) < footerBytes {
		return objectHeader, 0, fmt.Errorf("%w: it has %d bytes, less than a footer", ErrTruncated, len(tail))
	}
	footer := tail[len(tail)-footerBytes:]
	hasMagic := bytes.HasSuffix(footer, []byte(footerMagic))
	hasHash := hasValidHash(footer[:footerBytes-len(footerMagic)])
	if !hasMagic && !hasHash {
		return objectHeader, 0, fmt.Errorf("%w: it does not end with a footer", ErrTruncated)
	}
	if !hasMagic || !hasHash {
		return objectHeader, 0, fmt.Errorf("%w: the footer's hash or magic does not match", ErrDamaged)
	}
	objectHeader, err = decodeHeader(footer)
	if err != nil {
		return objectHeader, 0, err
	}
	count := byteOrder.Uint64(footer[headerBytes:])
	if count < 1 || count > MaxBlockCount {
		return objectHeader, 0, fmt.Errorf("%w: blockCount=%d is not from 1 to %d", ErrDamaged, count, MaxBlockCount)
	}
	return objectHeader, int(count), nil
}
