package client

import (
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// itemsFieldNumber is the number of AppendStreamResponse.results and of TailResponse.records.
const itemsFieldNumber = 1

// visitItems calls visit with each encoded element of a response's repeated field, and skips its other fields.
func visitItems(response []byte, visit func(item []byte) error) error {
	return visitFields(response, visit, func([]byte) error { return nil })
}

// visitFields is visitItems that calls visitOther with each other field, including its tag.
func visitFields(response []byte, visit, visitOther func([]byte) error) error {
	for len(response) > 0 {
		// This is the general case below, for a tag of one byte.
		if item, rest := cutBytesField(response, itemsFieldNumber<<3|byte(protowire.BytesType)); item != nil {
			if err := visit(item); err != nil {
				return err
			}
			response = rest
			continue
		}
		number, wireType, length := protowire.ConsumeField(response)
		if length < 0 {
			return protowire.ParseError(length)
		}
		var err error
		if number == itemsFieldNumber && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(response)
			item, _ := protowire.ConsumeBytes(response[tagLength:])
			err = visit(item)
		} else {
			err = visitOther(response[:length])
		}
		if err != nil {
			return err
		}
		response = response[length:]
	}
	return nil
}

// resultBatch is a decoded AppendStreamResponse. The next response reuses its memory.
type resultBatch struct {
	results []weirv1.AppendResult
	// otherFields has no results.
	otherFields weirv1.AppendStreamResponse
}

func (b *resultBatch) decode(response []byte) error {
	b.results = b.results[:0]
	b.otherFields.Reset()
	return visitFields(response, func(item []byte) error {
		b.results = append(b.results, weirv1.AppendResult{})
		return b.results[len(b.results)-1].UnmarshalVT(item)
	}, b.otherFields.UnmarshalVT)
}
