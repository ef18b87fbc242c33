package catalog

// A loan is a move that is expected to be undone. Replicas on loan vote instead of those home voters whose nodes are absent,
// and the latter stay listed as retiring. Loans need ids.ClusterVersion4.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// HasLoan reports whether the log is expected to return to HomeVoters.
func (l *Log) HasLoan() bool { return len(l.HomeVoters) > 0 }

// ListHomeVoters returns the voters that the log would have without a loan.
func (l *Log) ListHomeVoters() []ids.ReplicaID {
	if l.HasLoan() {
		return l.HomeVoters
	}
	return l.Voters
}

// IsOnLoan reports whether replica votes instead of a home voter.
func (l *Log) IsOnLoan(replica ids.ReplicaID) bool {
	return slices.Contains(l.Voters, replica) && !slices.Contains(l.ListHomeVoters(), replica)
}

// IsHistoryDeferred reports whether replica is not to fetch old records, because it is expected to be removed.
func (l *Log) IsHistoryDeferred(replica ids.ReplicaID) bool {
	return !slices.Contains(l.ListHomeVoters(), replica) && (l.DefersHistory || !slices.Contains(l.Voters, replica))
}

// StartLoan is StartMove, except that the log keeps its home voters.
func (l Log) StartLoan(nodes []ids.NodeID, defersHistory bool) Log {
	if !l.Moving {
		l.MinVoterCount = uint8(len(l.Voters))
	}
	lent := l.StartMove(nodes)
	lent.HomeVoters = l.ListHomeVoters()
	lent.DefersHistory = defersHistory
	return lent
}

// EndLoan returns a copy of the log in which the replicas on loan are ordinary voters.
func (l Log) EndLoan() Log {
	l.HomeVoters = nil
	l.DefersHistory = false
	return l
}
