package kafka

// This file keeps the large record batches of a Fetch response out of its encoding, so that the connection writes them from
// the buffers in which they were built. See journal/large-batches.md.

import (
	"encoding/binary"
	"io"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// minSpliceBytes is the size from which copying a partition's batches takes longer than two more writes.
const minSpliceBytes = 128 << 10

// splice is a partition's record batches, which belong before the byte at position in a connection's output.
type splice struct {
	position int
	batches  []byte
}

// isIn reports whether the batches occupy buffer, which has a capacity.
func (s splice) isIn(buffer []byte) bool { return &s.batches[0] == &buffer[:1][0] }

// appendWithSplices appends the encoding of response to output, except for the returned splices. It changes response.
//
// kmsg does not tell where it puts a field. So each large field is encoded twice, as one byte with two values, and the
// encodings differ exactly at those bytes.
func appendWithSplices(output []byte, response *kmsg.FetchResponse) ([]byte, []splice) {
	var splices []splice
	var placeholder []byte
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			if field := &topic.Partitions[index].RecordBatches; len(*field) >= minSpliceBytes {
				if placeholder == nil {
					placeholder = []byte{0}
				}
				splices = append(splices, splice{batches: *field})
				*field = placeholder
			}
		}
	}
	if len(splices) == 0 {
		return response.AppendTo(output), nil
	}
	first := response.AppendTo(nil)
	placeholder[0]++
	second := response.AppendTo(make([]byte, 0, len(first)))
	lengthBytes := len(appendFieldLength(nil, len(placeholder), response.IsFlexible()))
	start := 0
	for index := range splices {
		end := start
		for first[end] == second[end] {
			end++
		}
		output = append(output, first[start:end-lengthBytes]...)
		output = appendFieldLength(output, len(splices[index].batches), response.IsFlexible())
		splices[index].position = len(output)
		start = end + len(placeholder)
	}
	return append(output, first[start:]...), splices
}

// writeWithSplices writes output with each splice at its position.
func writeWithSplices(stream io.Writer, output []byte, splices []splice) error {
	start := 0
	for _, spliced := range splices {
		if _, err := stream.Write(output[start:spliced.position]); err != nil {
			return err
		}
		if _, err := stream.Write(spliced.batches); err != nil {
			return err
		}
		start = spliced.position
	}
	if start == len(output) {
		return nil
	}
	_, err := stream.Write(output[start:])
	return err
}

// appendFieldLength appends the prefix of a field of sizeBytes.
func appendFieldLength(output []byte, sizeBytes int, isFlexible bool) []byte {
	if isFlexible {
		return binary.AppendUvarint(output, uint64(sizeBytes)+1)
	}
	return kbin.AppendInt32(output, int32(sizeBytes))
}
