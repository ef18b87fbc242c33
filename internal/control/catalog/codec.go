package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// Deltas and states are encoded as the big-endian CRC-32C of the rest, a format version byte, and a body. The checksum
// covers the version, so that a damaged version counts as corruption.
const (
	formatVersion = 2
	// firstFormatVersion is only decoded. The catalog's log keeps the deltas of cluster version 1 until it is trimmed.
	firstFormatVersion = 1
	checksumBytes      = 4
	headerBytes        = checksumBytes + 1
)

// Errors of decoding.
var (
	ErrCorrupt       = errors.New("catalog data is corrupt")
	ErrFormatVersion = errors.New("unknown catalog format version")
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Encode returns the delta's disk and wire form.
func (d *Delta) Encode() []byte { return encodeMessage(d.toMessage()) }

// DecodeDelta is the inverse of Delta.Encode.
func DecodeDelta(data []byte) (*Delta, error) {
	version, body, err := splitHeader(data)
	if err != nil {
		return nil, err
	}
	if version == firstFormatVersion {
		return decodeFormat1Delta(body)
	}
	message := &catalogv1.Delta{}
	if err := decodeMessage(body, message); err != nil {
		return nil, err
	}
	return parseDelta(message), nil
}

// Encode returns the state's disk and wire form.
func (s *State) Encode() []byte {
	return addHeader(formatVersion, s.appendLogs(appendMessage(nil, s.toMessage())))
}

// DecodeState is the inverse of State.Encode.
func DecodeState(data []byte) (*State, error) { return (&State{}).DecodeSuccessor(data) }

// DecodeSuccessor is DecodeState whose result shares the memory of each log that is equal in s.
func (s *State) DecodeSuccessor(data []byte) (*State, error) {
	version, body, err := splitHeader(data)
	if err != nil {
		return nil, err
	}
	decodeBody := s.decodeStateMessage
	if version == firstFormatVersion {
		decodeBody = decodeFormat1State
	}
	state, err := decodeBody(body)
	if err != nil {
		return nil, err
	}
	if state.Log(ids.CatalogLog) == nil {
		return nil, fmt.Errorf("%w: state of version %d lacks the catalog log", ErrCorrupt, state.Version)
	}
	return state, nil
}

func (s *State) decodeStateMessage(body []byte) (*State, error) {
	var logs logTable
	otherFields, err := decodeLogs(body, &logs, s)
	if err != nil {
		return nil, err
	}
	message := &catalogv1.State{}
	if err := decodeMessage(otherFields, message); err != nil {
		return nil, err
	}
	return parseState(message, logs), nil
}

// bodyMessage is a state or a delta in format 2.
type bodyMessage interface {
	UnmarshalVT([]byte) error
	GetClusterVersion() uint32
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendMessage(data []byte, message marshaler) []byte {
	start := len(data)
	data = append(data, make([]byte, message.SizeVT())...)
	if _, err := message.MarshalToSizedBufferVT(data[start:]); err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return data
}

func encodeMessage(message marshaler) []byte {
	return addHeader(formatVersion, appendMessage(nil, message))
}

func decodeMessage(body []byte, message bodyMessage) error {
	if err := message.UnmarshalVT(body); err != nil {
		return fmt.Errorf("%w: the body of %d bytes is malformed: %w", ErrCorrupt, len(body), err)
	}
	if version := ids.ClusterVersion(message.GetClusterVersion()); version > ids.MaxClusterVersion {
		return fmt.Errorf("%w: the cluster version is %d, and this program supports at most %d",
			ErrFormatVersion, version, ids.MaxClusterVersion)
	}
	return nil
}

func addHeader(version byte, body []byte) []byte {
	data := append(append(make([]byte, checksumBytes, headerBytes+len(body)), version), body...)
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[checksumBytes:], crcTable))
	return data
}

func splitHeader(data []byte) (version byte, body []byte, err error) {
	if len(data) < headerBytes {
		return 0, nil, fmt.Errorf("%w: %d bytes, expected at least %d", ErrCorrupt, len(data), headerBytes)
	}
	actual := crc32.Checksum(data[checksumBytes:], crcTable)
	if expected := binary.BigEndian.Uint32(data); actual != expected {
		return 0, nil, fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorrupt, actual, expected)
	}
	version = data[checksumBytes]
	if version < firstFormatVersion || version > formatVersion {
		return 0, nil, fmt.Errorf("%w %d, expected %d to %d",
			ErrFormatVersion, version, firstFormatVersion, formatVersion)
	}
	return version, data[headerBytes:], nil
}
