package kafka

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxWireBytes is the default size limit of a request in Kafka, and so the one that clients assume.
const maxWireBytes = 100 << 20

var errDroppedBatch = fmt.Errorf("the request is too large for the node to keep all its batches: %w", kerr.NotEnoughReplicas)

// droppedBatch is a partition of a Produce request whose records the node has read without keeping them.
type droppedBatch struct {
	// index counts the partitions of all topics.
	index     int
	sizeBytes int
}

// produceTrimmer reads a Produce request that exceeds limitBytes into a frame that does not. It replaces the batches
// that have no room by null. After an error, its methods read nothing and return zero.
type produceTrimmer struct {
	source io.LimitedReader
	// holdBytes changes the charge for frame.
	holdBytes  func(deltaBytes int64)
	limitBytes int
	isFlexible bool

	frame   *[]byte
	dropped []droppedBatch
	err     error
}

func (t *produceTrimmer) trimRequest() error {
	t.frame = weirv1.BufferPool.Get(0)
	request := kmsg.ProduceRequest{}
	key := kmsg.Key(t.copyInteger(2))
	request.Version = int16(t.copyInteger(2))
	if t.err == nil && (key != kmsg.Produce || request.Version < minProduceVersion) {
		t.refuseRequest("only a Produce request may be larger")
	}
	t.copyBytes(4)                // The correlation ID.
	t.copyBytes(t.copyInteger(2)) // The client ID.
	t.isFlexible = request.IsFlexible()
	t.copyTags()
	t.copyBytes(t.copyLength(2)) // The transactional ID.
	t.copyBytes(2 + 4)           // The acks and the timeout.
	index := 0
	for topicCount := t.copyLength(4); topicCount > 0 && t.err == nil; topicCount-- {
		t.copyBytes(t.copyLength(2)) // The name.
		for partitionCount := t.copyLength(4); partitionCount > 0 && t.err == nil; partitionCount-- {
			t.copyPartition(index)
			index++
		}
		t.copyTags()
	}
	t.copyTags()
	if t.source.N > 0 {
		t.refuseRequest("it has bytes after its last field")
	}
	return t.err
}

func (t *produceTrimmer) copyPartition(index int) {
	if index == weirv1.MaxRequestElements {
		t.refuseRequest("it has too many partitions")
	}
	t.copyBytes(4) // The partition.
	lengthPosition := len(*t.frame)
	sizeBytes := t.copyLength(4)
	// A quarter of the frame is left for the other fields.
	if len(*t.frame)+sizeBytes <= t.limitBytes-t.limitBytes/4 {
		t.copyBytes(sizeBytes)
	} else if t.err == nil {
		t.dropped = append(t.dropped, droppedBatch{index: index, sizeBytes: sizeBytes})
		formerBytes := len(*t.frame)
		if t.isFlexible {
			*t.frame = kbin.AppendCompactNullableBytes((*t.frame)[:lengthPosition], nil)
		} else {
			*t.frame = kbin.AppendNullableBytes((*t.frame)[:lengthPosition], nil)
		}
		t.holdBytes(int64(len(*t.frame) - formerBytes))
		_, t.err = io.CopyN(io.Discard, &t.source, int64(sizeBytes))
	}
	t.copyTags()
}

func (t *produceTrimmer) refuseRequest(reason string) {
	if t.err == nil {
		t.err = fmt.Errorf("%w: it exceeds the limit of %d bytes, and %s", errProtocol, t.limitBytes, reason)
	}
}

// copyBytes adds count bytes to the frame and returns them. A negative count is the length of null.
func (t *produceTrimmer) copyBytes(count int) []byte {
	start := len(*t.frame)
	if count > t.limitBytes-start {
		t.refuseRequest("so do its fields other than batches")
	}
	if t.err != nil || count <= 0 {
		return nil
	}
	t.frame, t.err = extendFrame(t.frame, start+count, t.limitBytes, &t.source, t.holdBytes)
	if t.err != nil {
		return nil
	}
	return (*t.frame)[start:]
}

// copyInteger copies a signed integer of 2 or 4 bytes.
func (t *produceTrimmer) copyInteger(sizeBytes int) int {
	reader := kbin.Reader{Src: t.copyBytes(sizeBytes)}
	if sizeBytes == 2 {
		return int(reader.Int16())
	}
	return int(reader.Int32())
}

// ReadByte implements io.ByteReader, and copies the byte.
func (t *produceTrimmer) ReadByte() (byte, error) {
	if copied := t.copyBytes(1); copied != nil {
		return copied[0], nil
	}
	return 0, t.err
}

func (t *produceTrimmer) copyUvarint() int {
	value, err := binary.ReadUvarint(t)
	if err != nil || value > maxWireBytes {
		t.refuseRequest("a length in it is invalid")
		return 0
	}
	return int(value)
}

// copyLength copies the length of a string, of bytes or of a list, which has fixedBytes unless the version is flexible.
func (t *produceTrimmer) copyLength(fixedBytes int) int {
	if t.isFlexible {
		return max(t.copyUvarint()-1, 0)
	}
	return max(t.copyInteger(fixedBytes), 0)
}

func (t *produceTrimmer) copyTags() {
	if !t.isFlexible {
		return
	}
	for count := t.copyUvarint(); count > 0 && t.err == nil; count-- {
		t.copyUvarint()
		t.copyBytes(t.copyUvarint())
	}
}

// explainDrop returns the error of a dropped batch. Only one that fits into no request is refused for good.
func (s *Server) explainDrop(dropped droppedBatch) error {
	if limitBytes := s.getMaxProduceBytes() - smallFrameBytes; dropped.sizeBytes > limitBytes {
		return fmt.Errorf("the batch has %d bytes, the limit is %d: %w", dropped.sizeBytes, limitBytes, kerr.MessageTooLarge)
	}
	return errDroppedBatch
}
