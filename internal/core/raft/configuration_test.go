package raft

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/internal/ids"
)

// These tests compare results with go.etcd.io/raft on random inputs.

const maxTestID = 9

func drawIDs(t *rapid.T, minCount int, label string) []ids.ReplicaID {
	id := rapid.Map(rapid.Uint64Range(1, maxTestID), func(value uint64) ids.ReplicaID { return ids.ReplicaID(value) })
	return rapid.SliceOfNDistinct(id, minCount, 7, rapid.ID).Draw(t, label)
}

func toSet(list []ids.ReplicaID) map[uint64]struct{} {
	set := map[uint64]struct{}{}
	for _, id := range list {
		set[uint64(id)] = struct{}{}
	}
	return set
}

func toList(sets ...map[uint64]struct{}) (list []ids.ReplicaID) {
	for _, set := range sets {
		for id := range maps.Keys(set) {
			list = append(list, ids.ReplicaID(id))
		}
	}
	return list
}

type ackedIndexes []uint64

func (a ackedIndexes) AckedIndex(id uint64) (quorum.Index, bool) { return quorum.Index(a[id]), true }

func TestQuorumMatchesEtcd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Configuration{Voters: drawIDs(t, 1, "voters"), OutgoingVoters: drawIDs(t, 0, "outgoing")}
		reference := quorum.JointConfig{toSet(c.Voters), toSet(c.OutgoingVoters)}
		for range 20 {
			indexes := rapid.SliceOfN(rapid.Uint64Range(0, 5), maxTestID+1, maxTestID+1).Draw(t, "indexes")
			require.Equal(t, uint64(reference.CommittedIndex(ackedIndexes(indexes))), c.QuorumValue(func(id ids.ReplicaID) uint64 { return indexes[id] }))

			votes := rapid.MapOf(rapid.Uint64Range(1, maxTestID), rapid.Bool()).Draw(t, "votes")
			hasWon := c.HasQuorum(func(id ids.ReplicaID) bool { return votes[uint64(id)] })
			canWin := c.HasQuorum(func(id ids.ReplicaID) bool { granted, found := votes[uint64(id)]; return granted || !found })
			require.Equal(t, reference.VoteResult(votes) == quorum.VoteWon, hasWon)
			require.Equal(t, reference.VoteResult(votes) == quorum.VoteLost, !canWin)
		}
	})
}

// listChanges expresses a target membership as the single changes that etcd expects.
func listChanges(voters, learners []ids.ReplicaID) (changes []raftpb.ConfChangeSingle) {
	for id := ids.ReplicaID(1); id <= maxTestID; id++ {
		change := raftpb.ConfChangeSingle{NodeID: uint64(id), Type: raftpb.ConfChangeRemoveNode}
		if slices.Contains(voters, id) {
			change.Type = raftpb.ConfChangeAddNode
		} else if slices.Contains(learners, id) {
			change.Type = raftpb.ConfChangeAddLearnerNode
		}
		changes = append(changes, change)
	}
	return changes
}

func TestTransitionMatchesEtcd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
		var c Configuration
		// adopt compares c with etcd's result. etcd lists a demoted voter under LearnersNext while joint.
		adopt := func(reference tracker.Config, progress tracker.ProgressMap, err error) {
			require.NoError(t, err)
			changer.Tracker.Config = reference
			changer.Tracker.Progress = progress
			expected := Configuration{
				toList(reference.Voters[0]), toList(reference.Voters[1]),
				toList(reference.Learners, reference.LearnersNext),
			}
			require.True(t, c.Equal(expected), "actual=%v expected=%v", c, expected)
			require.Len(t, c.Members(), len(progress))
			decoded, _, err := DecodeConfiguration(AppendConfiguration(nil, c))
			require.NoError(t, err)
			require.True(t, decoded.Equal(c))
		}
		c.Voters = []ids.ReplicaID{1}
		adopt(changer.Simple(listChanges(c.Voters, nil)...))

		for range 10 {
			voters := drawIDs(t, 0, "voters")
			if rapid.Bool().Draw(t, "keepsVoters") {
				voters = c.Voters
			}
			learners := slices.DeleteFunc(drawIDs(t, 0, "learners"), func(id ids.ReplicaID) bool { return slices.Contains(voters, id) })
			changes := listChanges(voters, learners)
			next, err := c.Transition(voters, learners)
			if err != nil {
				_, _, referenceErr := changer.EnterJoint(false, changes...)
				require.Error(t, referenceErr)
				continue
			}
			c = next
			if !c.IsJoint() {
				adopt(changer.Simple(changes...))
				continue
			}
			adopt(changer.EnterJoint(false, changes...))
			_, err = c.Transition(voters, learners)
			require.ErrorIs(t, err, ErrConfigurationPending)
			c = c.LeaveJoint()
			adopt(changer.LeaveJoint())
		}
	})
}

func TestTransitionRefusesInvalidMembers(t *testing.T) {
	c := Configuration{Voters: toIDs(1)}
	for _, invalid := range []Configuration{
		{}, {Voters: toIDs(1, 1)}, {Voters: toIDs(1), Learners: toIDs(1)}, {Voters: []ids.ReplicaID{0}},
	} {
		_, err := c.Transition(invalid.Voters, invalid.Learners)
		require.ErrorIs(t, err, ErrInvalidConfiguration, "%v", invalid)
	}
}
