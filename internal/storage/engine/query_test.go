package engine

import (
	"context"
	"math"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// resolveQuery answers q from the applied records of n alone.
func (n *testNode) resolveQuery(log ids.LogID, q query.Query) ([]record.Stored, error) {
	end, err := n.GetAppliedEnd(log)
	if err != nil {
		return nil, err
	}
	q.Until = min(q.Until, end.Offset)
	answer, err := query.Resolve(q, func(part query.Query) (query.Answer, error) { return n.RunQuery(n.t.Context(), log, part) })
	return answer.Records, err
}

func (n *testNode) LookupKey(log ids.LogID, key []byte, limit uint64, maxRecords, maxBytes int) ([]record.Stored, error) {
	return n.resolveQuery(log, query.Query{Kind: query.LookupKey, Key: key, Until: limit, MaxRecords: maxRecords, MaxBytes: maxBytes})
}

func (n *testNode) FindEventTime(log ids.LogID, eventTime int64, from uint64) (*record.Stored, error) {
	records, err := n.resolveQuery(log, query.Query{Kind: query.SeekEventTime, Time: eventTime, From: from, Until: math.MaxUint64})
	if len(records) == 0 {
		return nil, err
	}
	return &records[0], err
}

func (n *testNode) FindBoundary(ctx context.Context, log ids.LogID, isPast func(store.Boundary) bool) (last, next store.Boundary, err error) {
	v := n.findView(log)
	return v.store.FindBoundary(ctx, iosched.Maintenance, v.extent.End, isPast)
}
