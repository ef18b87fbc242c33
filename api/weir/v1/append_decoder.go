package weirv1

import (
	"cmp"
	"slices"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// appendsFieldNumber is the number of AppendStreamRequest.appends.
	appendsFieldNumber = 1
	// recordsFieldNumber is the number of StreamAppend.records.
	recordsFieldNumber = 3
	// maxDecodedAppends is the most appends that one call of AppendDecoder.DecodeNext returns.
	maxDecodedAppends = 256
	// maxPooledBytes is the largest request whose decoder is reused.
	maxPooledBytes = 1 << 20
)

// AppendDecoder decodes an AppendStreamRequest into reused memory, for a server that copies each append that it
// accepts. Receive into it through Codec. The zero value is ready. It holds only the received buffers until the
// first DecodeNext of a request, and no memory between requests.
type AppendDecoder struct {
	received mem.BufferSlice
	state    *decoderState
}

type decoderState struct {
	request, undecoded []byte
	appends            [maxDecodedAppends]StreamAppend
	producers          [maxDecodedAppends]Producer
	firstRecords       [maxDecodedAppends]Record
	records            [maxDecodedAppends][1]*Record
	decoded            [maxDecodedAppends]*StreamAppend
}

var decoderStates = sync.Pool{New: func() any { return new(decoderState) }}

func (d *AppendDecoder) setRequest(data mem.BufferSlice) {
	data.Ref()
	d.received, d.state = data, nil
}

// acquireState moves the received buffers into a pooled state.
func (d *AppendDecoder) acquireState() {
	sizeBytes := d.received.Len()
	d.state = decoderStates.Get().(*decoderState)
	d.state.request = slices.Grow(d.state.request[:0], sizeBytes)[:sizeBytes]
	d.received.CopyTo(d.state.request)
	d.received.Free()
	d.received, d.state.undecoded = nil, d.state.request
}

// UndecodedBytes returns the size of what DecodeNext has not returned yet.
func (d *AppendDecoder) UndecodedBytes() int {
	if d.state == nil {
		return d.received.Len()
	}
	return len(d.state.undecoded)
}

// DecodeNext returns the request's next appends, or none at its end. They and all that they refer to are valid
// only until the next call. An absent Producer is decoded as an empty one.
func (d *AppendDecoder) DecodeNext() ([]*StreamAppend, error) {
	if d.received != nil {
		d.acquireState()
	}
	state := d.state
	if state == nil {
		return nil, nil
	}
	count := 0
	for len(state.undecoded) > 0 && count < maxDecodedAppends {
		number, wireType, length := protowire.ConsumeField(state.undecoded)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		field := state.undecoded[:length]
		state.undecoded = state.undecoded[length:]
		if number != appendsFieldNumber || wireType != protowire.BytesType {
			continue
		}
		if err := state.decodeAppend(count, getFieldValue(field)); err != nil {
			return nil, err
		}
		state.decoded[count] = &state.appends[count]
		count++
	}
	if count == 0 {
		if d.state = nil; cap(state.request) <= maxPooledBytes {
			decoderStates.Put(state)
		}
		return nil, nil
	}
	return state.decoded[:count], nil
}

// decodeAppend decodes encoded into appends[index]. The generated code allocates every record, so the first one is
// decoded apart from the fields before and after it. An append of one record then allocates nothing.
func (s *decoderState) decodeAppend(index int, encoded []byte) error {
	decoded, record := &s.appends[index], &s.firstRecords[index]
	s.producers[index] = Producer{}
	*decoded = StreamAppend{Producer: &s.producers[index], Records: s.records[index][:0]}
	for rest := encoded; len(rest) > 0; {
		number, wireType, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if number == recordsFieldNumber && wireType == protowire.BytesType {
			*record, decoded.Records = Record{}, append(decoded.Records, record)
			return cmp.Or(decoded.UnmarshalVTUnsafe(encoded[:len(encoded)-len(rest)]),
				record.UnmarshalVTUnsafe(getFieldValue(rest[:length])), decoded.UnmarshalVTUnsafe(rest[length:]))
		}
		rest = rest[length:]
	}
	return decoded.UnmarshalVTUnsafe(encoded)
}

// getFieldValue returns the contents of a well-formed field of protowire.BytesType.
func getFieldValue(field []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(field)
	value, _ := protowire.ConsumeBytes(field[tagLength:])
	return value
}
