package client

import (
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// itemsFieldNumber is the number of AppendStreamResponse.results and of TailResponse.records.
const itemsFieldNumber = 1

// visitItems calls visit with each encoded element of a response's repeated field, and skips its other fields.
func visitItems(response []byte, visit func(item []byte) error) error {
	for len(response) > 0 {
		// This is the general case below, for a tag of one byte.
		if item, rest := cutBytesField(response, itemsFieldNumber<<3|byte(protowire.BytesType)); item != nil {
			if err := visit(item); err != nil {
				return err
			}
			response = rest
			continue
		}
		number, wireType, length := protowire.ConsumeTag(response)
		if length < 0 {
			return protowire.ParseError(length)
		}
		response = response[length:]
		if number == itemsFieldNumber && wireType == protowire.BytesType {
			var item []byte
			if item, length = protowire.ConsumeBytes(response); length >= 0 {
				if err := visit(item); err != nil {
					return err
				}
			}
		} else {
			length = protowire.ConsumeFieldValue(number, wireType, response)
		}
		if length < 0 {
			return protowire.ParseError(length)
		}
		response = response[length:]
	}
	return nil
}

// resultBatch is a decoded AppendStreamResponse. The next response reuses its memory.
type resultBatch []weirv1.AppendResult

func (b *resultBatch) decode(response []byte) error {
	*b = (*b)[:0]
	return visitItems(response, func(item []byte) error {
		*b = append(*b, weirv1.AppendResult{})
		return (*b)[len(*b)-1].UnmarshalVT(item)
	})
}
