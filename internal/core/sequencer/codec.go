package sequencer

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"
)

// stateVersion is the first byte of an encoded state. Unsigned varints follow.
const stateVersion = 1

func appendVarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendMark(data []byte, m mark) []byte {
	return appendVarints(data, m.offset, m.bytes, uint64(m.logTime))
}

func (s *logState) encode(data []byte) []byte {
	data = append(data, stateVersion)
	data = appendVarints(data, s.stampTerm, uint64(s.stamp), uint64(s.logTime), s.firstOffset, s.firstBytes,
		uint64(s.timestamp), uint64(s.lastKeyExpiry), s.producers.evictedIndex)
	data = appendMark(data, s.end)
	data = appendVarints(data, uint64(len(s.marks)))
	for _, m := range s.marks {
		data = appendMark(data, m)
	}
	data = appendVarints(data, uint64(len(s.producers.byID)))
	for p := s.producers.oldest; p != nil; p = p.newer {
		data = appendVarints(data, p.id, uint64(p.epoch), p.nextSequence, p.lastIndex, uint64(p.lastTime), uint64(len(p.runs)))
		for _, run := range p.runs {
			data = appendVarints(data, run.firstSequence, run.firstOffset, uint64(run.count), uint64(run.stride), uint64(run.outcome))
		}
	}
	data = appendVarints(data, uint64(len(s.cursors)))
	for _, name := range slices.Sorted(maps.Keys(s.cursors)) {
		data = append(appendVarints(data, s.cursors[name], uint64(len(name))), name...)
	}
	return data
}

// stateDecoder returns zeros after its first failure.
type stateDecoder struct {
	data   []byte
	failed bool
}

func (d *stateDecoder) readUint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *stateDecoder) readDuration() time.Duration { return time.Duration(d.readUint()) }

// readCount reads a number of items, each of which takes at least one of the remaining bytes.
func (d *stateDecoder) readCount(limit int) int {
	count := d.readUint()
	if count > uint64(min(limit, len(d.data))) {
		d.data, d.failed = nil, true
		return 0
	}
	return int(count)
}

func (d *stateDecoder) readMark() mark {
	return mark{offset: d.readUint(), bytes: d.readUint(), logTime: d.readDuration()}
}

func (d *stateDecoder) readProducer() *producerState {
	p := &producerState{id: d.readUint(), epoch: uint32(d.readUint()), nextSequence: d.readUint(), lastIndex: d.readUint(), lastTime: d.readDuration()}
	for range d.readCount(MaxUnacknowledged) {
		p.runs = append(p.runs, resultRun{
			firstSequence: d.readUint(), firstOffset: d.readUint(),
			count: uint32(d.readUint()), stride: uint32(d.readUint()), outcome: Outcome(d.readUint()),
		})
	}
	return p
}

// decode fills an empty state.
func (s *logState) decode(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != stateVersion {
		return fmt.Errorf("%w: unknown state version=%d, expected %d", ErrMalformed, data[0], stateVersion)
	}
	d := stateDecoder{data: data[1:]}
	s.stampTerm, s.stamp, s.logTime = d.readUint(), d.readDuration(), d.readDuration()
	s.firstOffset, s.firstBytes = d.readUint(), d.readUint()
	s.timestamp, s.lastKeyExpiry, s.producers.evictedIndex = int64(d.readUint()), uint32(d.readUint()), d.readUint()
	s.end = d.readMark()
	for range d.readCount(maxMarks) {
		s.marks = append(s.marks, d.readMark())
	}
	for range d.readCount(MaxProducers) {
		producer := d.readProducer()
		if s.producers.byID[producer.id] != nil {
			return fmt.Errorf("%w: state repeats producer id=%d", ErrMalformed, producer.id)
		}
		s.producers.insert(producer)
	}
	for range d.readCount(MaxCursors) {
		if s.cursors == nil {
			s.cursors = make(map[string]uint64)
		}
		offset, nameBytes := d.readUint(), d.readCount(MaxCursorNameBytes)
		s.cursors[string(d.data[:nameBytes])], d.data = offset, d.data[nameBytes:]
	}
	if d.failed || len(d.data) > 0 {
		return fmt.Errorf("%w: state of %d bytes is truncated, exceeds a limit or has trailing data", ErrMalformed, len(data))
	}
	return nil
}
