package group

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/snappy"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// A group is stored as consecutive records whose key is its name, since it may exceed the size of one append. Each
// value is its version, a byte of flags and a part of the group's JSON, compressed with Snappy. The last complete
// sequence of a name counts.
const (
	// formatVersion is that of a group with an offsetDeletion. Any other is stored in formatVersion1.
	formatVersion  = 2
	formatVersion1 = 1

	flagFirstPart   = 1
	flagLastPart    = 2
	partHeaderBytes = 2
	// recordOverheadBytes exceeds the size of a record without its part.
	recordOverheadBytes = 256
	minCompactionBytes  = 256 << 10
)

// storedGroup is the JSON of a group.
type storedGroup struct {
	*group
	Deletions map[string]offsetDeletion `json:",omitempty"`
}

// Node is the part of *node.Node that keeps the group logs.
type Node interface {
	Leader(log ids.LogID) ids.NodeID
	Append(ctx context.Context, request node.Append) (node.AppendResult, error)
	Read(ctx context.Context, request node.ReadRequest) (node.ReadResult, error)
	Trim(ctx context.Context, log ids.LogID, offset uint64) error
}

// history identifies a sequence of records. A group log begins another when it is deleted or recovered by force.
type history struct {
	node               Node
	log                ids.LogID
	recoveryGeneration uint32
}

// groupLog reads and writes a group log that this node leads.
type groupLog struct {
	history
	// nextOffset is the end of the log, unless another coordinator has written to it.
	nextOffset uint64
	// writtenBytes is the size of the records that were loaded, or stored since the last compaction began.
	writtenBytes   int
	maxAppendBytes int
	// uncompactedNames lists the groups that may have no record at or after compactionOffset.
	uncompactedNames []string
	compactionOffset uint64
}

// fetchEnd returns the log's history and its end at some time during the call. It fails unless localNode leads it.
func fetchEnd(ctx context.Context, localNode Node, log ids.LogID) (history, uint64, error) {
	request := node.ReadRequest{Log: log, FromTime: new(int64(math.MaxInt64)), Linearizable: true}
	result, err := localNode.Read(ctx, request)
	return history{node: localNode, log: log, recoveryGeneration: result.RecoveryGeneration}, result.EndOffset, err
}

func (l *groupLog) loadGroups(ctx context.Context) (map[string]*group, error) {
	encodedGroups := map[string][]byte{}
	var parts []byte
	request := node.ReadRequest{Log: l.log, Linearizable: true}
	for hasMore := true; hasMore; {
		page, err := l.node.Read(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			if len(record.Value) < partHeaderBytes || record.Value[0] < formatVersion1 || record.Value[0] > formatVersion {
				return nil, fmt.Errorf("the record at offset=%d does not have format version %d or %d",
					record.Offset, formatVersion1, formatVersion)
			}
			flags := record.Value[1]
			if flags&flagFirstPart != 0 {
				parts = []byte{}
			}
			if parts == nil {
				continue // The first part was trimmed.
			}
			parts = append(parts, record.Value[partHeaderBytes:]...)
			if flags&flagLastPart != 0 {
				encodedGroups[string(record.Key)] = parts
			}
			l.writtenBytes += recordOverheadBytes + len(record.Value)
		}
		l.nextOffset = page.NextOffset
		request.From = &page.NextOffset
		hasMore = page.NextOffset < page.EndOffset
	}
	return decodeGroups(encodedGroups)
}

func decodeGroups(encodedGroups map[string][]byte) (map[string]*group, error) {
	groups := map[string]*group{}
	for name, encoded := range encodedGroups {
		g := newGroup()
		text, err := snappy.Decode(nil, encoded)
		if err == nil {
			stored := storedGroup{group: g}
			err = json.Unmarshal(text, &stored)
			g.deletions = stored.Deletions
		}
		if err != nil {
			return nil, fmt.Errorf("decode group %q: %w", name, err)
		}
		if !g.isDead() {
			groups[name] = g
		}
	}
	return groups, nil
}

