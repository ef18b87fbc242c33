package kafka

// This file reads a partition's next response from the disk while the last one travels to a consumer that is catching up.
// Committed records never change within a history, so only the records are kept. The next Fetch checks the rights, the
// leadership and the log's range as any other does.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// maxReadAheads bounds those of a connection. A request with more partitions keeps the disk busy by itself.
	maxReadAheads = 4
	// readAheadTimeout is how long a completed read waits for its Fetch.
	readAheadTimeout = time.Second
)

// readAhead is a read that a later Fetch is expected to request.
type readAhead struct {
	// log is compared by identity, so any change of its entry in the catalog invalidates the read.
	log       *catalog.Log
	selection node.LogRead
	version   int16
	// result yields the read if it has succeeded, and is then closed. The receiver owns the read's buffer.
	result chan *partitionRead
	// isDone is closed once result yields nothing more. cancel causes that.
	isDone <-chan struct{}
	cancel context.CancelFunc
}

// readAheadTable belongs to a connection's writer. The zero value is empty.
type readAheadTable struct {
	byLog map[ids.LogID]*readAhead
	// goroutines includes those of the reads that have left byLog. The connection waits for them.
	goroutines sync.WaitGroup
}

// startReadAheads starts f.nextReads, as far as the budget of responses has ample room. They end with ctx.
func (f *fetchCall) startReadAheads(ctx context.Context) {
	table, gateway := f.readAheads, f.server.config.Gateway
	maps.DeleteFunc(table.byLog, func(_ ids.LogID, ahead *readAhead) bool { return ahead.hasEnded() })
	for _, selection := range f.nextReads {
		if len(table.byLog) == maxReadAheads || table.byLog[selection.Log] != nil {
			continue
		}
		if grantedBytes := gateway.ReserveResponse(selection.MaxBytes); grantedBytes < selection.MaxBytes {
			gateway.ChargeResponse(-grantedBytes)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		ahead := &readAhead{
			log: f.state.Log(selection.Log), selection: selection, version: f.version,
			result: make(chan *partitionRead), isDone: ctx.Done(), cancel: cancel,
		}
		if table.byLog == nil {
			table.byLog = map[ids.LogID]*readAhead{}
		}
		table.byLog[selection.Log] = ahead
		next := &fetchCall{
			server: f.server, node: f.node, state: f.state, version: f.version,
			reads: []node.LogRead{selection}, responses: []*kmsg.FetchResponseTopicPartition{{}},
		}
		table.goroutines.Go(func() { ahead.run(ctx, next) })
	}
}

func (a *readAhead) hasEnded() bool {
	select {
	case <-a.isDone:
		return true
	default:
		return false
	}
}

// run releases the reservation of a.selection.MaxBytes. f has only that read.
func (a *readAhead) run(ctx context.Context, f *fetchCall) {
	defer f.server.config.Gateway.ChargeResponse(-a.selection.MaxBytes)
	defer close(a.result)
	defer a.cancel()
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	views, errs := f.node.CaptureViews(f.reads, 0)
	read := &partitionRead{call: f, view: &views[0], err: errs[0], grantedBytes: a.selection.MaxBytes}
	read.run(readCtx)
	// A first batch above the reservation is left to the Fetch, which charges for it.
	sizeBytes := read.getAddedBytes()
	if read.err == nil && sizeBytes > 0 && sizeBytes <= a.selection.MaxBytes && f.server.confirmHistory(f.node, a.log) == nil {
		expiry := time.NewTimer(readAheadTimeout)
		defer expiry.Stop()
		select {
		case a.result <- read:
			return
		case <-expiry.C:
		case <-ctx.Done():
		}
	}
	if read.buffer != nil {
		weirv1.BufferPool.Put(read.buffer)
	}
}

// takeReadAhead removes the read-ahead of the partition of read, and returns it if it can replace read.
func (f *fetchCall) takeReadAhead(read *partitionRead) *readAhead {
	selection := f.reads[read.index]
	ahead := f.readAheads.byLog[selection.Log]
	if ahead == nil {
		return nil
	}
	delete(f.readAheads.byLog, selection.Log)
	if ahead.log == f.state.Log(selection.Log) && ahead.version == f.version && ahead.selection.From == selection.From &&
		ahead.selection.MaxBytes <= read.grantedBytes && len(f.responses[read.index].RecordBatches) == 0 {
		return ahead
	}
	ahead.cancel()
	return nil
}

// adoptReadAhead waits for r.ahead, and reports whether r now has its records.
func (r *partitionRead) adoptReadAhead(ctx context.Context) bool {
	defer r.ahead.cancel()
	select {
	case completed := <-r.ahead.result:
		if completed != nil {
			r.encoder, r.buffer = completed.encoder, completed.buffer
		}
		return completed != nil
	case <-ctx.Done():
		return false
	}
}
