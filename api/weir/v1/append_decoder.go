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
	// probeFieldNumber is the number of AppendStreamRequest.probe.
	probeFieldNumber = 2
	// These are the numbers of StreamAppend.request_id and StreamAppend.records.
	requestIDFieldNumber, recordsFieldNumber = 1, 3
	// maxDecodedAppends is the most appends in an AppendGroup.
	maxDecodedAppends = 256
	// maxDecodedElements ends a group of appends once they have that many records and headers.
	maxDecodedElements = 1024
	// maxPooledBytes is the largest request whose decoder is reused.
	maxPooledBytes = 1 << 20
)

// AppendDecoder decodes an AppendStreamRequest into reused memory, for a server that copies each append that it
// accepts. Receive into it through Codec. The zero value is ready. It holds only the received buffers until the
// first ScanNext of a request, and no memory between requests.
type AppendDecoder struct {
	received mem.BufferSlice
	state    *decoderState
}

type decoderState struct {
	request, undecoded []byte
	// encoded has the appends of group.
	encoded      [maxDecodedAppends][]byte
	group        AppendGroup
	appends      [maxDecodedAppends]StreamAppend
	producers    [maxDecodedAppends]Producer
	firstRecords [maxDecodedAppends]Record
	records      [maxDecodedAppends][1]*Record
	decoded      [maxDecodedAppends]*StreamAppend
}

var decoderStates = sync.Pool{New: func() any { return new(decoderState) }}

func (d *AppendDecoder) setRequest(data mem.BufferSlice) {
	data.Ref()
	d.received = data
	d.state = nil
}

// acquireState moves the received buffers into a pooled state.
func (d *AppendDecoder) acquireState() {
	sizeBytes := d.received.Len()
	d.state = decoderStates.Get().(*decoderState)
	d.state.request = slices.Grow(d.state.request[:0], sizeBytes)[:sizeBytes]
	d.received.CopyTo(d.state.request)
	d.received.Free()
	d.received = nil
	d.state.undecoded = d.state.request
}

// UndecodedBytes returns the size of what ScanNext has not passed yet.
func (d *AppendDecoder) UndecodedBytes() int {
	if d.state == nil {
		return d.received.Len()
	}
	return len(d.state.undecoded)
}

// AppendGroup describes consecutive appends of a request before they are decoded. The zero value ends the request.
type AppendGroup struct {
	// ElementCount is the number of records and headers in the group's AppendCount appends.
	AppendCount, ElementCount int
	// Refusal, if not nil, is the result of the append RefusedRequestID, which follows the group and is too large
	// to decode.
	Refusal          error
	RefusedRequestID uint64
	// HasProbe means that the request's probe lies among these appends.
	HasProbe bool
}

var getAppendCounter = sync.OnceValue(func() *ElementCounter {
	return GetElementCounter((*StreamAppend)(nil).ProtoReflect().Descriptor())
})

// ScanNext advances to the request's next group of appends.
func (d *AppendDecoder) ScanNext() (AppendGroup, error) {
	if d.received != nil {
		d.acquireState()
	}
	state := d.state
	if state == nil {
		return AppendGroup{}, nil
	}
	group := &state.group
	*group = AppendGroup{}
	for len(state.undecoded) > 0 && group.Refusal == nil &&
		group.AppendCount < maxDecodedAppends && group.ElementCount < maxDecodedElements {
		if err := state.scanField(); err != nil {
			return AppendGroup{}, err
		}
	}
	if *group != (AppendGroup{}) {
		return *group, nil
	}
	d.state = nil
	if cap(state.request) <= maxPooledBytes {
		decoderStates.Put(state)
	}
	return AppendGroup{}, nil
}

// scanField adds the first undecoded field to the group, if it is an append.
func (s *decoderState) scanField() error {
	number, wireType, length := protowire.ConsumeField(s.undecoded)
	if length < 0 {
		return protowire.ParseError(length)
	}
	field := s.undecoded[:length]
	s.undecoded = s.undecoded[length:]
	s.group.HasProbe = s.group.HasProbe || number == probeFieldNumber
	if number != appendsFieldNumber || wireType != protowire.BytesType {
		return nil
	}
	encoded := getFieldValue(field)
	counter := getAppendCounter()
	elementCount, err := counter.Count(encoded)
	if err != nil {
		return err
	}
	s.group.Refusal = counter.CheckCount(elementCount)
	if s.group.Refusal != nil {
		s.group.RefusedRequestID, err = findRequestID(encoded)
		return err
	}
	s.encoded[s.group.AppendCount] = encoded
	s.group.AppendCount++
	s.group.ElementCount += elementCount
	return nil
}

func findRequestID(encoded []byte) (requestID uint64, err error) {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		if number == requestIDFieldNumber && wireType == protowire.VarintType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			requestID, _ = protowire.ConsumeVarint(encoded[tagLength:])
		}
		encoded = encoded[length:]
	}
	return requestID, nil
}

// DecodeGroup passes the appends of the last ScanNext to consume. They and all that they refer to are valid only
// during that call. An absent Producer is decoded as an empty one.
func (d *AppendDecoder) DecodeGroup(consume func([]*StreamAppend)) error {
	state := d.state
	count := state.group.AppendCount
	for index, encoded := range state.encoded[:count] {
		if err := state.decodeAppend(index, encoded); err != nil {
			return err
		}
		state.decoded[index] = &state.appends[index]
	}
	consume(state.decoded[:count])
	// The state must not retain the records and headers that the generated code has allocated.
	for index := range count {
		state.appends[index].Records = nil
		state.firstRecords[index].Headers = nil
	}
	return nil
}

// decodeAppend decodes encoded into appends[index]. The generated code allocates every record, so the first one is
// decoded apart from the fields before and after it. An append of one record then allocates nothing.
func (s *decoderState) decodeAppend(index int, encoded []byte) error {
	decoded := &s.appends[index]
	record := &s.firstRecords[index]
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
