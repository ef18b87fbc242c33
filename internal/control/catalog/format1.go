package catalog

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// format1Decoder reads a body of format 1, a fixed sequence of fields. Integers are uvarints, and strings and lists
// begin with their length.
type format1Decoder struct {
	remaining   []byte
	isMalformed bool
}

func decodeInteger[T ~int | ~int64 | ~uint32 | ~uint64](d *format1Decoder) T {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 || uint64(T(value)) != value {
		*d = format1Decoder{isMalformed: true}
		return 0
	}
	d.remaining = d.remaining[size:]
	return T(value)
}

// decodeLength returns at most the size of the remaining input.
func decodeLength(d *format1Decoder) int {
	length := decodeInteger[uint64](d)
	if length > uint64(len(d.remaining)) {
		*d = format1Decoder{isMalformed: true}
		return 0
	}
	return int(length)
}

func decodeString(d *format1Decoder) string {
	length := decodeLength(d)
	text := string(d.remaining[:length])
	d.remaining = d.remaining[length:]
	return text
}

func decodeList[T any](d *format1Decoder, decodeElement func(*format1Decoder) T) (list []T) {
	for count := decodeLength(d); count > 0 && !d.isMalformed; count-- {
		list = append(list, decodeElement(d))
	}
	return list
}

func decodeReplica(d *format1Decoder) ids.ReplicaID {
	return ids.NewReplicaID(decodeInteger[ids.NodeID](d), decodeInteger[uint32](d))
}

func decodeNode(d *format1Decoder) Node {
	return Node{
		ID: decodeInteger[ids.NodeID](d), Name: decodeString(d), Zone: decodeString(d), DiskID: decodeString(d),
		Address: decodeString(d), PeerAddress: decodeString(d), HTTPAddress: decodeString(d), State: NodeState(decodeString(d)),
	}
}

func decodeLog(d *format1Decoder) Log {
	log := Log{
		ID: decodeInteger[ids.LogID](d), Name: decodeString(d), ReplicaCount: decodeInteger[int](d),
		InitialVoters: decodeList(d, decodeReplica),
	}
	log.Voters = log.InitialVoters
	if hasMoved := decodeInteger[int](d) != 0; hasMoved {
		log.Voters = decodeList(d, decodeReplica)
	}
	log.Retiring = decodeList(d, decodeReplica)
	log.Moving = decodeInteger[int](d) != 0
	log.NextGeneration = decodeInteger[uint32](d)
	log.Settings.RetentionBytes = decodeInteger[uint64](d)
	log.Settings.RetentionAge = decodeInteger[time.Duration](d)
	log.Settings.IdempotencyWindow = decodeInteger[time.Duration](d)
	return log
}

// decodeToken adds a cursor grant for each read grant, which included that right.
func decodeToken(d *format1Decoder) Token {
	token := Token{Name: decodeString(d), Hash: decodeString(d)}
	token.Grants = decodeList(d, func(d *format1Decoder) Grant {
		return Grant{Right: Right(decodeString(d)), Prefix: decodeString(d)}
	})
	for _, grant := range token.Grants {
		if grant.Right == RightRead {
			token.Grants = append(token.Grants, Grant{Right: RightCursor, Prefix: grant.Prefix})
		}
	}
	return token
}

func (d *format1Decoder) checkEnd(body []byte) error {
	if d.isMalformed || len(d.remaining) > 0 {
		return fmt.Errorf("%w: the body of %d bytes is malformed", ErrCorrupt, len(body))
	}
	return nil
}

func decodeFormat1State(body []byte) (*State, error) {
	d := &format1Decoder{remaining: body}
	state := &State{
		ClusterID: decodeString(d), Version: decodeInteger[uint64](d),
		NextNodeID: decodeInteger[ids.NodeID](d), NextLogID: decodeInteger[ids.LogID](d),
	}
	contents := &Delta{PutNodes: decodeList(d, decodeNode), PutLogs: decodeList(d, decodeLog), PutTokens: decodeList(d, decodeToken)}
	if err := d.checkEnd(body); err != nil {
		return nil, err
	}
	state.setContents(contents)
	return state, nil
}

func decodeFormat1Delta(body []byte) (*Delta, error) {
	d := &format1Decoder{remaining: body}
	delta := &Delta{
		Nonce:    decodeString(d),
		PutNodes: decodeList(d, decodeNode), DeleteNodes: decodeList(d, decodeInteger[ids.NodeID]),
		PutLogs: decodeList(d, decodeLog), DeleteLogs: decodeList(d, decodeInteger[ids.LogID]),
		PutTokens: decodeList(d, decodeToken), DeleteTokens: decodeList(d, decodeString),
	}
	return delta, d.checkEnd(body)
}
