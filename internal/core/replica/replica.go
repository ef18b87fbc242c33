package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica/entrycache"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// NoDeadline is what NextDeadline returns for an idle replica.
	NoDeadline = time.Duration(1<<63 - 1)
	// DefaultKeyWindow is the default of Settings.KeyWindow.
	DefaultKeyWindow = sequencer.DefaultKeyWindow
)

// Config is what a replica starts from.
type Config struct {
	Log      ids.LogID
	ID       ids.ReplicaID
	Settings Settings
	// Pool is shared by the node, and Cache and the optional DeltaBuffer and Scratch by the replicas that one goroutine
	// drives.
	Pool        *credit.Pool
	Cache       *entrycache.Cache
	DeltaBuffer *credit.DeltaBuffer
	Scratch     *raft.Scratch
	// Seed drives the randomized timeouts and the nonces of histories.
	Seed uint64
	// IsRollbackPossible means that the disk may have lost state; see package raft.
	IsRollbackPossible bool
	// VoteFloor is raft.Config.VoteFloor.
	VoteFloor raft.Position
	// IsLossAccepted is raft.Config.IsLossAccepted.
	IsLossAccepted bool
	// Diverged starts the replica as after MarkDiverged.
	Diverged bool
	// RaftOptions overrides the defaults of the consensus core.
	RaftOptions raft.Options

	// Checkpoint is the newest durable one. Without one it has index 0 and the log's initial
	// configuration, which is empty for a replica that is added to an existing log.
	Checkpoint checkpoint.Checkpoint
	// KeyFiles is nil for a log whose replicas all keep every idempotency key in memory.
	KeyFiles KeyFiles
	// Keys are the recent idempotency keys, oldest first.
	Keys      []sequencer.Key
	HardState raft.HardState
	// Entries follow Checkpoint.Index. Client entries need only Size, not Data.
	Entries []raft.Entry
}

// Replica is one member of one log. One goroutine drives it: any number of inputs, then Flush, then NextDeadline.
type Replica struct {
	host     Host
	id       ids.ReplicaID
	core     raft.Raft
	settings Settings
	pool     *credit.Pool
	limits   *credit.Limits
	account  credit.Account
	cache    *entrycache.Member

	state          sequencer.State
	sequencedIndex uint64
	creationTime   time.Duration
	// replayIndex is the last index at the start. The sequencer must load the payloads up to it from the WAL.
	replayIndex uint64
	// decisions belongs to the entries in (apply.appliedIndex, sequencedIndex].
	decisions queue[decision]

	admission   admissionState
	proposals   proposalState
	reads       readState
	loads       loadState
	apply       applyState
	credit      creditState
	leadership  leadershipState
	membership  membershipState
	maintenance maintenanceState
	recovery    recoveryState
	lag         lagState
	stall       stallState
	keyFiles    keyFileState

	// hasMissingRange lasts from the installation of a tail until OnHistoryComplete.
	hasMissingRange bool
	// standby is nil unless the replica is fetching a missing range, or catches up after a standby for one.
	standby *standbyState

	suspectedNodes []ids.NodeID
	// followerBuffer backs getFollowers.
	followerBuffer []raft.FollowerStatus
	// needsCoreFlush means that Flush has given the core new input.
	needsCoreFlush bool
	// seed is Config.Seed.
	seed     uint64
	deadline time.Duration
}

