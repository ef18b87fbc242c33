package node

import "github.com/saltmarsh/weir/internal/ids"

// FindHostedTerm returns the term of the local replica of log, if that runs or has yet to be started.
func (n *Node) FindHostedTerm(log ids.LogID) (term uint64, found bool) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	if state := n.recovered[log]; state != nil {
		return state.HardState.Term, true
	}
	if statuses := n.ReplicaStatuses(log); len(statuses) > 0 {
		return statuses[0].Term, true
	}
	return 0, false
}
