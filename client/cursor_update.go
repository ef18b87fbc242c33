package client

// This file makes one call to SetCursor or DeleteCursor take effect at most once. The fencing token orders it among
// other calls. Its producer makes the log recognise a retry, which would otherwise overwrite what another client has
// stored since the first attempt.

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// cursorProducer numbers one cursor update at a time. Each is a new epoch with one sequence number.
type cursorProducer struct {
	id         uint64
	epoch      uint32
	beginIndex uint64
	// registeredUntil is the time after which the log may soon forget the producer.
	registeredUntil time.Duration
}

// cursorProducers holds the idle producers of one log name.
type cursorProducers struct {
	mutex sync.Mutex
	idle  []cursorProducer
}

func (p *cursorProducers) acquire() (producer cursorProducer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		producer = p.idle[last]
		p.idle = p.idle[:last]
	}
	if producer.id == 0 || producer.epoch == math.MaxUint32 {
		producer = cursorProducer{id: rand.Uint64() | 1}
	}
	producer.epoch++
	return producer
}

func (p *cursorProducers) release(producer cursorProducer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, producer)
}

// updateCursor calls send until the update is decided. cachedToken is the first fencing token to try, or 0.
func updateCursor[Response any](ctx context.Context, c *Client, log string, cachedToken uint64,
	send func(context.Context, target, *uint64, *weirv1.Producer) (Response, error),
) (Response, error) {
	producers := &c.getProducer(log).route.cursorProducers
	producer := producers.acquire()
	if c.registrations.NeedsRegistration(c.getTime(), producer.registeredUntil) {
		cachedToken = 0 // The refusal of this token supplies a begin index.
	}
	// mayHaveEffect means that an attempt with a token that may be current has had no refusal.
	mayHaveEffect := false
	response, err := callUnary(ctx, c, log, func(ctx context.Context, selected target) (Response, error) {
		return weirv1.SendCursorUpdate(cachedToken, func(token *uint64) (Response, error) {
			response, err := send(ctx, selected, token, &weirv1.Producer{
				Id: producer.id, Epoch: producer.epoch, Sequence: weirv1.FirstSequence, BeginIndex: producer.beginIndex,
			})
			switch failure := weirv1.ExtractError(err); failure.GetCode() {
			case weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED, weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED:
				if failure.Code == weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED {
					c.registrations.RecordEviction(c.getTime())
				}
				// Otherwise the log must refuse the producer for as long as it may have forgotten that attempt.
				if !mayHaveEffect {
					producer.beginIndex = failure.CommitIndex
				}
			case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				weirv1.ErrorCode_ERROR_CODE_BUSY:
			default:
				mayHaveEffect = mayHaveEffect || *token != 0
			}
			return response, err
		})
	})
	if err == nil {
		producer.registeredUntil = c.getTime() + weirv1.ProducerRegistrationInterval
	}
	producers.release(producer)
	return response, err
}
