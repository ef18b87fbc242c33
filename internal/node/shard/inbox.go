package shard

import (
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// itemOverheadBytes is charged for each message, so that small ones are bounded too.
const itemOverheadBytes = 256

// proposal is an encoded append or command on its way to a replica.
type proposal struct {
	log       ids.LogID
	data      []byte
	legacyKey sequencer.KeyHash
	timing    replica.Timing
	token     replica.Token
}

// inputs is the work for one iteration of a shard's event loop.
type inputs struct {
	messages     [transport.LaneCount][]raft.Message
	messageBytes [transport.LaneCount]int
	// proposals are bounded by the node's admission controller.
	proposals []proposal
	// tasks are bounded by their callers, each of which waits for its task or has one per replica.
	tasks []func()
	// taskTargets has the replica that each task uses, or nil if that is unknown.
	taskTargets     []*HostedReplica
	durableSequence uint64
	// peerEvents has each node at most once.
	peerEvents []ids.NodeID
}

func (i *inputs) reset() {
	for lane := range i.messages {
		clear(i.messages[lane])
		i.messages[lane], i.messageBytes[lane] = i.messages[lane][:0], 0
	}
	i.peerEvents = i.peerEvents[:0]
	clear(i.proposals)
	clear(i.tasks)
	clear(i.taskTargets)
	i.proposals = i.proposals[:0]
	i.tasks = i.tasks[:0]
	i.taskTargets = i.taskTargets[:0]
	i.durableSequence = 0
}

// inbox passes inputs from any goroutine to one shard. Only addTask and close request an iteration. The callers of
// the other methods do so once they have added to all shards.
type inbox struct {
	mutex sync.Mutex
	// drained wakes the callers of addMessages that wait for room.
	drained  sync.Cond
	pending  *inputs
	isClosed bool
	loop     *eventLoop
	// limitBytes bounds the queued messages of each lane. A queue below the limit accepts any one frame.
	limitBytes int
}

func newInbox(loop *eventLoop, limitBytes int) *inbox {
	b := &inbox{pending: &inputs{}, loop: loop, limitBytes: limitBytes}
	b.drained.L = &b.mutex
	return b
}

// addMessages queues the messages that isOwned selects. If mayWait, it waits while the lane's queue is full.
func (b *inbox) addMessages(lane transport.Lane, messages []raft.Message, isOwned func(ids.LogID) bool, mayWait bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for mayWait && b.pending.messageBytes[lane] >= b.limitBytes && !b.isClosed {
		b.loop.wake() // A cycle must not limit the throughput.
		b.drained.Wait()
	}
	if b.isClosed {
		return
	}
	count := 0
	sizeBytes := 0
	for i := range messages {
		message := &messages[i]
		if !isOwned(message.Log) {
			continue
		}
		b.pending.messages[lane] = append(b.pending.messages[lane], *message)
		count++
		for j := range message.Entries {
			sizeBytes += len(message.Entries[j].Data)
		}
	}
	b.pending.messageBytes[lane] += count*itemOverheadBytes + sizeBytes
	b.loop.addWork(count + sizeBytes/payloadBytesPerWork)
}

// addProposals queues proposals and reports whether they will be answered.
func (b *inbox) addProposals(proposals ...proposal) bool {
	sizeBytes := 0
	for i := range proposals {
		sizeBytes += len(proposals[i].data)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		b.pending.proposals = append(b.pending.proposals, proposals...)
		b.loop.addWork(len(proposals) + sizeBytes/payloadBytesPerWork)
	}
	return !b.isClosed
}

// addTask queues task and reports whether it will run.
func (b *inbox) addTask(task func()) bool {
	defer b.loop.wake()
	return b.addTargetedTask(nil, task)
}

// addTargetedTask queues a task that uses target, which may be nil, and reports whether it will run.
func (b *inbox) addTargetedTask(target *HostedReplica, task func()) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		b.pending.tasks = append(b.pending.tasks, task)
		b.pending.taskTargets = append(b.pending.taskTargets, target)
		b.loop.addWork(1)
	}
	return !b.isClosed
}

func (b *inbox) addPeerEvent(peer ids.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.pending.peerEvents, peer) {
		b.pending.peerEvents = append(b.pending.peerEvents, peer)
		b.loop.addWork(maxInlineWork)
	}
}

// setDurableSequence reports a batch for which replicaCount replicas wait.
func (b *inbox) setDurableSequence(sequence uint64, replicaCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pending.durableSequence = sequence
	b.loop.addWork(replicaCount)
}

// swap returns the pending inputs and replaces them with empty. isLast means that no more will follow.
func (b *inbox) swap(empty *inputs) (taken *inputs, isLast bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken = b.pending
	b.pending = empty
	b.drained.Broadcast()
	return taken, b.isClosed
}

func (b *inbox) close() {
	defer b.loop.wake()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
}
