package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/kafka/batch"
	"github.com/saltmarsh/weir/internal/server/kafka/topicconfig"
)

const (
	// minProduceVersion is the first with record batches of magic 2.
	minProduceVersion = 3
	// producedPartitionBytes is the memory of one partition of a request, until its response is encoded.
	producedPartitionBytes = 256
	// maxSubmittedAppends is the number of appends that one call hands to the node.
	maxSubmittedAppends = 256
)

// produceCall is a Produce request in progress. It is the node.AppendSink of its appends, whose request IDs are indexes
// of partitions.
type produceCall struct {
	startTime  time.Time
	response   kmsg.ProduceResponse
	partitions []producedPartition
	// pendingCount is the number of partitions without a result. done is closed when it reaches zero.
	pendingCount atomic.Int64
	done         chan struct{}
	// gaps is that of the connection.
	gaps *gapTracker
}

type producedPartition struct {
	log    ids.LogID
	result node.AppendResult
	// sequence is that of the first record.
	sequence uint32
	// startsSequence is sequencer.Producer.StartsSequence.
	startsSequence bool
	// producerTimestamp is the BatchIdentity.MaxTimestamp of an idempotent batch, and otherwise 0.
	producerTimestamp uint64
	// hasProducerTimes means that the records keep their timestamps, so the response has no log append time.
	hasProducerTimes bool
	// response points into produceCall.response.
	response *kmsg.ProduceResponseTopicPartition
}

// CompleteAppends implements node.AppendSink.
func (p *produceCall) CompleteAppends(results []node.AppendResult) {
	for _, result := range results {
		p.partitions[result.RequestID].result = result
	}
	pendingCount := p.pendingCount.Add(-int64(len(results)))
	if pendingCount == 0 {
		close(p.done)
	}
}

