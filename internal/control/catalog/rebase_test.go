package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
)

// newRebaseState has five nodes, of which n5 has room for one more replica, and two admin tokens.
func newRebaseState() *State {
	partitions := []Log{NewLog(4, "orders-0", []ids.NodeID{1}), NewLog(5, "orders-1", []ids.NodeID{1})}
	partitions[0].PartitionCount = 2
	partitions[1].PartitionCount = 2
	admin := []Grant{{Right: RightAdmin}}
	return newTestState().Apply(&Delta{
		PutNodes:  []Node{{ID: 4, Name: "n4", State: NodeActive}, {ID: 5, Name: "n5", State: NodeActive, MemoryLimitBytes: budget.BytesPerReplica}},
		PutLogs:   append(partitions, NewLog(3, "refunds", []ids.NodeID{1, 2, 3})),
		PutTokens: []Token{{Name: "a", Hash: "hash-a", Grants: admin}, {Name: "b", Hash: "hash-b", Grants: admin}, {Name: "c", Hash: "hash-c"}},
	})
}

func TestRebaseRefusesOnlyAConflict(t *testing.T) {
	base := newRebaseState()
	changeLog := func(id ids.LogID, change func(*Log)) Delta {
		log := *base.Log(id)
		change(&log)
		return Delta{PutLogs: []Log{log}}
	}
	update := func(id ids.LogID) Delta { return changeLog(id, func(log *Log) { log.Settings.RetentionBytes++ }) }
	create := func(name string, partitionCount int, nodes ...ids.NodeID) Delta {
		log := NewLog(base.NextLogID, name, nodes)
		log.PartitionCount = int16(partitionCount)
		return Delta{PutLogs: []Log{log}}
	}
	setState := func(id ids.NodeID, state NodeState) Delta {
		node := *base.Node(id)
		node.State = state
		return Delta{PutNodes: []Node{node}}
	}
	revoke := func(hash string) Delta { return Delta{DeleteTokens: []string{hash}} }
	addToken := func(name, hash string) Delta { return Delta{PutTokens: []Token{{Name: name, Hash: hash}}} }
	raiseCount := changeLog(2, func(log *Log) { log.ReplicaCount = 5 })
	recoverLog := changeLog(2, func(log *Log) { *log = log.RecordRecovery(Recovery{Survivor: log.Voters[0]}) })
	markPartition := changeLog(5, func(log *Log) { log.Deleting = true })
	for name, test := range map[string]struct {
		earlier, delta Delta
		tokenHash      string
		expected       bool
	}{
		"other log":                        {earlier: update(3), delta: update(2), expected: true},
		"same log":                         {earlier: update(2), delta: update(2)},
		"deleted log":                      {earlier: Delta{DeleteLogs: []ids.LogID{2}}, delta: update(2)},
		"other name":                       {earlier: create("x", 0, 1), delta: create("y", 0, 1), expected: true},
		"same name":                        {earlier: create("x-0", 1, 1), delta: create("x-0", 0, 1)},
		"log that hides a topic":           {earlier: create("x-0", 1, 1), delta: create("x", 0, 1)},
		"update of another partition":      {earlier: update(4), delta: update(5), expected: true},
		"update after an added partition":  {earlier: create("orders-2", 3, 1), delta: update(4)},
		"added partition after an update":  {earlier: update(4), delta: create("orders-2", 3, 1)},
		"added partition after a deletion": {earlier: markPartition, delta: create("orders-2", 3, 1)},
		"other node":                       {earlier: setState(4, NodeDraining), delta: update(2), expected: true},
		"host":                             {earlier: setState(4, NodeDecommissioning), delta: create("x", 0, 4)},
		"recovery after any node":          {earlier: setState(4, NodeReplaced), delta: recoverLog},
		"recovery after another log":       {earlier: update(3), delta: recoverLog, expected: true},
		"two nodes":                        {earlier: setState(4, NodeDecommissioning), delta: setState(3, NodeDecommissioning)},
		"decommissioning after a creation": {earlier: create("x", 0, 4), delta: setState(4, NodeDecommissioning), expected: true},
		"decommissioning of a needed node": {earlier: raiseCount, delta: setState(4, NodeDecommissioning)},
		"more replicas than staying nodes": {earlier: setState(4, NodeDecommissioning), delta: raiseCount},
		"replica within a node's limit":    {earlier: create("x", 0, 1), delta: create("y", 0, 5), expected: true},
		"replica beyond a node's limit":    {earlier: create("x", 0, 5), delta: create("y", 0, 5)},
		"other token":                      {earlier: addToken("x", "1"), delta: addToken("y", "2"), expected: true},
		"same token name":                  {earlier: addToken("x", "1"), delta: addToken("x", "2")},
		"two revocations":                  {earlier: revoke("hash-c"), delta: revoke("hash-a"), expected: true},
		"revocation of the last admin":     {earlier: revoke("hash-b"), delta: revoke("hash-a")},
		"revocation of another author":     {earlier: revoke("hash-b"), delta: update(2), tokenHash: "hash-a", expected: true},
		"revocation of the author":         {earlier: revoke("hash-a"), delta: update(2), tokenHash: "hash-a"},
		"rise of the cluster version":      {earlier: Delta{ClusterVersion: ids.MaxClusterVersion}, delta: update(2)},
		"node after an internal log":       {earlier: create("_kafka-groups-0", 0, 1), delta: setState(4, NodeDraining)},
	} {
		condition := Condition{NextLogID: base.NextLogID, TokenHash: test.tokenHash}
		_, isValid := base.Apply(&test.earlier).Rebase(test.delta, condition, []*Delta{&test.earlier})
		require.Equal(t, test.expected, isValid, name)
	}
}

func TestRebaseGivesCreatedLogsTheNextIDs(t *testing.T) {
	base := newRebaseState()
	next, hosts := base.NextLogID, []ids.NodeID{1}
	earlier := &Delta{PutLogs: []Log{NewLog(next, "a", hosts), NewLog(next+1, "b", hosts)}}
	current := base.Apply(earlier)
	delta := Delta{PutLogs: []Log{*base.Log(2), NewLog(next, "c", hosts)}}
	rebased, isValid := current.Rebase(delta, Condition{NextLogID: next}, []*Delta{earlier})
	require.True(t, isValid)
	actual := current.Apply(&rebased)
	for name, expected := range map[string]ids.LogID{"payments": 2, "a": next, "b": next + 1, "c": next + 2} {
		require.Equal(t, expected, actual.LogByName(name).ID, name)
	}
	require.Equal(t, next, delta.PutLogs[1].ID, "the argument must stay unchanged")
}
