package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// coder encodes or decodes the body of format 1, a fixed sequence of fields to which none may be added. Integers are
// uvarints, and strings and lists begin with their length. Encoding does not write to the fields.
type coder struct {
	// data is the output so far, or the remaining input.
	data        []byte
	isDecoding  bool
	isMalformed bool
}

func codeInteger[T ~int | ~int64 | ~uint32 | ~uint64](c *coder, field *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
	} else if value, size := binary.Uvarint(c.data); size > 0 && uint64(T(value)) == value {
		*field, c.data = T(value), c.data[size:]
	} else {
		c.data = nil
		c.isMalformed = true
	}
}

// codeLength returns length, or the decoded length, which is at most the size of the remaining input.
func codeLength(c *coder, length int) int {
	codeInteger(c, &length)
	if c.isDecoding && (length < 0 || length > len(c.data)) {
		c.data = nil
		c.isMalformed = true
		return 0
	}
	return length
}

func codeBoolean(c *coder, field *bool) {
	value := 0
	if *field {
		value = 1
	}
	codeInteger(c, &value)
	if c.isDecoding {
		*field = value != 0
	}
}

func codeString[T ~string](c *coder, field *T) {
	if length := codeLength(c, len(*field)); c.isDecoding {
		*field, c.data = T(c.data[:length]), c.data[length:]
	} else {
		c.data = append(c.data, *field...)
	}
}

func codeList[T any](c *coder, field *[]T, codeElement func(*coder, *T)) {
	length := codeLength(c, len(*field))
	if c.isDecoding && length > 0 {
		*field = make([]T, length)
	}
	for i := 0; i < length && !c.isMalformed; i++ {
		codeElement(c, &(*field)[i])
	}
}

// codeReplica takes about 3 bytes, where one integer would take 6.
func codeReplica(c *coder, replica *ids.ReplicaID) {
	node := replica.Node()
	generation := replica.Generation()
	codeInteger(c, &node)
	codeInteger(c, &generation)
	if c.isDecoding {
		*replica = ids.NewReplicaID(node, generation)
	}
}

func codeNode(c *coder, node *Node) {
	codeInteger(c, &node.ID)
	for _, field := range []*string{
		&node.Name, &node.Zone, &node.DiskID, &node.Address, &node.PeerAddress, &node.HTTPAddress,
	} {
		codeString(c, field)
	}
	codeString(c, &node.State)
}

func codeLog(c *coder, log *Log) {
	codeInteger(c, &log.ID)
	codeString(c, &log.Name)
	codeInteger(c, &log.ReplicaCount)
	codeList(c, &log.InitialVoters, codeReplica)
	hasMoved := !slices.Equal(log.Voters, log.InitialVoters)
	codeBoolean(c, &hasMoved)
	if hasMoved {
		codeList(c, &log.Voters, codeReplica)
	} else if c.isDecoding {
		log.Voters = log.InitialVoters
	}
	codeList(c, &log.Retiring, codeReplica)
	codeBoolean(c, &log.Moving)
	codeInteger(c, &log.NextGeneration)
	codeInteger(c, &log.Settings.RetentionBytes)
	codeInteger(c, &log.Settings.RetentionAge)
	codeInteger(c, &log.Settings.IdempotencyWindow)
}

func codeToken(c *coder, token *Token) {
	codeString(c, &token.Name)
	codeString(c, &token.Hash)
	grants := removeCursorGrants(token.Grants)
	codeList(c, &grants, func(c *coder, grant *Grant) {
		codeString(c, &grant.Right)
		codeString(c, &grant.Prefix)
	})
	if c.isDecoding {
		token.Grants = ConvertToVersion1Grants(grants)
	}
}

func codeDelta(c *coder, delta *Delta) {
	codeString(c, &delta.Nonce)
	codeList(c, &delta.PutNodes, codeNode)
	codeList(c, &delta.DeleteNodes, codeInteger)
	codeList(c, &delta.PutLogs, codeLog)
	codeList(c, &delta.DeleteLogs, codeInteger)
	codeList(c, &delta.PutTokens, codeToken)
	codeList(c, &delta.DeleteTokens, codeString)
}

// codeState codes the counters of state, followed by the puts of contents.
func codeState(c *coder, state *State, contents *Delta) {
	codeString(c, &state.ClusterID)
	codeInteger(c, &state.Version)
	codeInteger(c, &state.NextNodeID)
	codeInteger(c, &state.NextLogID)
	codeList(c, &contents.PutNodes, codeNode)
	codeList(c, &contents.PutLogs, codeLog)
	codeList(c, &contents.PutTokens, codeToken)
}

func dereference[T any](pointer *T) T { return *pointer }

func encodeStateFields(state *State) []byte {
	contents := &Delta{
		PutNodes:  convertAll(state.Nodes(), dereference),
		PutLogs:   convertAll(state.AllLogs(), dereference),
		PutTokens: convertAll(state.Tokens(), dereference),
	}
	return encodeFields(func(c *coder) { codeState(c, state, contents) })
}

func decodeStateFields(body []byte) (*State, error) {
	state := &State{}
	contents := &Delta{}
	if err := decodeFields(body, func(c *coder) { codeState(c, state, contents) }); err != nil {
		return nil, err
	}
	state.setContents(contents)
	return state, nil
}

func decodeDeltaFields(body []byte) (*Delta, error) {
	delta := &Delta{}
	if err := decodeFields(body, func(c *coder) { codeDelta(c, delta) }); err != nil {
		return nil, err
	}
	return delta, nil
}

func encodeFields(codeFields func(*coder)) []byte {
	encoder := &coder{}
	codeFields(encoder)
	return encoder.data
}

func decodeFields(body []byte, codeFields func(*coder)) error {
	decoder := &coder{data: body, isDecoding: true}
	codeFields(decoder)
	if decoder.isMalformed || len(decoder.data) > 0 {
		return fmt.Errorf("%w: the body of %d bytes is malformed", ErrCorrupt, len(body))
	}
	return nil
}
