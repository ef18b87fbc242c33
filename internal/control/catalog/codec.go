package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/saltmarsh/weir/internal/ids"
)

// Deltas and states are encoded as the big-endian CRC-32C of the rest, a format version byte, and a body of fields; see
// coder. The checksum covers the version, so that a damaged version counts as corruption.
const (
	formatVersion = 1
	checksumBytes = 4
	headerBytes   = checksumBytes + 1
)

// Errors of decoding.
var (
	ErrCorrupt       = errors.New("catalog data is corrupt")
	ErrFormatVersion = errors.New("unknown catalog format version")
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// codeState codes the counters of state, followed by its contents.
func codeState(c *coder, state *State, nodes *[]*Node, logs *[]*Log, tokens *[]*Token) {
	codeString(c, &state.ClusterID)
	codeInteger(c, &state.Version)
	codeInteger(c, &state.NextNodeID)
	codeInteger(c, &state.NextLogID)
	codePointers(c, nodes, codeNode)
	codePointers(c, logs, codeLog)
	codePointers(c, tokens, codeToken)
}

// Encode returns the delta's disk and wire form.
func (d *Delta) Encode() []byte {
	return encodeFields(len(d.PutLogs), func(c *coder) { codeDelta(c, d) })
}

// DecodeDelta is the inverse of Delta.Encode.
func DecodeDelta(data []byte) (*Delta, error) {
	delta := &Delta{}
	if err := decodeFields(data, func(c *coder) { codeDelta(c, delta) }); err != nil {
		return nil, err
	}
	return delta, nil
}

// Encode returns the state's disk and wire form.
func (s *State) Encode() []byte {
	return encodeFields(len(s.AllLogs()), func(c *coder) { codeState(c, s, new(s.Nodes()), new(s.AllLogs()), new(s.Tokens())) })
}

// DecodeState is the inverse of State.Encode.
func DecodeState(data []byte) (*State, error) {
	state := &State{nodes: map[ids.NodeID]*Node{}, tokensByHash: map[string]*Token{}}
	var nodes []*Node
	var logs []*Log
	var tokens []*Token
	if err := decodeFields(data, func(c *coder) { codeState(c, state, &nodes, &logs, &tokens) }); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		state.nodes[node.ID] = node
	}
	editor := newLogTableEditor(&state.logs)
	for _, log := range logs {
		editor.setLog(log.ID, log)
	}
	for _, token := range tokens {
		state.tokensByHash[token.Hash] = token
	}
	if state.Log(ids.CatalogLog) == nil {
		return nil, fmt.Errorf("%w: state of version %d lacks the catalog log", ErrCorrupt, state.Version)
	}
	return state, nil
}

func encodeFields(logCount int, codeFields func(*coder)) []byte {
	const typicalLogBytes = 48
	encoder := &coder{data: make([]byte, 0, logCount*typicalLogBytes)}
	codeFields(encoder)
	return addHeader(formatVersion, encoder.data)
}

func addHeader(version byte, body []byte) []byte {
	data := append(append(make([]byte, checksumBytes, headerBytes+len(body)), version), body...)
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[checksumBytes:], crcTable))
	return data
}

func decodeFields(data []byte, codeFields func(*coder)) error {
	if len(data) < headerBytes {
		return fmt.Errorf("%w: %d bytes, expected at least %d", ErrCorrupt, len(data), headerBytes)
	}
	if actual, expected := crc32.Checksum(data[checksumBytes:], crcTable), binary.BigEndian.Uint32(data); actual != expected {
		return fmt.Errorf("%w: checksum is %08x, expected %08x", ErrCorrupt, actual, expected)
	}
	if version := data[checksumBytes]; version != formatVersion {
		return fmt.Errorf("%w %d, expected %d", ErrFormatVersion, version, formatVersion)
	}
	body := data[headerBytes:]
	decoder := &coder{data: body, isDecoding: true}
	if codeFields(decoder); decoder.isMalformed || len(decoder.data) > 0 {
		return fmt.Errorf("%w: the body of %d bytes is malformed", ErrCorrupt, len(body))
	}
	return nil
}
