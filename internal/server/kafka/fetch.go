package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/kafka/epoch"
)

const (
	maxFetchBytes = 8 << 20
	maxFetchWait  = time.Minute
	// readTimeout limits the reads of one request.
	readTimeout = 5 * time.Second
)

// fetchCall is a Fetch request in progress.
type fetchCall struct {
	server *Server
	node   *node.Node
	state  *catalog.State
	// version is that of the request.
	version int16
	// borrowedBuffers and readAheads are those of the connection.
	borrowedBuffers *[]*[]byte
	readAheads      *readAheadTable
	// nextReads continues some of the partitions whose next records are in the store.
	nextReads []node.LogRead
	// reads continues each partition after the records in the element of responses with the same index.
	reads     []node.LogRead
	responses []*kmsg.FetchResponseTopicPartition
	// sizeBytes is that of all batches so far, and is charged to the gateway.
	sizeBytes int
	// maxBytes limits sizeBytes, except for the response's first record or compressed batch.
	maxBytes int
	// isFinal means that a partition has failed, or has more records than fit.
	isFinal bool
}

// fetchRecords returns committed records. It declines fetch sessions, so each request lists all its partitions.
func (s *Server) fetchRecords(ctx context.Context, sender *call, request *kmsg.FetchRequest) *kmsg.FetchResponse {
	response := kmsg.NewPtrFetchResponse()
	if request.SessionEpoch > 0 {
		response.ErrorCode = kerr.FetchSessionIDNotFound.Code
		return response
	}
	if !s.config.Gateway.Guard.WaitForRequest(ctx, sender.caller) {
		response.ErrorCode = kerr.RequestTimedOut.Code
		return response
	}
	fetch := &fetchCall{
		server: s, node: sender.node, state: s.config.Cluster.Catalog(), version: request.Version,
		borrowedBuffers: sender.borrowedBuffers, readAheads: sender.readAheads,
	}
	defer func() { s.config.Gateway.ChargeResponse(-fetch.sizeBytes) }()
	for _, topic := range request.Topics {
		response.Topics = append(response.Topics, fetch.addTopic(sender, &topic))
	}
	waitContext, cancel := context.WithTimeout(ctx, min(convertMilliseconds(request.MaxWaitMillis), maxFetchWait))
	defer cancel()
	fetch.dropUnconfirmedPartitions(ctx)
	if len(fetch.reads) > 0 {
		sender.leaderSearch.servedLog = fetch.reads[0].Log
	}
	fetch.maxBytes = min(max(int(request.MaxBytes), 1), maxFetchBytes)
	for {
		hasBudget := fetch.readPartitions(ctx, fetch.maxBytes-fetch.sizeBytes)
		if !hasBudget {
			<-waitContext.Done() // An immediate, empty response would be requested again at once.
		}
		if fetch.isFinal || fetch.sizeBytes >= min(int(request.MinBytes), fetch.maxBytes) || waitContext.Err() != nil {
			fetch.startReadAheads(ctx)
			return response
		}
		sender.node.WaitForAnyOffset(waitContext, fetch.reads)
	}
}

func (f *fetchCall) addTopic(sender *call, topic *kmsg.FetchRequestTopic) kmsg.FetchResponseTopic {
	// From version 13 on, the ID keeps an offset from being used in a later topic of the same name.
	name, topicErr := sender.resolveTopicName(f.state, &topic.Topic, topic.TopicID)
	responses := make([]kmsg.FetchResponseTopicPartition, len(topic.Partitions))
	for index, partition := range topic.Partitions {
		response := &responses[index]
		response.Default()
		response.Partition = partition.Partition
		response.HighWatermark = -1
		response.RecordBatches = []byte{} // librdkafka cannot parse null.
		log, err := sender.findReadableLog(f.state, name, partition.Partition, partition.CurrentLeaderEpoch)
		err = cmp.Or(topicErr, err)
		if err == nil {
			err = epoch.CheckPresence(log, partition.CurrentLeaderEpoch)
		}
		if errors.Is(err, kerr.PolicyViolation) {
			// The response has no field for the reason.
			f.server.warnings.Do(func() {
				f.server.config.Logger.Warn("refusing a Kafka fetch",
					"log", log.Name, "client", sender.clientHost, "client_id", sender.clientID, "error", err)
			})
		}
		if err != nil {
			response.ErrorCode = convertError(err)
			f.isFinal = true
			continue
		}
		// A negative offset becomes one beyond the end.
		read := node.LogRead{Log: log.ID, From: log.ResolveStartOffset(uint64(partition.FetchOffset))}
		if log.IsFormerOffset(read.From) {
			// After OFFSET_OUT_OF_RANGE, a consumer with the default auto.offset.reset would skip to the end.
			read.From = 0
		}
		read.MaxBytes = max(int(partition.PartitionMaxBytes), 1)
		f.reads = append(f.reads, read)
		f.responses = append(f.responses, response)
	}
	return kmsg.FetchResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: responses}
}

// dropUnconfirmedPartitions fails the partitions whose end on this node may be below an acknowledged record.
func (f *fetchCall) dropUnconfirmedPartitions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	keptCount := 0
	for index, err := range f.node.ConfirmLeaderships(ctx, f.reads) {
		if err != nil {
			f.failPartition(index, err)
			continue
		}
		f.reads[keptCount] = f.reads[index]
		f.responses[keptCount] = f.responses[index]
		keptCount++
	}
	f.reads = f.reads[:keptCount]
	f.responses = f.responses[:keptCount]
}

// failPartition names no leader, because the response has no field for its address before version 16.
func (f *fetchCall) failPartition(index int, err error) {
	f.isFinal = true
	response := f.responses[index]
	response.ErrorCode = convertReadError(err)
	response.RecordBatches = response.RecordBatches[:0]
}

// convertReadError is convertError for a partition of a consumer's request. Java's consumer fails on a retriable code
// that Kafka never returns there.
func convertReadError(err error) int16 {
	switch code := convertError(err); code {
	case kerr.NotEnoughReplicas.Code, kerr.RequestTimedOut.Code, kerr.LeaderNotAvailable.Code:
		return kerr.NotLeaderForPartition.Code
	default:
		return code
	}
}
