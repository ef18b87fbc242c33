package batch

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kerr"
)

type codec uint8

const (
	codecGzip codec = iota + 1
	codecSnappy
	codecLZ4
	codecZstd
)

// Decompressor holds the memory for one decompression at a time. The zero value is ready.
type Decompressor struct {
	output      []byte
	gzipReader  gzip.Reader
	lz4Reader   *lz4.Reader
	zstdDecoder *zstd.Decoder
}

// decompress stops once the output exceeds maxBytes.
func (d *Decompressor) decompress(selected codec, compressed []byte, maxBytes int) ([]byte, error) {
	if cap(d.output) != maxBytes+1 {
		d.output = make([]byte, 0, maxBytes+1)
	}
	output, err := d.runCodec(selected, compressed)
	switch {
	case errors.Is(err, xerial.ErrDstTooSmall), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, newSizeError(maxBytes)
	case err != nil:
		return nil, fmt.Errorf("decompress with codec %d: %w: %w", selected, err, kerr.InvalidRecord)
	default:
		return output, nil
	}
}

func (d *Decompressor) runCodec(selected codec, compressed []byte) ([]byte, error) {
	switch selected {
	case codecGzip:
		if err := d.gzipReader.Reset(bytes.NewReader(compressed)); err != nil {
			return nil, err
		}
		return d.readStream(&d.gzipReader)
	case codecSnappy:
		return xerial.DecodeCapped(d.output, compressed)
	case codecLZ4:
		if d.lz4Reader == nil {
			d.lz4Reader = lz4.NewReader(nil)
		}
		d.lz4Reader.Reset(bytes.NewReader(compressed))
		return d.readStream(d.lz4Reader)
	case codecZstd:
		if d.zstdDecoder == nil {
			// The options are valid.
			d.zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(1))
		}
		return d.zstdDecoder.DecodeAll(compressed, d.output)
	default:
		return nil, errors.New("unknown codec")
	}
}

// readStream reads until the stream ends or the output is full.
func (d *Decompressor) readStream(stream io.Reader) ([]byte, error) {
	output := bytes.NewBuffer(d.output)
	_, err := output.ReadFrom(io.LimitReader(stream, int64(cap(d.output))))
	return output.Bytes(), err
}
