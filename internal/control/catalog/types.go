package catalog

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// Errors of catalog lookups and changes.
var (
	ErrLogNotFound     = errors.New("log not found")
	ErrNodeNotFound    = errors.New("node not found")
	ErrTokenNotFound   = errors.New("token not found")
	ErrAlreadyExists   = errors.New("already exists")
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrPrecondition means that the change is valid, but not in the cluster's present state.
	ErrPrecondition = errors.New("precondition failed")
)

// CatalogLogName is the name under which the catalog's own log is reported. No user log can have it.
const CatalogLogName = "_catalog"

// ValidateReplicaCount checks a log's replica count.
func ValidateReplicaCount(replicaCount int) error {
	if replicaCount != 1 && replicaCount != 3 && replicaCount != 5 {
		return fmt.Errorf("%w: replica count is %d, expected 1, 3 or 5", ErrInvalidArgument, replicaCount)
	}
	return nil
}

// NodeState is a node's administrative state. It says nothing about liveness.
type NodeState string

// The administrative states of a node.
const (
	// NodeActive nodes receive replicas and leaders.
	NodeActive NodeState = "active"
	// NodeDraining nodes keep their replicas, give up their leaders, and are the last choice for a new replica.
	NodeDraining NodeState = "draining"
	// NodeDecommissioning nodes lose their replicas and are then removed from the catalog.
	NodeDecommissioning NodeState = "decommissioning"
	// NodeReplaced nodes have lost their disk and joined again under a new ID with the same name.
	NodeReplaced NodeState = "replaced"
)

// Node describes one node.
type Node struct {
	ID   ids.NodeID
	Name string
	Zone string
	// DiskID is the random ID of the node's data directory. It makes a repeated join idempotent.
	DiskID string
	// Address is the advertised gRPC address.
	Address     string
	PeerAddress string
	HTTPAddress string
	State       NodeState
	// MemoryLimitBytes is the node's --memory-limit. It is 0, for unknown, until a node of v0.1.0 is upgraded.
	MemoryLimitBytes int64
	// KafkaAddress is empty without a Kafka listener.
	KafkaAddress string
}

// CanonicalZone returns the form in which zones are compared. Zone has the letter case of the node's setting.
func (n *Node) CanonicalZone() string { return strings.ToLower(n.Zone) }

// IsLeaving reports whether the node is to lose its replicas and be removed.
func (n *Node) IsLeaving() bool { return n.State == NodeDecommissioning || n.State == NodeReplaced }

// Settings holds the limits of one log.
type Settings struct {
	// RetentionBytes and RetentionAge limit how much of the log is kept. Zero means no limit.
	RetentionBytes uint64
	RetentionAge   time.Duration
	// IdempotencyWindow is how long an idempotency key is remembered. Zero selects sequencer.DefaultKeyWindow.
	IdempotencyWindow time.Duration
	// UsesLogAppendTime discards the timestamps of Kafka producers. It needs ids.ClusterVersion4.
	UsesLogAppendTime bool
	// IsProtected refuses a deletion, a lower retention and a change to one replica; see State.CheckProtection. It needs ids.ClusterVersion4.
	IsProtected bool
	// LeaderZone, unless empty, is the Node.CanonicalZone in which the log's leader should be. It needs ids.ClusterVersion4.
	LeaderZone InternedString
	// KafkaConfig needs ids.ClusterVersion4.
	KafkaConfig KafkaConfig
}

// PrefersLeaderOn reports whether node, which may be nil, satisfies LeaderZone.
func (s Settings) PrefersLeaderOn(node *Node) bool {
	return s.LeaderZone.IsEmpty() || (node != nil && s.LeaderZone.String() == node.CanonicalZone())
}

