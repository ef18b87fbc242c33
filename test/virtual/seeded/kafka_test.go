package seeded

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/saltmarsh/weir/test/fault/history"
)

// newKafkaPublisher returns a call that produces a burst of pipelined records with franz-go's idempotent producer. The
// producer retries each until ctx ends.
func (s *scenario) newKafkaPublisher(ctx context.Context, host string, calls *sync.WaitGroup) func(*rand.Rand) {
	producer := s.NewKafkaClient(host, kgo.ProducerLinger(0), kgo.MetadataMinAge(100*time.Millisecond),
		kgo.ProduceRequestTimeout(requestTimeout), kgo.RequestTimeoutOverhead(requestTimeout),
		kgo.RetryBackoffFn(func(int) time.Duration { return 50 * time.Millisecond }))
	context.AfterFunc(ctx, producer.Close)
	writer := s.history.AddWriter(valueBytes, true)
	hasProducerID := false
	return func(random *rand.Rand) {
		// franz-go holds a sync.Mutex while it requests its ID. Virtual time would stop if a second sender waited for it.
		if !hasProducerID {
			if _, _, err := producer.ProducerID(ctx); err != nil {
				return
			}
			hasProducerID = true
		}
		log := drawElement(random, s.logs...)
		for range 1 + random.IntN(maxBurstLength) {
			record := &kgo.Record{Topic: log.name, Value: make([]byte, valueBytes)}
			operation := writer.AddAppend(log.index, s.getTime(), s.getTime(), record.Value)
			calls.Add(1)
			producer.TryProduce(context.Background(), record, func(_ *kgo.Record, err error) {
				defer calls.Done()
				operation.EndTime = s.getTime()
				operation.Offset = uint64(record.Offset)
				operation.Outcome = history.Acknowledged
				if err != nil {
					operation.Outcome = history.TimedOut
				}
			})
		}
	}
}