// selectStoredState returns the state from which the next coordinator continues. During a rebalance, it omits the members
// that may lack their ID: they would join under another one, and the group would wait for the first until its session
// timeout. The group's leader may already count on them, so the stored rebalance is back in phaseJoining.
func (g *group) selectStoredState() *group {
	if g.Phase == phaseStable {
		return g
	}
	stored := *g
	stored.Members = maps.Clone(g.Members)
	maps.DeleteFunc(stored.Members, func(_ string, m *member) bool { return m.mayLackID })
	if len(stored.Members) == 0 {
		stored.Phase = phaseEmpty
		stored.Protocol = ""
	} else if len(stored.Members) < len(g.Members) {
		stored.Phase = phaseJoining
	}
	return &stored
}

// encodeGroup returns the records that store g.
func (l *groupLog) encodeGroup(name string, g *group) (records []*weirv1.Record, err error) {
	stored, version := storedGroup{group: g.selectStoredState()}, byte(formatVersion1)
	if len(g.deletions) > 0 {
		stored.Deletions, version = g.deletions, formatVersion
	}
	text, err := json.Marshal(stored)
	if err != nil {
		return nil, err
	}
	remainder := snappy.Encode(nil, text)
	for flags := byte(flagFirstPart); len(remainder) > 0; flags = 0 {
		part := remainder[:min(len(remainder), l.maxAppendBytes-recordOverheadBytes-len(name))]
		remainder = remainder[len(part):]
		if len(remainder) == 0 {
			flags |= flagLastPart
		}
		records = append(records, &weirv1.Record{Key: []byte(name), Value: append([]byte{version, flags}, part...)})
	}
	return records, nil
}

// storeGroups uses as few appends as it can. It fails if another coordinator has written to the log. After any error, l must not
// be used again.
func (l *groupLog) storeGroups(groups map[string]*group) error {
	var batch []*weirv1.Record
	batchBytes := 0
	for name, g := range groups {
		records, err := l.encodeGroup(name, g)
		if err != nil {
			return err
		}
		for _, record := range records {
			sizeBytes := recordOverheadBytes + len(record.Value) - partHeaderBytes
			if batchBytes+sizeBytes+len(name) > l.maxAppendBytes {
				if err := l.appendRecords(batch); err != nil {
					return err
				}
				batch, batchBytes = nil, 0
			}
			batch = append(batch, record)
			batchBytes += sizeBytes + len(name)
			l.writtenBytes += sizeBytes
		}
	}
	return l.appendRecords(batch)
}

func (l *groupLog) appendRecords(records []*weirv1.Record) error {
	if len(records) == 0 {
		return nil
	}
	ctx, cancel := newStorageContext()
	defer cancel()
	result, err := l.node.Append(ctx, node.Append{
		Log: l.log, ExpectedOffset: new(l.nextOffset), RecoveryGeneration: l.recoveryGeneration, Records: records,
	})
	l.nextOffset = result.Offset + uint64(len(records))
	return cmp.Or(err, result.Err)
}

// advanceCompaction runs after each store of storedCount groups. Once the log exceeds twice liveBytes, each call stores as many of
// groups again, and the last removes the records before the first. A whole compaction at once would delay every request.
func (l *groupLog) advanceCompaction(groups map[string]*group, liveBytes, storedCount int) error {
	if len(l.uncompactedNames) == 0 {
		if l.writtenBytes < 2*liveBytes+minCompactionBytes {
			return nil
		}
		l.uncompactedNames = slices.Collect(maps.Keys(groups))
		l.compactionOffset = l.nextOffset
		l.writtenBytes = 0
	}
	selected := map[string]*group{}
	for _, name := range l.uncompactedNames[:min(storedCount, len(l.uncompactedNames))] {
		selected[name] = cmp.Or(groups[name], newGroup())
	}
	l.uncompactedNames = l.uncompactedNames[len(selected):]
	if err := l.storeGroups(selected); err != nil || len(l.uncompactedNames) > 0 {
		return err
	}
	ctx, cancel := newStorageContext()
	defer cancel()
	return l.node.Trim(ctx, l.log, l.compactionOffset)
}