// Log describes one log. Its small fields are adjacent, which keeps it within budget.CatalogEntryBytes.
type Log struct {
	ID   ids.LogID
	Name string
	// ReplicaCount is the requested number of voters. The controller makes Voters match it.
	ReplicaCount int
	// InitialVoters is the Raft configuration before the first entry. Its first member campaigns first.
	InitialVoters []ids.ReplicaID
	// Voters is the target Raft configuration. It is the committed one unless Moving is set.
	Voters []ids.ReplicaID
	// Retiring replicas are not in Voters, but may still be in the Raft configuration. They keep their records.
	Retiring []ids.ReplicaID
	// HomeVoters is nil without a loan; see loan.go. It has the voters that the log returns to, and Moving is set.
	HomeVoters []ids.ReplicaID
	// Moving is set from a change of Voters until the log has committed that configuration.
	Moving bool
	// DefersHistory means that the replicas on loan do not fetch the log's old records.
	DefersHistory bool
	// IsTrimmed means that a request may have removed records, whatever the retention. It is never cleared.
	IsTrimmed bool
	// MinVoterCount is the size of the smallest Raft configuration since Moving was set, or 0 if that is unknown. It is
	// recorded from the start of a loan on, because a loan lasts as long as its node is absent.
	MinVoterCount uint8
	// InheritedLimits are those that no update in SettingsHistoryID has named. Read them with State.GetInheritedLimits.
	InheritedLimits sequencer.LimitSet
	// Deleting means that the nodes must delete their replicas. It is never cleared.
	Deleting bool
	// Closing means that the log takes no appends, and that its leader sets Deleting after a last upload. It is never cleared.
	Closing bool
	// NeedsReupload means that the store may lack the objects that the log's upload marks name. Its leader clears it once they are back.
	NeedsReupload bool
	// NextGeneration is the generation of the next replica to be added.
	NextGeneration uint32
	// PartitionCount is 0 unless the log was created as a partition of a topic, which then got this many partitions.
	PartitionCount int16
	// HistoryShift is added to the numbers of the log's histories; see ComputeHistoryNumber. It is 0 below cluster version 5.
	HistoryShift uint16
	Settings     Settings
	// SettingsVersion is the version of the catalog that last changed Settings, or 0 below cluster version 2.
	SettingsVersion uint64
	// FirstOffset is that of the log's first record. State.Apply sets it above the offsets of deleted logs of this name.
	FirstOffset uint64
	// SettingsHistoryID is the State.HistoryID in which an update last named Settings, from cluster version 4 on.
	SettingsHistoryID uint64
	// Recoveries lists the log's forced recoveries, oldest first. It only grows.
	Recoveries []Recovery
	// ShrinkTerm is the Raft term in which the catalog's own log last began a move to one voter. It is 0 for a user log,
	// and below cluster version 3.
	ShrinkTerm uint64
	// Origin is nil unless the log was restored from a backup. It then has no InitialVoters.
	Origin *Origin
}

// Replicas yields every replica that must exist: the voters, then the retiring replicas.
func (l *Log) Replicas() iter.Seq[ids.ReplicaID] {
	return func(yield func(ids.ReplicaID) bool) {
		for _, group := range [...][]ids.ReplicaID{l.Voters, l.Retiring} {
			for _, replica := range group {
				if !yield(replica) {
					return
				}
			}
		}
	}
}

// ReplicaOn returns the log's replica on node, or zero.
func (l *Log) ReplicaOn(node ids.NodeID) ids.ReplicaID {
	for replica := range l.Replicas() {
		if replica.Node() == node {
			return replica
		}
	}
	return 0
}

// VoterNodes returns the nodes that host Voters, in the same order.
func (l *Log) VoterNodes() []ids.NodeID {
	nodes := make([]ids.NodeID, len(l.Voters))
	for i, voter := range l.Voters {
		nodes[i] = voter.Node()
	}
	return nodes
}

