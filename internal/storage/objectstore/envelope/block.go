package envelope

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"math/bits"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/store"
)

// newEncoder and newDecoder start no goroutine. Their results are not shared or pooled, because they hold a channel,
// which only the synctest bubble that created it may use.
func newEncoder(blockBytes int) (*zstd.Encoder, error) {
	windowBytes := 1 << bits.Len(uint(blockBytes-1))
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
}

func newDecoder() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(MaxBlockBytes))
}

// blockCodec seals and opens the blocks of one object. It is safe for concurrent use.
type blockCodec struct {
	// objectID is the start of the salt. It only tells a block of another object from a damaged one.
	objectID uint64
	// aead is nil in a plaintext object, which uses checksumSeed.
	aead         cipher.AEAD
	checksumSeed uint64
}

// newBlockCodec binds the codec to name and to every field of objectHeader.
func newBlockCodec(objectHeader header, name string, options Options) (*blockCodec, error) {
	binding := string(objectHeader.encode()) + name
	codec := &blockCodec{objectID: byteOrder.Uint64(objectHeader.Salt[:])}
	if objectHeader.Protection == protectionChecksum {
		if !options.AllowsPlaintext {
			return nil, ErrPlaintext
		}
		codec.checksumSeed = xxh3.HashString(binding)
		return codec, nil
	}
	key, err := options.Keyring.findKey(objectHeader.KeyID)
	if err != nil {
		return nil, err
	}
	objectKey, err := hkdf.Key(sha256.New, key, objectHeader.Salt[:], binding, KeyBytes)
	if err != nil {
		return nil, err
	}
	blockCipher, err := aes.NewCipher(objectKey)
	if err != nil {
		return nil, err
	}
	codec.aead, err = cipher.NewGCM(blockCipher)
	return codec, err
}

// makeNonce is unique for a key, because each object has its own key and numbers its blocks, the index included.
func makeNonce(blockIndex int) []byte {
	nonce := make([]byte, 12)
	byteOrder.PutUint32(nonce, uint32(blockIndex))
	return nonce
}

// sealBlock appends the stored form of payload to output, which must be empty.
func (c *blockCodec) sealBlock(output []byte, blockIndex int, kind blockKind, payload []byte) []byte {
	output = byteOrder.AppendUint64(output, c.objectID)
	output = byteOrder.AppendUint32(output, uint32(blockIndex))
	output = byteOrder.AppendUint32(output, uint32(len(payload)))
	output = byteOrder.AppendUint32(output, uint32(kind))
	output = byteOrder.AppendUint32(output, uint32(xxh3.Hash(output)))
	if c.aead != nil {
		return c.aead.Seal(output, makeNonce(blockIndex), payload, bytes.Clone(output))
	}
	output = append(output, payload...)
	checksum := xxh3.Hash128Seed(output, c.checksumSeed).Bytes()
	return append(output, checksum[:]...)
}

// openBlock verifies stored, which has at least blockOverheadBytes, and decrypts its payload in place.
func (c *blockCodec) openBlock(stored []byte, blockIndex int) (kind blockKind, payload []byte, err error) {
	objectID, storedIndex := byteOrder.Uint64(stored), byteOrder.Uint32(stored[8:])
	switch {
	case uint32(xxh3.Hash(stored[:20])) != byteOrder.Uint32(stored[20:]):
		return 0, nil, fmt.Errorf("%w: the header of block %d does not match its hash", ErrDamaged, blockIndex)
	case objectID != c.objectID:
		return 0, nil, fmt.Errorf("%w: block %d is block %d of another object", ErrWrongBlock, blockIndex, storedIndex)
	case storedIndex != uint32(blockIndex):
		return 0, nil, fmt.Errorf("%w: block %d is at the position of block %d", ErrWrongBlock, storedIndex, blockIndex)
	}
	kind = blockKind(byteOrder.Uint32(stored[16:]))
	if c.aead != nil {
		sealed := stored[blockHeaderBytes:]
		payload, err = c.aead.Open(sealed[:0], makeNonce(blockIndex), sealed, stored[:blockHeaderBytes])
		if err != nil {
			return 0, nil, fmt.Errorf("%w: block %d fails authentication", ErrDamaged, blockIndex)
		}
		return kind, payload, nil
	}
	tagStart := len(stored) - tagBytes
	if xxh3.Hash128Seed(stored[:tagStart], c.checksumSeed).Bytes() != [tagBytes]byte(stored[tagStart:]) {
		return 0, nil, fmt.Errorf("%w: block %d does not match its checksum", ErrDamaged, blockIndex)
	}
	return kind, stored[blockHeaderBytes:tagStart], nil
}

// decodeBlock verifies a content block and fills content, which has the size that the index gives it. It writes nothing
// beyond content.
func (c *blockCodec) decodeBlock(decoder *zstd.Decoder, content, stored []byte, blockIndex int) error {
	kind, payload, err := c.openBlock(stored, blockIndex)
	if err != nil {
		return err
	}
	switch kind {
	case kindRaw:
	case kindZstd, kindPacked:
		payload, err = decompressBlock(decoder, content, payload, kind)
		if err != nil {
			// The cause can be io.ErrUnexpectedEOF, which must not look like the end of the content.
			return fmt.Errorf("%w: block %d does not decompress into %d bytes: %s", ErrDamaged, blockIndex, len(content), err.Error())
		}
	default:
		return fmt.Errorf("%w: block %d has kind=%d", ErrDamaged, blockIndex, kind)
	}
	if len(payload) != len(content) {
		return fmt.Errorf("%w: block %d has %d bytes, expected %d", ErrDamaged, blockIndex, len(payload), len(content))
	}
	copy(content, payload) // Free if the decoder has written in place.
	return nil
}

// decompressBlock returns its result in content if that has the right size.
func decompressBlock(decoder *zstd.Decoder, content, payload []byte, kind blockKind) ([]byte, error) {
	content = content[:0:len(content)]
	if kind == kindZstd {
		return decoder.DecodeAll(payload, content)
	}
	packed, err := decoder.DecodeAll(payload, make([]byte, 0, cap(content)))
	if err != nil {
		return nil, err
	}
	return store.UnpackFrames(content, packed)
}