// New returns a replica. The host then reports the suspected nodes, and calls Flush.
func New(config Config, host Host) (*Replica, error) {
	var state sequencer.State
	if err := state.Restore(config.Checkpoint.Sequencer, sequencer.KeySuffix{Keys: config.Keys}); err != nil {
		return nil, fmt.Errorf("restore checkpoint of log=%d at index=%d: %w", config.Log, config.Checkpoint.Index, err)
	}
	index := config.Checkpoint.Index
	r := &Replica{
		host: host, id: config.ID, pool: config.Pool, limits: config.Pool.Limits(),
		account: config.Pool.NewAccount(config.Log == ids.CatalogLog),
		state:   state, sequencedIndex: index, deadline: NoDeadline, seed: config.Seed,
		apply: applyState{
			appliedIndex: index, appliedOffset: state.NextOffset(), checkpointIndex: index, compactedIndex: index,
			checkpointJitter: uint8(config.Seed),
		},
	}
	r.creationTime = host.Now()
	r.keyFiles.host = config.KeyFiles
	r.account.SetDeltaBuffer(config.DeltaBuffer)
	r.cache = config.Cache.NewMember((*coreHost)(r))
	r.SetSettings(config.Settings)
	r.hasMissingRange = config.Checkpoint.LacksHistory
	options := config.RaftOptions
	options.PauseLag = cmp.Or(options.PauseLag, r.limits.ReplicaBacklog.Divide(8).Max(raft.LogSize{Bytes: 1, Entries: 1}))
	options.MaxPin = cmp.Or(options.MaxPin, r.limits.ReplicaBacklog.Divide(2))
	core, err := raft.New(host.Now(), raft.Config{
		Log: config.Log, ID: config.ID, Seed: config.Seed, Options: options, Scratch: config.Scratch, IsRollbackPossible: config.IsRollbackPossible,
		HardState: config.HardState, Snapshot: config.Checkpoint.ToSnapshot(), Entries: config.Entries,
		VoteFloor: config.VoteFloor, IsLossAccepted: config.IsLossAccepted,
	}, (*coreHost)(r))
	if err != nil {
		return nil, fmt.Errorf("start replica=%v of log=%d: %w", config.ID, config.Log, err)
	}
	r.core = *core
	if config.Diverged {
		r.MarkDiverged()
	}
	r.leadership.term, r.replayIndex = config.HardState.Term, r.core.LastIndex()
	r.updateAccount()
	return r, nil
}

// Close fails the pending requests and returns the replica's share of the pool and the cache. The host
// calls no other method afterwards.
func (r *Replica) Close() {
	for r.admission.waiting.length > 0 {
		r.host.CompleteAppend(r.popWaiting().token, AppendResult{Code: CodeNotLeader})
	}
	r.expireProposals(NoDeadline)
	for r.reads.pending.length > 0 {
		r.host.CompleteRead(r.reads.pending.pop().token, ReadResult{Code: CodeNotLeader})
	}
	r.account.Close()
	r.cache.SetSize(0)
}

// Flush does the work that the inputs since the last call have caused. Each step schedules its own timeout.
func (r *Replica) Flush() {
	now := r.host.Now()
	r.deadline = NoDeadline
	r.updateStandby(now)
	r.updateLag(now)
	r.checkCredit(now)
	if !r.state.RestoreKeys() {
		r.scheduleTick(now)
	}
	for {
		r.needsCoreFlush = false
		r.core.Flush(now)
		r.sequenceCommitted(now)
		r.observeLeadership(now)
		r.updateAccount()
		if r.isLeader() {
			r.observeProgress(now)
			r.checkLeaderSpeed(now)
		}
		if r.isLeader() {
			r.advanceConfiguration(now)
			r.runMaintenance(now)
			r.maybeUnblockControlEntries()
			r.fileKeys(now)
		}
		r.admitWaiting(now)
		r.compactLog()
		if !r.needsCoreFlush {
			break
		}
	}
	r.checkProposalDeadlines(now)
	r.completeReads(now)
	r.submitApplyTask(now)
	r.maybeRequestCheckpoint(now)
	r.updateRecovery()
	r.scheduleCreditCheck(now)
	r.startLoad()
	r.cache.SetSize(r.core.CachedBytes() + r.apply.evictedTaskBytes)
	if deadline, ok := r.core.NextDeadline(); ok {
		r.scheduleTick(deadline)
	}
}

func (r *Replica) scheduleTick(deadline time.Duration) { r.deadline = min(r.deadline, deadline) }