// NewLog returns a log with one initial voter on each of nodes.
func NewLog(id ids.LogID, name string, nodes []ids.NodeID) Log {
	log := Log{ID: id, Name: name, ReplicaCount: len(nodes), NextGeneration: 1}.StartMove(nodes)
	log.InitialVoters = log.Voters
	log.Moving = false
	return log
}

// StartMove returns a copy of the log whose voters are on nodes. Existing replicas on those nodes are
// kept, even retiring ones, and all other replicas retire. It may be applied to a log that is moving, and ends a loan.
func (l Log) StartMove(nodes []ids.NodeID) Log {
	moved := l.EndLoan()
	moved.Voters = nil
	moved.Retiring = nil
	moved.Moving = true
	moved.MinVoterCount = min(l.MinVoterCount, uint8(len(nodes)))
	for _, node := range nodes {
		replica := l.ReplicaOn(node)
		if replica == 0 {
			replica = ids.NewReplicaID(node, moved.NextGeneration)
			moved.NextGeneration++
		}
		moved.Voters = append(moved.Voters, replica)
	}
	for replica := range l.Replicas() {
		if !slices.Contains(moved.Voters, replica) {
			moved.Retiring = append(moved.Retiring, replica)
		}
	}
	return moved
}

// RenewReplica returns a copy of the log in which an empty replica on the same node takes the position of
// voter. The node deletes the old replica at once.
func (l Log) RenewReplica(voter ids.ReplicaID) Log {
	l.Voters = slices.Clone(l.Voters)
	l.Moving = true
	renewed := ids.NewReplicaID(voter.Node(), l.NextGeneration)
	l.Voters[slices.Index(l.Voters, voter)] = renewed
	if index := slices.Index(l.HomeVoters, voter); index >= 0 {
		l.HomeVoters = slices.Clone(l.HomeVoters)
		l.HomeVoters[index] = renewed
	}
	l.NextGeneration++
	return l
}

// KeepOnly returns a copy of the log whose only replica is survivor, which may be of NextGeneration. The nodes stop
// the others at once.
func (l Log) KeepOnly(survivor ids.ReplicaID) Log {
	l.Voters = []ids.ReplicaID{survivor}
	l.Retiring = nil
	l.Moving = true
	l.MinVoterCount = 0
	l.NextGeneration = max(l.NextGeneration, survivor.Generation()+1)
	return l.EndLoan()
}

// FinishMove returns a copy of the log without its retiring replicas, whose nodes then delete their data.
// The caller must have seen Voters committed as the log's whole Raft configuration, which releases the others.
func (l Log) FinishMove() Log {
	l.Retiring = nil
	l.Moving = false
	l.MinVoterCount = 0
	return l
}

// Right is a class of operations that a token may perform.
type Right string

// The rights that a token can be granted.
const (
	RightAppend  Right = "append"
	RightRead    Right = "read"
	RightAdmin   Right = "admin"
	RightMonitor Right = "monitor"
	RightCursor  Right = "cursor"
)

// Grant gives a right on the logs whose names start with Prefix. An empty Prefix covers the cluster.
type Grant struct {
	Right  Right
	Prefix string
}

// Token is a client credential. The secret itself is never stored.
type Token struct {
	Name string
	// Hash is HashSecret of the secret.
	Hash   string
	Grants []Grant
	// RateLimit, unless zero, is the appends and reads per second that each node serves. It needs ids.ClusterVersion4.
	RateLimit uint32
	// ExpiryUnixMs, unless zero, is the time from which the token is refused. It needs ids.ClusterVersion4.
	ExpiryUnixMs int64
}

// IsExpired reports whether the token has expired at now.
func (t *Token) IsExpired(now time.Time) bool {
	return t.ExpiryUnixMs != 0 && now.UnixMilli() >= t.ExpiryUnixMs
}

// IsClusterAdmin reports whether the token has the admin right without a prefix.
func (t *Token) IsClusterAdmin() bool { return slices.Contains(t.Grants, Grant{Right: RightAdmin}) }
