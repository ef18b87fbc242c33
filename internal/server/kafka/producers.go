package kafka

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// producerIDSource creates IDs from the time and the node's ID, which needs no coordination.
type producerIDSource struct {
	mutex sync.Mutex
	// lastMicroseconds is the time in the latest ID. It increases with each.
	lastMicroseconds int64
}

func (s *producerIDSource) createID(localNode ids.NodeID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastMicroseconds = max(s.lastMicroseconds+1, time.Now().UnixMicro())
	return int64(sequencer.CreateRecordProducerID(s.lastMicroseconds, localNode))
}

// initProducerID answers an idempotent producer that asks for a new epoch with a new ID, as Kafka does.
func (s *Server) initProducerID(
	_ context.Context, sender *call, request *kmsg.InitProducerIDRequest,
) *kmsg.InitProducerIDResponse {
	if request.TransactionalID != nil {
		s.logRefusal(refusedTransaction, sender, errTransaction)
		return &kmsg.InitProducerIDResponse{ErrorCode: convertError(errTransaction), ProducerID: -1, ProducerEpoch: -1}
	}
	return &kmsg.InitProducerIDResponse{ProducerID: s.producerIDs.createID(s.config.Cluster.NodeID())}
}

// checkTimestamps refuses a timestamp in the far future below ids.ClusterVersion4. After the eviction of its producer, a
// log of that version could not tell the other producers' new records from retries until that time.
func checkTimestamps(version ids.ClusterVersion, identity *sequencer.BatchIdentity, now time.Time) error {
	if version < ids.ClusterVersion4 && identity.MaxTimestamp > uint64(now.Add(sequencer.MaxTimestampLead).UnixMilli()) {
		return fmt.Errorf("a record's timestamp=%d is more than %s after the node's time=%d: %w",
			identity.MaxTimestamp, sequencer.MaxTimestampLead, now.UnixMilli(), kerr.InvalidTimestamp)
	}
	return nil
}
