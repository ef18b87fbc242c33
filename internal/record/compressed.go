package record

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/zeebo/xxh3"
)

const (
	// MaxExpansion times the size limit of an append bounds the decompressed records of a compressed one.
	MaxExpansion = 8
	// compressedHeaderBytes is the size of the fields before the key hashes. docs/storage-format.md has the layout.
	compressedHeaderBytes = 34
	keyHashBytes          = 4
	producerTimesFlag     = 1
	implicitFlag          = 2
)

// Compressed is a producer's compressed records, together with what replicas need to deduplicate and index them without
// decompression. It needs ids.ClusterVersion4.
type Compressed struct {
	Codec Codec
	// HasProducerTimes means that each record's ProducerTime is BaseTime plus its timestamp delta. MaxTime is the highest.
	HasProducerTimes  bool
	BaseTime, MaxTime int64
	// IsImplicit means that weir's client has chosen the codec, which Kafka's consumers therefore need not have.
	IsImplicit bool
	// ContentHash is the HashContents of the same records without compression.
	ContentHash uint64
	// Data expands to ExpandedBytes of records in Kafka's encoding. Unless IsImplicit, their offset deltas count from 0.
	Data          []byte
	ExpandedBytes int
	// keyHashes has the HashKey of each distinct key, in ascending order.
	keyHashes []byte
}

// HashKey returns the hash by which a record's key is indexed. Stored data contains it, so it must not change.
func HashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// EncodedSize returns the number of bytes that Append adds.
func (c *Compressed) EncodedSize() int { return compressedHeaderBytes + len(c.keyHashes) + len(c.Data) }

// Append appends the encoding of c to body and returns the extended slice.
func (c *Compressed) Append(body []byte) []byte {
	var flags byte
	if c.HasProducerTimes {
		flags = producerTimesFlag
	}
	if c.IsImplicit {
		flags |= implicitFlag
	}
	order := binary.LittleEndian
	body = append(body, byte(c.Codec), flags)
	body = order.AppendUint32(order.AppendUint32(body, uint32(c.ExpandedBytes)), uint32(len(c.keyHashes)/keyHashBytes))
	body = order.AppendUint64(order.AppendUint64(body, uint64(c.BaseTime)), uint64(c.MaxTime))
	body = order.AppendUint64(body, c.ContentHash)
	return append(append(body, c.keyHashes...), c.Data...)
}

// DecodeCompressed is the inverse of Compressed.Append. The result aliases body, and is zero after an error.
func DecodeCompressed(body []byte) (Compressed, error) {
	order := binary.LittleEndian
	if len(body) < compressedHeaderBytes || body[1]&^(producerTimesFlag|implicitFlag) != 0 ||
		uint64(order.Uint32(body[6:]))*keyHashBytes > uint64(len(body)-compressedHeaderBytes) {
		return Compressed{}, fmt.Errorf("%w: invalid header in a compressed batch of %d bytes", ErrMalformed, len(body))
	}
	dataStart := compressedHeaderBytes + int(order.Uint32(body[6:]))*keyHashBytes
	return Compressed{
		Codec: Codec(body[0]), ExpandedBytes: int(order.Uint32(body[2:])),
		HasProducerTimes: body[1]&producerTimesFlag != 0, IsImplicit: body[1]&implicitFlag != 0,
		BaseTime: int64(order.Uint64(body[10:])), MaxTime: int64(order.Uint64(body[18:])), ContentHash: order.Uint64(body[26:]),
		keyHashes: body[compressedHeaderBytes:dataStart], Data: body[dataStart:],
	}, nil
}

// KeyHashes yields the HashKey of each key that is not empty, once.
func (c *Compressed) KeyHashes() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := c.keyHashes; len(rest) > 0 && yield(binary.LittleEndian.Uint32(rest)); {
			rest = rest[keyHashBytes:]
		}
	}
}

// visitRecords calls visit for each record until it returns false. A record is valid only during that call.
func (c *Compressed) visitRecords(visit func(*Record) bool) error {
	decompressor := decompressors.Get()
	defer decompressors.Put(decompressor)
	expanded, err := decompressor.decompressWithin(c.Codec, c.Data, c.ExpandedBytes)
	if err != nil {
		return err
	}
	return c.visitExpandedRecords(expanded, visit)
}

func (c *Compressed) visitExpandedRecords(expanded []byte, visit func(*Record) bool) error {
	current := Record{HasProducerTime: c.HasProducerTimes}
	for reader := (kbin.Reader{Src: expanded}); len(reader.Src) > 0; {
		deltas, isValid := ReadKafkaRecord(&reader, &current)
		if !isValid {
			return fmt.Errorf("%w: invalid record %d bytes before the end of a compressed batch", ErrMalformed, len(reader.Src))
		}
		if c.HasProducerTimes {
			current.ProducerTime = c.BaseTime + deltas.Timestamp
		}
		if !visit(&current) {
			break
		}
	}
	return nil
}