// isDue reports whether deadline has passed, and otherwise schedules a tick for it.
func (r *Replica) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		r.scheduleTick(deadline)
		return false
	}
	return true
}

// NextDeadline returns when Tick is due, or NoDeadline. Only Flush changes it.
func (r *Replica) NextDeadline() time.Duration { return r.deadline }

// Tick, with the Flush that follows it, handles the timeouts that are due. An early call is harmless.
func (r *Replica) Tick() { r.core.Tick(r.host.Now()) }

// Step handles a message from a peer. It keeps the payloads, but not message or message.Entries.
func (r *Replica) Step(message *raft.Message) {
	if message.Type == raft.MessageAppend {
		r.stepAppend(message)
		return
	}
	r.core.Step(r.host.Now(), message)
	if message.Type == raft.MessageTimeoutNow {
		r.leadership.transferTerm = message.Term + 1
	}
}

// OnDurable reports that the writes up to and including sequence are durable.
func (r *Replica) OnDurable(sequence uint64) {
	r.core.OnDurable(sequence)
	r.maybeFinishInstall(sequence)
}

// OnPeerSuspected reports that node is silent or refuses connections.
func (r *Replica) OnPeerSuspected(node ids.NodeID) {
	if !slices.Contains(r.suspectedNodes, node) {
		r.suspectedNodes = append(r.suspectedNodes, node)
		r.core.OnSuspicionChanged(r.host.Now(), node)
	}
}

// OnPeerAlive reports that node is no longer suspected.
func (r *Replica) OnPeerAlive(node ids.NodeID) {
	if position := slices.Index(r.suspectedNodes, node); position >= 0 {
		r.suspectedNodes = slices.Delete(r.suspectedNodes, position, position+1)
		r.core.OnSuspicionChanged(r.host.Now(), node)
	}
}

// OnLinkReset reports that messages to or from node were lost, or that node restarted.
func (r *Replica) OnLinkReset(node ids.NodeID) { r.core.OnLinkReset(r.host.Now(), node) }

// TakeChangedPeers is raft.Raft.TakeChangedPeers. The three methods above are needed only for the nodes that it
// returns.
func (r *Replica) TakeChangedPeers() (nodes []ids.NodeID, isChanged bool) {
	return r.core.TakeChangedPeers()
}

// Leader returns the leader that this replica knows, or zero.
func (r *Replica) Leader() ids.ReplicaID { return r.core.Leader() }

// Divergence is raft.Raft.Divergence.
func (r *Replica) Divergence() *raft.Divergence { return r.core.Divergence() }

// MarkDiverged is raft.Raft.MarkDiverged. The replica then refuses appends and read barriers.
func (r *Replica) MarkDiverged() { r.core.MarkDiverged() }

// IsDiverged is raft.Raft.IsDiverged.
func (r *Replica) IsDiverged() bool { return r.core.IsDiverged() }

// SetOtherReplicas is raft.Raft.SetOtherReplicas.
func (r *Replica) SetOtherReplicas(replicas []ids.ReplicaID) { r.core.SetOtherReplicas(replicas) }

// Core returns the consensus core, for checkers that only read it.
func (r *Replica) Core() *raft.Raft { return &r.core }

func (r *Replica) isLeader() bool { return r.core.Role() == raft.RoleLeader }

func (r *Replica) getLocalHealth() *health.Report { return r.host.GetHealth(r.id.Node()) }

// getClientSize returns the client entries in (after, through] that the log still holds.
func (r *Replica) getClientSize(after, through uint64) raft.LogSize {
	if after >= through {
		return raft.LogSize{}
	}
	return r.core.ClientSize(after, through)
}

// getFollowers returns the leader's view of the other members. The next call overwrites it.
func (r *Replica) getFollowers() []raft.FollowerStatus {
	r.followerBuffer = r.core.AppendFollowers(r.followerBuffer[:0])
	return r.followerBuffer
}
