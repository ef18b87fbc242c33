package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// ErrExpansion means that compressed data expands to more than the limit.
var ErrExpansion = errors.New("the decompressed records exceed their limit")

// Codec is a compression format. Its values are Kafka's.
type Codec uint8

// The codecs that a Decompressor supports.
const (
	CodecGzip Codec = iota + 1
	CodecSnappy
	CodecLZ4
	CodecZstd
)

// minOutputBytes is the first size of a Decompressor's buffer.
const minOutputBytes = 256 << 10

// maxZstdWindowBytes is the limit of libzstd's streaming decoder, which Java's Kafka consumer uses.
const maxZstdWindowBytes = 128 << 20

// zstdDecoder is safe for concurrent use. Its options are valid.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0),
	zstd.WithDecoderMaxWindow(maxZstdWindowBytes))

// Decompressor holds the memory for one decompression at a time. The zero value is ready.
type Decompressor struct {
	output     []byte
	gzipReader gzip.Reader
	lz4Reader  *lz4.Reader
}

// Decompress returns a result that is valid until the next call. It stops with ErrExpansion once that exceeds maxBytes.
func (d *Decompressor) Decompress(codec Codec, compressed []byte, maxBytes int) ([]byte, error) {
	for limitBytes := min(max(len(d.output), minOutputBytes), maxBytes); ; limitBytes = min(4*limitBytes, maxBytes) {
		output, err := d.decompressWithin(codec, compressed, limitBytes)
		if limitBytes == maxBytes || !errors.Is(err, ErrExpansion) {
			return output, err
		}
	}
}

// decompressWithin is Decompress with a buffer for all of maxBytes.
func (d *Decompressor) decompressWithin(codec Codec, compressed []byte, maxBytes int) ([]byte, error) {
	// The room beyond maxBytes reveals an excess, and keeps bytes.Buffer from growing.
	capacityBytes := maxBytes + 1 + bytes.MinRead
	if cap(d.output) < capacityBytes {
		d.output = make([]byte, maxBytes, capacityBytes)
	}
	output, err := d.runCodec(codec, compressed, d.output[:0:capacityBytes])
	switch {
	case len(output) > maxBytes, errors.Is(err, xerial.ErrDstTooSmall), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, fmt.Errorf("%w: maxBytes=%d", ErrExpansion, maxBytes)
	case err != nil:
		return nil, fmt.Errorf("%w: decompress with codec %d: %w", ErrMalformed, codec, err)
	default:
		return output, nil
	}
}

func (d *Decompressor) runCodec(codec Codec, compressed, output []byte) ([]byte, error) {
	switch codec {
	case CodecGzip:
		if err := d.gzipReader.Reset(bytes.NewReader(compressed)); err != nil {
			return nil, err
		}
		return readStream(&d.gzipReader, output)
	case CodecSnappy:
		return xerial.DecodeCapped(output, compressed)
	case CodecLZ4:
		if d.lz4Reader == nil {
			d.lz4Reader = lz4.NewReader(nil)
		}
		d.lz4Reader.Reset(bytes.NewReader(compressed))
		return readStream(d.lz4Reader, output)
	case CodecZstd:
		return zstdDecoder.DecodeAll(compressed, output)
	default:
		return nil, errors.New("unknown codec")
	}
}

// readStream reads until the stream ends or output has only bytes.MinRead of room.
func readStream(stream io.Reader, output []byte) ([]byte, error) {
	buffer := bytes.NewBuffer(output)
	_, err := buffer.ReadFrom(io.LimitReader(stream, int64(cap(output)-bytes.MinRead)))
	return buffer.Bytes(), err
}
