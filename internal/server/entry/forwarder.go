package entry

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/node/shard"
)

const (
	// originBytes is the charge for an append from its arrival to its result.
	originBytes = 256
	// linkThreshold keeps a link that does not drain from taking the memory of the others.
	linkThreshold budget.Threshold = 1
	// tokenThreshold is lower, so that a token that floods a link is refused before the link's other tokens.
	tokenThreshold budget.Threshold = 0.5
	// maxAppendMessageBytes leaves room for the fields that forwarding adds. A larger message would end the link.
	maxAppendMessageBytes = weirv1.MaxMessageBytes - 512
)

var (
	errNoMemory = &weirv1.Error{
		Code: weirv1.ErrorCode_ERROR_CODE_BUSY, Message: "the entry node forwards appends more slowly than they arrive",
	}
	errUnknownLog = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the log is newer than the entry node's catalog")
	errTooLarge   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "the append exceeds %d bytes", maxAppendMessageBytes)
	errNotSent    = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, "the entry node has reached no leader of the log")
	errNoAnswer   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
		"outcome unknown: the entry node forwarded the append, and the leader did not answer")
)

// Cluster is the part of *cluster.Cluster that locates nodes.
type Cluster interface {
	Catalog() *catalog.State
	NodeID() ids.NodeID
	SelectConnection(node ids.NodeID) (*grpc.ClientConn, error)
	// ExtendTimeout adds the time that a call to the farthest node spends in the network.
	ExtendTimeout(timeout time.Duration) time.Duration
}

// Config holds a Forwarder's dependencies. All fields are required.
type Config struct {
	Cluster Cluster
	// GetLocalLeader returns the leader that this node's replica of log knows, or 0.
	GetLocalLeader func(log ids.LogID) ids.NodeID
	// IsSuspected is the failure detector's verdict. It is false for a node that shares no log with this one.
	IsSuspected func(node ids.NodeID) bool
	// LimitBytes is the share budget.ForwardedAppends.
	LimitBytes int64
	// Stopped is closed once the node serves no more calls.
	Stopped <-chan struct{}
}

// Forwarder is safe for concurrent use.
type Forwarder struct {
	config    Config
	startTime time.Time

	mutex   sync.Mutex
	links   map[ids.NodeID]*link
	leaders map[ids.LogID]presumedLeader
	held    map[ids.LogID]*heldResults
	// originCount is the number of appends without a delivered result, and unsentBytes the sum over all links.
	originCount int
	unsentBytes int64
	// isTicking is true while runTicks runs.
	isTicking bool
	// completions are the results that unlock delivers.
	completions []completion
}

// origin says where the result of an append goes.
type origin struct {
	sink        node.AppendSink
	requestID   uint64
	log         ids.LogID
	arrivalTime time.Duration
}

type completion struct {
	sink   node.AppendSink
	result node.AppendResult
	// nextIndex, unless 0, is the index of the next completion for sink. linkCompletions sets both fields.
	nextIndex      int
	hasPredecessor bool
}

// New returns a Forwarder. Its goroutines end with config.Stopped.
func New(config Config) *Forwarder {
	return &Forwarder{
		config: config, startTime: time.Now(), links: make(map[ids.NodeID]*link),
		leaders: make(map[ids.LogID]presumedLeader), held: make(map[ids.LogID]*heldResults),
	}
}

func (f *Forwarder) getTime() time.Duration { return time.Since(f.startTime) }

// Forward sends request, which its publisher sent at sendTime, to the leader of its log, and gives sink exactly one result.
// It never blocks. It modifies request, and keeps no reference to it.
func (f *Forwarder) Forward(request *weirv1.StreamAppend, sendTime time.Time, sink node.AppendSink) {
	state := f.config.Cluster.Catalog()
	log := state.Log(ids.LogID(request.LogId))
	f.mutex.Lock()
	defer f.unlock()
	source := origin{sink: sink, requestID: request.RequestId, log: ids.LogID(request.LogId), arrivalTime: f.getTime()}
	f.originCount++
	if !f.isTicking {
		f.isTicking = true
		go f.runTicks()
	}
	freeBytes := f.config.LimitBytes - f.unsentBytes - int64(f.originCount)*originBytes
	switch {
	case log == nil:
		f.failAppend(source, errUnknownLog)
	case request.SizeVT() > maxAppendMessageBytes:
		f.failAppend(source, errTooLarge)
	case freeBytes <= 0:
		f.failAppend(source, errNoMemory)
	default:
		switch target := f.getReadyLink(f.findLeader(log)); {
		case target == nil:
			f.holdResult(source, errNotSent)
		case target.unsentBytes > linkThreshold.ComputeLimit(freeBytes),
			target.unsentTokenBytes[request.TokenHash] > tokenThreshold.ComputeLimit(freeBytes):
			f.failAppend(source, errNoMemory)
		case !target.rates.AllowRequest(state.TokenByHash(request.TokenHash), state):
			f.completeAppend(source, node.AppendResult{Err: shard.ErrRateLimit})
		default:
			target.queueAppend(request, sendTime.Sub(f.startTime), source)
		}
	}
}

func (f *Forwarder) failAppend(source origin, failure *weirv1.Error) {
	f.completeAppend(source, node.AppendResult{Err: failure})
}

func (f *Forwarder) completeAppend(source origin, result node.AppendResult) {
	result.RequestID = source.requestID
	f.originCount--
	f.completions = append(f.completions, completion{sink: source.sink, result: result})
}

// unlock releases the mutex and delivers the results. Those of one sink share a response, although a leader orders them by log.
func (f *Forwarder) unlock() {
	completions := f.completions
	f.completions = nil
	f.mutex.Unlock()
	var results []node.AppendResult
	linkCompletions(completions)
	for index, first := range completions {
		if first.hasPredecessor {
			continue
		}
		results = append(results[:0], first.result)
		for next := completions[index].nextIndex; next != 0; next = completions[next].nextIndex {
			results = append(results, completions[next].result)
		}
		first.sink.CompleteAppends(results)
	}
}

// linkCompletions chains the completions of each sink, in their order.
func linkCompletions(completions []completion) {
	if len(completions) < 2 {
		return
	}
	lastIndexes := make(map[node.AppendSink]int)
	for index := range completions {
		current := &completions[index]
		if lastIndex, isFound := lastIndexes[current.sink]; isFound {
			completions[lastIndex].nextIndex = index
			current.hasPredecessor = true
		}
		lastIndexes[current.sink] = index
	}
}

// newLifetime returns a context that ends with Config.Stopped.
func (f *Forwarder) newLifetime() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		select {
		case <-f.config.Stopped:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
