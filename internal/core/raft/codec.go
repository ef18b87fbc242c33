package raft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

// minEncodedEntryBytes is the size of an entry's term, kind and payload length.
const minEncodedEntryBytes = 3

// An array of entries has room for the messages that follow: one for each typicalEntryBytes, up to maxSpareEntries.
const typicalEntryBytes, maxSpareEntries = 512, 128

// keyFileEndBit is set in the type of an append response that ends with LocalStatus.KeyFileEnd.
const keyFileEndBit = 0x80

// ErrMalformed means that bytes are not a valid encoding.
var ErrMalformed = errors.New("raft: malformed encoding")

// Another core wrote the payloads, so AppendMessage prefetches the start of each while it copies earlier ones.
const prefetchedEntryCount, maxPrefetchedBytes = 2, 2 << 10

// AppendMessage appends the self-delimiting encoding of m to buffer. No entry may be evicted. The encoding has no
// version of its own: the transport's protocol version covers it.
func AppendMessage(buffer []byte, m *Message) []byte {
	typeByte := byte(m.Type)
	if m.Type == MessageAppendResponse && m.Status.KeyFileEnd != 0 {
		typeByte |= keyFileEndBit
	}
	buffer = append(buffer, typeByte, byte(m.Flags))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(m.From))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(m.To))
	buffer = appendUvarints(buffer, uint64(m.Log), m.Term, m.Index, m.LogTerm, m.Commit, m.Sequence)
	switch m.Type {
	case MessageAppend:
		buffer = appendUvarints(buffer, m.RecoveryIndex, uint64(len(m.Entries)))
		for i := range m.Entries {
			if ahead := i + prefetchedEntryCount; ahead < len(m.Entries) {
				prefetch.Slice(m.Entries[ahead].Data[:min(len(m.Entries[ahead].Data), maxPrefetchedBytes)])
			}
			entry := &m.Entries[i]
			buffer = append(buffer, byte(entry.Kind))
			buffer = appendUvarints(buffer, entry.Term, uint64(len(entry.Data)))
			buffer = append(buffer, entry.Data...)
		}
	case MessageAppendResponse:
		buffer = appendUvarints(buffer, m.HintIndex, m.HintTerm, uint64(m.Credit.Bytes), uint64(m.Credit.Entries),
			m.Status.Applied, m.Status.Checkpointed, m.Status.ImportedByte)
		buffer = append(buffer, m.Status.Health)
		if typeByte&keyFileEndBit != 0 {
			buffer = binary.AppendUvarint(buffer, m.Status.KeyFileEnd)
		}
	}
	return buffer
}

