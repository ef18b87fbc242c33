package catalog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/saltmarsh/weir/internal/ids"
)

// Deltas and states are encoded as a format version byte, the big-endian CRC-32C of the body, and a JSON body.
const (
	formatVersion = 1
	headerBytes   = 5
)

// Errors of decoding.
var (
	ErrCorrupt       = errors.New("catalog data is corrupt")
	ErrFormatVersion = errors.New("unknown catalog format version")
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// encodedState is a State as its counters and the delta that builds its contents from nothing.
type encodedState struct {
	ClusterID  string     `json:"cluster_id"`
	Version    uint64     `json:"version"`
	NextNodeID ids.NodeID `json:"next_node_id"`
	NextLogID  ids.LogID  `json:"next_log_id"`
	Contents   Delta      `json:"contents"`
}

// Encode returns the delta's disk and wire form.
func (d *Delta) Encode() []byte { return encodeValue(d) }

// DecodeDelta is the inverse of Delta.Encode.
func DecodeDelta(data []byte) (*Delta, error) {
	delta := &Delta{}
	if err := decodeValue(data, delta); err != nil {
		return nil, err
	}
	return delta, nil
}

// Encode returns the state's disk and wire form.
func (s *State) Encode() []byte {
	encoded := encodedState{ClusterID: s.ClusterID, Version: s.Version, NextNodeID: s.NextNodeID, NextLogID: s.NextLogID}
	for _, node := range s.Nodes() {
		encoded.Contents.PutNodes = append(encoded.Contents.PutNodes, *node)
	}
	for _, log := range s.AllLogs() {
		encoded.Contents.PutLogs = append(encoded.Contents.PutLogs, *log)
	}
	for _, token := range s.Tokens() {
		encoded.Contents.PutTokens = append(encoded.Contents.PutTokens, *token)
	}
	return encodeValue(encoded)
}

// DecodeState is the inverse of State.Encode.
func DecodeState(data []byte) (*State, error) {
	var encoded encodedState
	if err := decodeValue(data, &encoded); err != nil {
		return nil, err
	}
	state := (&State{
		ClusterID: encoded.ClusterID, Version: encoded.Version,
		NextNodeID: encoded.NextNodeID, NextLogID: encoded.NextLogID,
	}).clone()
	state.applyDelta(&encoded.Contents)
	if state.Log(ids.CatalogLog) == nil {
		return nil, fmt.Errorf("%w: state of version %d lacks the catalog log", ErrCorrupt, state.Version)
	}
	return state, nil
}

func encodeValue(value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return addHeader(body)
}

func addHeader(body []byte) []byte {
	data := append(make([]byte, 0, headerBytes+len(body)), formatVersion)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(body, crcTable))
	return append(data, body...)
}

func decodeValue(data []byte, value any) error {
	if len(data) < headerBytes {
		return fmt.Errorf("%w: %d bytes, expected at least %d", ErrCorrupt, len(data), headerBytes)
	}
	if data[0] != formatVersion {
		return fmt.Errorf("%w %d, expected %d", ErrFormatVersion, data[0], formatVersion)
	}
	body := data[headerBytes:]
	if actual, expected := crc32.Checksum(body, crcTable), binary.BigEndian.Uint32(data[1:]); actual != expected {
		return fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorrupt, actual, expected)
	}
	if err := json.Unmarshal(body, value); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
