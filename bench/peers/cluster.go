package main

import (
	"context"
	"slices"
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
	// readPage returns the next records from offset, or none at the end of the log. It skips the records that
	// retention has removed.
	readPage(ctx context.Context, logIndex int, offset uint64) (page, error)
	listProcessIDs() []int
	stop()
}

// peerCluster is a cluster whose client, unlike weir's, must be told how to batch and which node has failed.
type peerCluster interface {
	setLinger(linger time.Duration)
	avoidNode(nodeIndex int)
}

// observableCluster is a cluster that reports its state.
type observableCluster interface {
	// fetchBacklogBytes returns the most bytes that any node holds beyond its durably applied indexes.
	fetchBacklogBytes(ctx context.Context) (uint64, error)
	isHealthy(ctx context.Context) bool
}

type page struct {
	// firstOffset is the offset below which retention has removed the records, if the read began there.
	firstOffset uint64
	records     []storedRecord
}

// appendRecords adds the records of recordBytes each in values, the first at offset.
func (p *page) appendRecords(offset uint64, values []byte, recordBytes int) {
	for value := range slices.Chunk(values, recordBytes) {
		p.records = append(p.records, storedRecord{offset, value})
		offset++
	}
}

type storedRecord struct {
	offset uint64
	value  []byte
}

type clusterOptions struct {
	directory   string
	logCount    int
	recordBytes int
	// retentionBytes is the sum over the logs. Only weir uses it.
	retentionBytes uint64
	// onAcknowledged is safe for concurrent use. The first offset of a log is 0.
	onAcknowledged func(id appendID, offset uint64)
}

// forEachIndex calls action for every index below count, at most concurrency at a time.
func forEachIndex(
	ctx context.Context, count, concurrency int, action func(ctx context.Context, index int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return action(ctx, index) })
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

// waitUntil reports whether condition became true before deadline.
func waitUntil(deadline time.Time, interval time.Duration, condition func() bool) bool {
	for !condition() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(interval)
	}
	return true
}