// ComputeMaxEncodedBytes returns an upper bound of the bytes that AppendMessage adds for m.
func ComputeMaxEncodedBytes(m *Message) int {
	const maxFieldsBytes, maxEntryFieldsBytes = 20 * binary.MaxVarintLen64, 1 + 2*binary.MaxVarintLen64
	sizeBytes := maxFieldsBytes
	for i := range m.Entries {
		sizeBytes += maxEntryFieldsBytes + len(m.Entries[i].Data)
	}
	return sizeBytes
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// DecodeMessages appends all messages in data to messages. Their Entries share arrays, but do not refer to data.
func DecodeMessages(data []byte, messages []Message) ([]Message, error) {
	var spare []Entry
	for len(data) > 0 {
		messages = append(messages, Message{Entries: spare})
		m := &messages[len(messages)-1]
		var err error
		data, err = DecodeMessage(data, m)
		if err != nil {
			return nil, err
		}
		spare = m.Entries[len(m.Entries):]
		m.Entries = slices.Clip(m.Entries)
		if len(m.Entries) == 0 {
			m.Entries = nil
		}
	}
	return messages, nil
}

// DecodeMessage decodes the message at the start of data into m and returns the bytes after it. It
// reuses the capacity of m.Entries and copies each payload, so m does not refer to data.
func DecodeMessage(data []byte, m *Message) (rest []byte, err error) {
	d := decoder{data: data}
	*m = Message{Entries: m.Entries[:0]}
	m.Type, m.Flags = MessageType(d.readByte()), Flags(d.readByte())
	hasKeyFileEnd := m.Type == MessageAppendResponse|keyFileEndBit
	if hasKeyFileEnd {
		m.Type = MessageAppendResponse
	}
	m.From, m.To = ids.ReplicaID(d.readUint64()), ids.ReplicaID(d.readUint64())
	m.Log, m.Term = ids.LogID(d.readUvarint()), d.readUvarint()
	m.Index, m.LogTerm, m.Commit, m.Sequence = d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readUvarint()
	switch {
	case m.Type == 0 || m.Type >= messageTypeLimit:
		return nil, fmt.Errorf("%w: unknown message type=%d", ErrMalformed, uint8(m.Type))
	case m.Type == MessageAppend:
		m.RecoveryIndex = d.readUvarint()
		if err := d.readEntries(m); err != nil {
			return nil, err
		}
	case m.Type == MessageAppendResponse:
		m.HintIndex, m.HintTerm = d.readUvarint(), d.readUvarint()
		m.Credit = LogSize{int64(d.readUvarint()), int64(d.readUvarint())}
		m.Status = LocalStatus{
			Applied: d.readUvarint(), Checkpointed: d.readUvarint(), ImportedByte: d.readUvarint(),
			Health: d.readByte(),
		}
		if hasKeyFileEnd {
			m.Status.KeyFileEnd = d.readUvarint()
		}
	}
	if d.truncated {
		return nil, fmt.Errorf("%w: %v message is truncated at %d bytes", ErrMalformed, m.Type, len(data))
	}
	return d.data, nil
}

// decoder reads fields from data. After the end of data it returns zeros and sets truncated.
type decoder struct {
	data      []byte
	truncated bool
}

func (d *decoder) readEntries(m *Message) error {
	count := d.readUvarint()
	if count > uint64(len(d.data)/minEncodedEntryBytes) || count > maxMessageEntries || m.Index+count < m.Index {
		return fmt.Errorf("%w: entry count=%d after index=%d in %d bytes", ErrMalformed, count, m.Index, len(d.data))
	}
	if uint64(cap(m.Entries)) < count {
		m.Entries = make([]Entry, 0, max(int(count), min(len(d.data)/typicalEntryBytes, maxSpareEntries)))
	}
	previousTerm := m.LogTerm
	for i := range count {
		entry := Entry{Index: m.Index + 1 + i, Kind: EntryKind(d.readByte()), Term: d.readUvarint()}
		entry.Data = bytes.Clone(d.readBytes(d.readUvarint()))
		entry.Size = uint32(len(entry.Data))
		if d.truncated {
			return nil
		}
		if entry.Kind > EntryControl || entry.Term < previousTerm || entry.Term > m.Term {
			return fmt.Errorf("%w: entry index=%d has kind=%d term=%d, expected a term from %d to %d",
				ErrMalformed, entry.Index, entry.Kind, entry.Term, previousTerm, m.Term)
		}
		if entry.Kind == EntryConfig {
			if _, _, err := DecodeConfiguration(entry.Data); err != nil {
				return err
			}
		}
		previousTerm = entry.Term
		m.Entries = append(m.Entries, entry)
	}
	return nil
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.data = nil
		d.truncated = true
		return nil
	}
	if length == 0 {
		return nil
	}
	result := d.data[:length]
	d.data = d.data[length:]
	return result
}

func (d *decoder) readByte() byte {
	if field := d.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	if len(d.data) > 0 && d.data[0] < 0x80 {
		value := d.data[0]
		d.data = d.data[1:]
		return uint64(value)
	}
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data = nil
		d.truncated = true
		return 0
	}
	d.data = d.data[length:]
	return value
}
