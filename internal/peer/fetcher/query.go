package fetcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// hedgeDelay is how long a query waits for a node before it asks a second one too.
	hedgeDelay = 250 * time.Millisecond
	// maxQueryAttempts bounds the sources that work on one query at a time.
	maxQueryAttempts = 2
	// minAnswerBytes is the least charge for an answer, whose first record may come from an append of that size.
	minAnswerBytes = 1 << 20
	// servedQueryTimeout ends the waits of a query whose receiver has probably given up.
	servedQueryTimeout = 30 * time.Second
)

// answerBudget bounds the memory of answers. Received and served ones have a budget each, because two nodes that ask each
// other would otherwise wait for each other.
type answerBudget struct {
	bytes      *semaphore.Weighted
	limitBytes int64
}

func newAnswerBudget(limitBytes int64) answerBudget {
	return answerBudget{bytes: semaphore.NewWeighted(limitBytes), limitBytes: limitBytes}
}

// reserve waits until the budget has room for the answer to q, and its encoding.
func (b answerBudget) reserve(ctx context.Context, q query.Query) (release func(), err error) {
	sizeBytes := min(2*int64(max(q.MaxBytes, minAnswerBytes)), b.limitBytes)
	if err := b.bytes.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	return func() { b.bytes.Release(sizeBytes) }, nil
}

type queryResult struct {
	attempt *attempt
	answer  query.Answer
	err     error
}

// RunQuery returns the first answer of another source that covers the beginning of q. Otherwise it returns ErrUnavailable or
// the error of ctx.
func (f *Fetcher) RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error) {
	release, err := f.receivedAnswers.reserve(ctx, q)
	if err != nil {
		return query.Answer{}, err
	}
	defer release()
	sources := f.iterateSources(log, f.findPlacement(log))
	// The other replicas have probably evicted those records too, and asking them would cost each page two round trips.
	sources.prefersOthers = f.config.Objects != nil && f.config.Objects.IsEvicted(log, q.GetStartOffset())
	attemptCtx, cancel := context.WithCancelCause(ctx)
	results := make(chan queryResult)
	runningCount := 0
	defer func() {
		cancel(errOvertaken)
		for range runningCount {
			<-results
		}
	}()
	for ctx.Err() == nil {
		var hedge <-chan time.Time
		if runningCount < maxQueryAttempts {
			if next := sources.claimNext(attemptCtx); next != nil {
				runningCount++
				go func() { results <- next.runQuery(log, q) }()
				hedge = time.After(hedgeDelay)
			} else if runningCount == 0 {
				break
			}
		}
		select {
		case <-hedge:
		case result := <-results:
			runningCount--
			if result.err == nil {
				return result.answer, nil
			}
			sources.recordFailure(result.attempt, result.err)
		}
	}
	return query.Answer{}, sources.explainFailure(ctx)
}

func (a *attempt) runQuery(log ids.LogID, q query.Query) queryResult {
	startTime := time.Now()
	answer, err := a.RunQuery(a.ctx, log, q)
	if err == nil {
		err = q.CheckProgress(answer)
	}
	// Of two sources, the one that was asked second has had too little time to count as slow.
	a.isSlow = err != nil && errors.Is(context.Cause(a.ctx), errOvertaken) && time.Since(startTime) >= hedgeDelay
	a.finish(err)
	return queryResult{attempt: a, answer: answer, err: err}
}

// RunQuery sends the end of the local stream and gets that of the source. Whichever is ahead checks the other's.
func (p *peerSource) RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error) {
	local := p.fetcher.config.Store
	end, err := local.GetAppliedEnd(log)
	if err != nil {
		return query.Answer{}, err
	}
	header := callHeader{Kind: transfer.RequestQuery, Class: iosched.ClientRead, Log: log}
	result, err := p.call(ctx, header, encodeQuery(q, end), nil)
	if err != nil {
		return query.Answer{}, err
	}
	p.fetcher.receivedBytes.Add(uint64(len(result)))
	answer, sourceEnd, err := decodeAnswer(result)
	if err == nil && local.ContradictsPosition(log, sourceEnd) {
		err = fmt.Errorf("%w: the source's stream ends at %+v", store.ErrDiverged, sourceEnd)
	}
	return answer, err
}

func (f *Fetcher) serveQuery(stream *transport.Stream, body []byte) error {
	release := func() {}
	defer func() { release() }()
	return f.serveCall(stream, body, func(response *transfer.Response, header callHeader, arguments []byte) ([]byte, error) {
		q, receiverEnd, err := decodeQuery(arguments)
		if err != nil {
			return nil, err
		}
		return runWithNotices(response, func(ctx context.Context) ([]byte, error) {
			releaseAnswer, err := f.servedAnswers.reserve(ctx, q)
			if err != nil {
				return nil, err
			}
			release = releaseAnswer
			return f.answerQuery(ctx, header.Log, q, receiverEnd)
		})
	})
}

func (f *Fetcher) answerQuery(ctx context.Context, log ids.LogID, q query.Query, receiverEnd store.Position) ([]byte, error) {
	answer, err := f.config.Store.RunQuery(ctx, log, q)
	if err != nil {
		return nil, err
	}
	end, err := f.config.Store.GetAppliedEnd(log)
	if err != nil {
		return nil, err
	} else if f.config.Store.ContradictsPosition(log, receiverEnd) {
		return nil, store.ErrDiverged
	}
	encoded := encodeAnswer(answer, end)
	f.sentBytes.Add(uint64(len(encoded)))
	return encoded, nil
}

// runWithNotices returns the result of run, and meanwhile shows the receiver that the source is alive.
func runWithNotices(response *transfer.Response, run func(context.Context) ([]byte, error)) (result []byte, err error) {
	ctx, cancel := context.WithTimeout(response.Context(), servedQueryTimeout)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = run(ctx)
	}()
	_ = response.Wait(done) // Its error ends ctx too.
	<-done
	return result, err
}
