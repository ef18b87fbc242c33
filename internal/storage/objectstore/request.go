package objectstore

// This file runs the requests of a backend: it repeats them, and ends those that make no progress.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxBackoff = 5 * time.Second
	// progressSampleCount is how often the progress is read within a timeout.
	progressSampleCount = 20
	// cancellationTimeout is how long a cancelled request may take to clean up, before it is left to its goroutine.
	cancellationTimeout = 100 * time.Millisecond
)

var errStalled = fmt.Errorf("%w: no progress", context.DeadlineExceeded)

// progress is what one attempt has achieved.
type progress struct {
	stepCount  atomic.Int64
	connection atomic.Pointer[countingConnection]
}

type progressKey struct{}

// getProgress requires the context of an attempt.
func getProgress(ctx context.Context) *progress { return ctx.Value(progressKey{}).(*progress) }

// readCount returns a number that changes with any progress.
func (p *progress) readCount() int64 {
	count := p.stepCount.Load()
	if connection := p.connection.Load(); connection != nil {
		count += connection.countBytes()
	}
	return count
}

// waitWhileProgressing returns nil once done is closed, and errStalled if the result of readCount stays the same for timeout.
// It counts samples and not time, so that a pause of the process is no stall.
func waitWhileProgressing(ctx context.Context, done <-chan struct{}, timeout time.Duration, readCount func() int64) error {
	ticker := time.NewTicker(max(timeout/progressSampleCount, 1))
	defer ticker.Stop()
	lastCount := readCount()
	for idleCount := 0; idleCount < progressSampleCount; idleCount++ {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if count := readCount(); count != lastCount {
			lastCount, idleCount = count, -1
		}
	}
	return fmt.Errorf("%w for %v", errStalled, timeout.Round(time.Millisecond))
}

// runRequest calls request until it returns anything but a transientError, and counts each attempt in counter, a field of c.counts.
// putBytes is the size of the object that request creates.
func runRequest[T any](ctx context.Context, c *client, counter *int64, putBytes int64, request func(context.Context) (T, error)) (result T, err error) {
	backoff := c.options.InitialBackoff
	if err := ctx.Err(); err != nil {
		return result, err
	}
	for attemptCount := 1; ; attemptCount++ {
		c.addCount(counter, 1)
		result, err = runAttempt(ctx, c, putBytes, request)
		if isDefinite(err) {
			c.recordAnswer()
			return result, err
		}
		c.addCount(&c.counts.FailedRequests, 1)
		if errors.Is(err, errStalled) && c.backend.recoverFromStall() {
			err = transientError{err}
		}
		if !errors.As(err, new(transientError)) || (attemptCount >= c.options.MaxAttempts && !c.isWaitingForRate(err)) {
			return result, fmt.Errorf("attempt %d: %w", attemptCount, err)
		}
		select {
		case <-time.After(backoff - rand.N(backoff)/2):
			backoff = min(2*backoff, maxBackoff)
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return result, fmt.Errorf("%w after attempt %d: %w", ctx.Err(), attemptCount, err)
		}
	}
}

func (c *client) recordAnswer() {
	c.limit.progressCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answerTime = time.Now()
}

// isWaitingForRate reports whether err only means that other requests have used the store's rate. One failure would discard all reads
// of a restore. The jobs that write repeat by themselves, and must report a part of the store that keeps refusing them.
func (c *client) isWaitingForRate(err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.options.Access == ReadOnly && errors.Is(err, errThrottled) && time.Since(c.answerTime) < c.options.AttemptTimeout
}

// runAttempt calls request on another goroutine, because nothing interrupts a system call on a hung mount. That goroutine keeps its
// slot of c.limit until it ends.
func runAttempt[T any](ctx context.Context, c *client, putBytes int64, request func(context.Context) (T, error)) (zero T, err error) {
	if err := c.limit.acquireSlot(ctx, c.options.AttemptTimeout); err != nil {
		return zero, err
	}
	var achieved progress
	attemptContext, cancel := context.WithCancel(context.WithValue(ctx, progressKey{}, &achieved))
	defer cancel()
	var result T
	var requestErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer c.limit.releaseSlot()
		result, requestErr = request(attemptContext)
	}()
	var lastCount int64
	err = waitWhileProgressing(ctx, done, c.options.AttemptTimeout+c.backend.computeCommitTime(putBytes), func() int64 {
		if count := achieved.readCount(); count != lastCount {
			lastCount = count
			c.limit.progressCount.Add(1)
		}
		return lastCount
	})
	if err == nil {
		return result, requestErr
	}
	cancel()
	select {
	case <-done:
		if isDefinite(requestErr) {
			return result, requestErr
		}
	case <-time.After(cancellationTimeout):
	}
	return zero, err
}

// revocableReader keeps an abandoned request from reading content that the caller of Put has reused.
type revocableReader struct {
	mutex  sync.RWMutex
	source io.ReaderAt
}

func (r *revocableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.source == nil {
		return 0, context.Canceled
	}
	return r.source.ReadAt(buffer, offset)
}

func (r *revocableReader) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.source = nil
}
