package envelope

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

var errClosed = errors.New("envelope stream is closed")

// Writer encodes a stream as an object. It holds four buffers of one block, zstd's tables, and 4 bytes for each block written.
// It is not safe for concurrent use.
type Writer struct {
	output  io.Writer
	header  header
	codec   *blockCodec
	encoder *zstd.Encoder

	// pending is the content of the next block.
	pending, compressed, sealed []byte
	packed                      [][]byte
	indexEntries                []byte
	blockCount                  int
	contentBytes                int64
	// err fails all later calls, so that no block number, which is the nonce, is used twice.
	err error
}

// NewWriter starts an object in output. It can be read only under name.
func NewWriter(output io.Writer, name string, options Options) (*Writer, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	objectHeader := header{
		Magic: [8]byte([]byte(headerMagic)), Version: formatVersion, Protection: protectionChecksum,
		BlockBytes: uint32(options.BlockBytes), NameHash: xxh3.HashString(name),
	}
	_, _ = rand.Read(objectHeader.Salt[:]) // It never fails.
	if options.Keyring != nil {
		objectHeader.Protection = protectionAESGCM
		objectHeader.KeyID = options.Keyring.CurrentID()
	}
	codec, err := newBlockCodec(objectHeader, name, options)
	if err != nil {
		return nil, fmt.Errorf("write object %s: %w", name, err)
	}
	encoder, err := newEncoder(options.BlockBytes)
	if err != nil {
		return nil, err
	}
	if _, err := output.Write(objectHeader.encode()); err != nil {
		return nil, err
	}
	return &Writer{output: output, header: objectHeader, codec: codec, encoder: encoder}, nil
}

// Write adds data to the content.
func (w *Writer) Write(data []byte) (count int, err error) {
	blockBytes := int(w.header.BlockBytes)
	for w.err == nil && count < len(data) {
		if len(w.pending) == blockBytes {
			w.err = w.flushBlock()
			continue
		}
		chunkBytes := min(len(data)-count, blockBytes-len(w.pending))
		w.pending = append(w.pending, data[count:count+chunkBytes]...)
		count += chunkBytes
	}
	return count, w.err
}

// flushBlock writes pending, compressed if that makes it smaller.
func (w *Writer) flushBlock() error {
	if w.blockCount == MaxBlockCount {
		return fmt.Errorf("%w: the content exceeds %d blocks of BlockBytes=%d", objectstore.ErrInvalidArgument, MaxBlockCount, w.header.BlockBytes)
	}
	w.packed = store.PackFrames(w.packed, w.pending)
	kind, parts := kindPacked, w.packed
	if packedBytes := len(parts[0]) + len(parts[1]) + len(parts[2]); packedBytes == 0 || packedBytes > len(w.pending) {
		kind, parts = kindZstd, [][]byte{w.pending}
	}
	w.compressed = w.compressed[:0]
	for _, part := range parts {
		w.compressed = w.encoder.EncodeAll(part, w.compressed)
	}
	payload := w.compressed
	if len(w.compressed) >= len(w.pending) {
		kind, payload = kindRaw, w.pending
	}
	w.sealed = w.codec.sealBlock(w.sealed[:0], w.blockCount, kind, payload)
	w.indexEntries = byteOrder.AppendUint32(w.indexEntries, uint32(len(w.sealed)))
	w.blockCount++
	w.contentBytes += int64(len(w.pending))
	w.pending = w.pending[:0]
	_, err := w.output.Write(w.sealed)
	return err
}

// Close writes the last block, the index and the footer, without which the object is truncated. It does not close the
// output.
func (w *Writer) Close() error {
	if w.err != nil {
		return w.err
	}
	w.err = errClosed
	if err := w.flushBlock(); err != nil {
		return err
	}
	index := append(byteOrder.AppendUint64(nil, uint64(w.contentBytes)), w.indexEntries...)
	stored := w.codec.sealBlock(w.sealed[:0], w.blockCount, kindIndex, index)
	_, err := w.output.Write(append(stored, encodeFooter(w.header, w.blockCount)...))
	return err
}