// startProduce submits the appends of a request. Whatever its acks, a result needs the fsync of a majority.
func (c *connection) startProduce(
	ctx context.Context, sender *call, header requestHeader, request *kmsg.ProduceRequest, body []byte,
) (*exchange, error) {
	partitionCount, err := countProducedPartitions(body, request)
	if err != nil {
		return nil, err
	}
	if partitionCount == 0 {
		return c.refuseEmptyProduce(header), nil
	}
	startTime := time.Now()
	heldBytes := int64(partitionCount) * producedPartitionBytes
	if err := c.socket.ReserveBytes(heldBytes); err != nil {
		return nil, err
	}
	if err := request.ReadFrom(body); err != nil {
		return nil, err
	}
	// The response keeps the names.
	nameBytes := 0
	for _, topic := range request.Topics {
		nameBytes += len(topic.Topic)
	}
	pending := &produceCall{
		startTime: startTime, partitions: make([]producedPartition, partitionCount), done: make(chan struct{}), gaps: &c.gaps,
	}
	pending.pendingCount.Store(int64(partitionCount))
	c.server.submitPartitions(ctx, sender, request, c.droppedBatches, pending)
	c.droppedBatches = nil
	needsResponse := request.Acks != 0
	mayRewindSequences := request.Version <= maxKafkaJSProduceVersion
	waitForResponse := func(ctx context.Context) (kmsg.Response, error) {
		defer c.socket.HoldBytes(-heldBytes)
		select {
		case <-pending.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if mayRewindSequences {
			c.acknowledgements.refuseFalseRetries(pending)
		}
		c.server.countResults(pending, convertMilliseconds(request.TimeoutMillis), time.Since(startTime))
		state := c.server.config.Cluster.Catalog()
		for index := range pending.partitions {
			partition := &pending.partitions[index]
			partition.result.Err = c.gaps.convertGap(state, partition)
			if partition.result.Err == nil {
				c.leaderSearch.servedLog = partition.log
			}
		}
		failure := pending.fillResponse(sender.node, state)
		if !needsResponse {
			c.auditResponse(&pending.response)
			return nil, failure // As in Kafka, a closed connection makes the client refresh its metadata.
		}
		return &pending.response, nil
	}
	return &exchange{header: header, heldBytes: nameBytes, ready: pending.done, buildResponse: waitForResponse}, nil
}

// refuseEmptyProduce closes the connection, because a response without topics has no error code. KafkaJS sends such a
// request in place of a send's records when it has confused two node IDs, and takes the response for their
// acknowledgement. Earlier requests are answered and later ones are not read, so the client's retries repeat no append.
func (c *connection) refuseEmptyProduce(header requestHeader) *exchange {
	c.session.hasFailed = true
	return &exchange{header: header, buildResponse: func(context.Context) (kmsg.Response, error) {
		return nil, fmt.Errorf("%w: a Produce request has no topic; replace a KafkaJS producer that repeats it", errProtocol)
	}}
}

// countResults adds the results of a request to the cluster's status.
func (s *Server) countResults(completed *produceCall, timeout, latency time.Duration) {
	state := s.config.Cluster.Catalog()
	for _, partition := range completed.partitions {
		if log := state.Log(partition.log); log != nil {
			s.config.Gateway.CountAppend(log.Name, timeout, latency, partition.result.Err)
		}
	}
}

// appendQueue collects the appends of one request, so that they reach the node together.
type appendQueue struct {
	batches [maxSubmittedAppends]batch.Batch
	appends [maxSubmittedAppends]node.Append
	count   int
	node    *node.Node
	call    *produceCall
}

var appendQueues = sync.Pool{New: func() any { return new(appendQueue) }}

func (q *appendQueue) submit() {
	if q.count > 0 {
		q.node.SubmitAppends(q.appends[:q.count], q.call)
		clear(q.batches[:q.count])
		q.count = 0
	}
}

// submitPartitions gives each partition of request an element of pending.partitions, and eventually a result.
func (s *Server) submitPartitions(
	ctx context.Context, sender *call, request *kmsg.ProduceRequest, dropped []droppedBatch, pending *produceCall,
) {
	state := s.config.Cluster.Catalog()
	refusal := checkProduceRequest(request)
	queue := appendQueues.Get().(*appendQueue)
	defer appendQueues.Put(queue)
	queue.node = sender.node
	queue.call = pending
	next := node.Append{Timeout: convertMilliseconds(request.TimeoutMillis)}
	pending.response.Topics = make([]kmsg.ProduceResponseTopic, len(request.Topics))
	for topicIndex, topic := range request.Topics {
		responses := make([]kmsg.ProduceResponseTopicPartition, len(topic.Partitions))
		pending.response.Topics[topicIndex] = kmsg.ProduceResponseTopic{Topic: topic.Topic, Partitions: responses}
		limits := findBatchLimits(state, topic.Topic)
		for index, partition := range topic.Partitions {
			responses[index].Partition = partition.Partition
			err := refusal
			if err == nil {
				next.Log, err = sender.findPartition(state, catalog.RightAppend, topic.Topic, partition.Partition)
			}
			pending.partitions[next.RequestID] = producedPartition{log: next.Log, response: &responses[index]}
			if len(dropped) > 0 && dropped[0].index == int(next.RequestID) {
				err = cmp.Or(err, s.explainDrop(dropped[0]))
				dropped = dropped[1:]
			}
			if err == nil {
				next.Origin = s.config.Gateway.ChargeAppend(sender.socket, sender.caller)
				err = s.queueAppend(ctx, state, queue, next, &limits, partition.Records)
			}
			if err != nil {
				pending.CompleteAppends([]node.AppendResult{{RequestID: next.RequestID, Err: err}})
			}
			next.RequestID++
		}
	}
	queue.submit()
}

func checkProduceRequest(request *kmsg.ProduceRequest) error {
	switch {
	case request.Version < minProduceVersion:
		return kerr.UnsupportedVersion
	case request.Acks < -1 || request.Acks > 1:
		return kerr.InvalidRequiredAcks
	case request.TransactionID != nil:
		return errTransaction
	default:
		return nil
	}
}

// queueAppend adds request with the batch in data. It submits the queue if that is full, or holds decompressed records.
func (s *Server) queueAppend(
	ctx context.Context, state *catalog.State, queue *appendQueue, request node.Append, limits *topicconfig.Limits, data []byte,
) error {
	if int64(len(data)) > limits.MaxBatchBytes {
		return fmt.Errorf("the batch of %d bytes exceeds %s=%d: %w",
			len(data), topicconfig.MaxMessageBytes, limits.MaxBatchBytes, kerr.MessageTooLarge)
	}
	options := batch.Options{
		MaxBytes: s.config.MaxAppendBytes, KeepsProducerTimes: usesCreateTime(state, state.Log(request.Log)),
		KeepsCompression: state.ClusterVersion() >= ids.ClusterVersion4 && !limits.StoresUncompressed, Codec: limits.Codec,
	}
	var workspace *batch.Workspace
	if options.NeedsWorkspace(data) {
		select {
		case workspace = <-s.workspaces:
			defer func() { s.workspaces <- workspace }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	parsed := &queue.batches[queue.count]
	if err := parsed.Parse(data, options, workspace); err != nil {
		return err
	}
	if err := checkTimestamps(state.ClusterVersion(), &parsed.Header().Identity, queue.call.startTime); err != nil {
		return err
	}
	if err := checkTimestampLimits(limits, parsed, queue.call.startTime); err != nil {
		return err
	}
	partition := &queue.call.partitions[request.RequestID]
	partition.sequence = uint32(parsed.Header().Producer.Sequence)
	partition.startsSequence = parsed.Header().Producer.CountsRecords && queue.call.gaps.mayStartSequence(state, request.Log, partition.sequence)
	parsed.Header().Producer.StartsSequence = partition.startsSequence
	partition.producerTimestamp = parsed.Header().Identity.MaxTimestamp
	partition.hasProducerTimes = parsed.KeepsProducerTimes()
	parsed.Header().Identity.HasBatchHash = parsed.Header().Producer.CountsRecords
	request.Batch = parsed
	queue.appends[queue.count] = request
	queue.count++
	if workspace != nil || queue.count == maxSubmittedAppends {
		queue.submit()
	}
	return nil
}

// fillResponse converts the results, and returns one of their errors.
func (p *produceCall) fillResponse(localNode *node.Node, state *catalog.State) (failure error) {
	var hinted map[ids.NodeID]bool
	for _, partition := range p.partitions {
		response := partition.response
		response.Default()
		if partition.result.Err == nil {
			response.BaseOffset = int64(partition.result.Offset)
			if partition.result.Timestamp != 0 && !partition.hasProducerTimes {
				response.LogAppendTime = batch.ConvertTimestamp(partition.result.Timestamp)
			}
			continue
		}
		failure = partition.result.Err
		response.BaseOffset = -1
		// With the default of -1, Java's producer retries UNKNOWN_PRODUCER_ID and never starts a new epoch.
		response.LogStartOffset = 0
		response.ErrorCode = convertError(failure)
		response.ErrorMessage = describeError(failure)
		leader, isKnown := findLeaderHint(localNode, state, partition.log, failure)
		if !isKnown {
			continue
		}
		response.CurrentLeader.LeaderID = int32(leader.Node)
		response.CurrentLeader.LeaderEpoch = computeLeaderEpoch(state.Log(partition.log), leader)
		if hinted == nil {
			hinted = map[ids.NodeID]bool{}
		}
		if !hinted[leader.Node] {
			hinted[leader.Node] = true
			broker := kmsg.ProduceResponseBroker(describeBroker(state.Node(leader.Node)))
			p.response.Brokers = append(p.response.Brokers, broker)
		}
	}
	return failure
}

// findLeaderHint returns the leader that err names, if a Kafka client can reach it.
func findLeaderHint(localNode *node.Node, state *catalog.State, log ids.LogID, err error) (node.Leadership, bool) {
	notLeader, isNotLeader := errors.AsType[*node.NotLeaderError](err)
	leader := localNode.FindLeadership(log)
	return leader, isNotLeader && notLeader.Leader == leader.Node && isBroker(state.Node(leader.Node))
}

func convertMilliseconds(milliseconds int32) time.Duration {
	return time.Duration(max(milliseconds, 0)) * time.Millisecond
}
