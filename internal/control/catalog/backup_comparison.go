package catalog

// This file decides whether a change of the catalog needs an upload. It compares the stored form without the fields of the placement,
// so a new field counts unless it is listed here.

import (
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
)

// IsSameForBackup reports whether s differs from older at most in its nodes and in the placement of its logs.
func (s *State) IsSameForBackup(older *State) bool {
	if s == older {
		return true
	} else if s.HistoryID() != older.HistoryID() || !proto.Equal(s.toMessageWithoutNodes(), older.toMessageWithoutNodes()) {
		return false
	}
	for id := range s.ListChangedLogs(older) {
		if !s.Log(id).IsSameForBackup(older.Log(id)) {
			return false
		}
	}
	return true
}

func (s *State) toMessageWithoutNodes() *catalogv1.State {
	message := s.toMessage()
	message.Version, message.NextNodeId, message.Nodes = 0, 0, nil
	return message
}

// IsSameForBackup reports whether l differs from other at most in its placement. Either may be nil.
func (l *Log) IsSameForBackup(other *Log) bool {
	return l == other || (l != nil && other != nil && proto.Equal(l.toMessageWithoutPlacement(), other.toMessageWithoutPlacement()))
}

func (l Log) toMessageWithoutPlacement() *catalogv1.Log {
	l.InitialVoters, l.Voters, l.Retiring, l.HomeVoters = nil, nil, nil, nil
	l.Moving, l.DefersHistory, l.MinVoterCount, l.NextGeneration, l.ShrinkTerm = false, false, 0, 0, 0
	return l.toMessage()
}
