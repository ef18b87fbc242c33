package node

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/query"
)

// trimQueueLength bounds the searches that wait for the store, and maxObjectSearches those that may wait for the object store.
// A leader repeats a dropped one.
const (
	trimQueueLength   = 1024
	maxObjectSearches = 32
)

type trimSearch struct {
	log    ids.LogID
	search sequencer.TrimSearch
}

// queueTrimSearch does not block.
func (n *Node) queueTrimSearch(log ids.LogID, search sequencer.TrimSearch) {
	select {
	case n.trimSearches <- trimSearch{log: log, search: search}:
	default:
	}
}

// serveTrimSearches keeps a slow object store from delaying the logs whose records are local.
func (n *Node) serveTrimSearches() {
	var objectSearches errgroup.Group
	objectSearches.SetLimit(maxObjectSearches)
	defer func() { _ = objectSearches.Wait() }() // They return no error.
	for {
		select {
		case request := <-n.trimSearches:
			if history, err := n.engine.GetLocalHistory(request.log); err != nil || !history.HasEvictedRecords() {
				n.runTrimSearch(request)
				continue
			}
			objectSearches.TryGo(func() error {
				n.runTrimSearch(request)
				return nil
			})
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) runTrimSearch(request trimSearch) {
	result, err := n.searchTrim(n.ctx, request.log, request.search)
	if hosted := n.FindReplica(request.log); hosted != nil && err == nil {
		hosted.Post(func(r *replica.Replica) { r.OnTrimSearched(result) })
	}
}

func (n *Node) searchTrim(ctx context.Context, log ids.LogID, search sequencer.TrimSearch) (sequencer.TrimSearchResult, error) {
	answer, err := n.ResolveQuery(ctx, log, query.Query{Kind: query.FindBoundary, Until: math.MaxUint64, Trim: search})
	return sequencer.TrimSearchResult{Search: search, Last: answer.Last, Next: answer.Next}, err
}

// FindExpiredOffset returns the end of the records that are older than maxAge in log time, in a log that this node leads.
func (n *Node) FindExpiredOffset(ctx context.Context, log ids.LogID, maxAge time.Duration) (offset uint64, err error) {
	var search sequencer.TrimSearch
	err = n.InspectReplica(ctx, log, true, func(r *replica.Replica) { offset, search = r.FindExpiredOffset(maxAge) })
	if err != nil {
		return 0, err
	}
	result, err := n.searchTrim(ctx, log, search)
	return max(offset, result.Last.Offset), err
}
