package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	nodeCount = 3
	// appendTimeout counts from the time at which an append was due.
	appendTimeout = 2 * time.Second
	retryDelay    = 100 * time.Millisecond
)

// cluster is three running nodes of one system, with the logs created, and a client of them.
type cluster interface {
	// submitAppend does not retain value. Its outcome goes to clusterOptions.onAcknowledged, or nowhere if
	// the append fails. It may block, which the generator counts as latency.
	submitAppend(id appendID, logIndex int, value []byte, deadline time.Time)
	// readPage returns the values at consecutive offsets from offset, or none at the end of the log.
	readPage(ctx context.Context, logIndex int, offset uint64) ([][]byte, error)
	listProcessIDs() []int
	stop()
}

type clusterOptions struct {
	directory   string
	logCount    int
	recordBytes int
	// onAcknowledged is safe for concurrent use. The first offset of a log is 0.
	onAcknowledged func(id appendID, offset uint64)
}

type startFunc func(context.Context, clusterOptions) (cluster, error)

// forEachLog calls action for every log index, at most concurrency at a time.
func forEachLog(ctx context.Context, logCount, concurrency int, action func(ctx context.Context, logIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for logIndex := range logCount {
		group.Go(func() error { return action(ctx, logIndex) })
	}
	return group.Wait()
}

// retryUntilSuccess returns the last error of action if ctx ends first.
func retryUntilSuccess(ctx context.Context, action func() error) error {
	for {
		err := action()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryDelay):
		}
	}
}
