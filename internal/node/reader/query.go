package reader

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ResolveQuery answers q for the applied records of log. The local store answers for what it has intact, and other sources for
// the rest. The error for a range that no reachable source has wraps store.ErrNotLocal or store.ErrCorrupt.
func (reader *Reader) ResolveQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error) {
	end, err := reader.config.Store.GetAppliedEnd(log)
	if err != nil {
		return query.Answer{}, err
	}
	q.Until = min(q.Until, end.Offset)
	return query.Resolve(q, func(part query.Query) (query.Answer, error) {
		answer, localErr := reader.runLocalQuery(ctx, log, part)
		if !errors.Is(localErr, store.ErrNotLocal) && !errors.Is(localErr, store.ErrCorrupt) {
			return answer, localErr
		}
		reader.config.ReportDamage(log, localErr)
		// The read budget is free meanwhile, so a slow source delays no read of local records.
		answer, err := reader.config.RunRemoteQuery(ctx, log, part)
		if errors.Is(err, fetcher.ErrUnavailable) {
			err = fmt.Errorf("%w; %w", localErr, err)
		}
		return answer, err
	})
}

func (reader *Reader) runLocalQuery(ctx context.Context, log ids.LogID, q query.Query) (answer query.Answer, err error) {
	run := func() (err error) {
		answer, err = reader.config.Store.RunQuery(ctx, log, q)
		return err
	}
	switch q.Kind {
	case query.FindBoundary:
		err = run() // It waits in the disk scheduler's lowest class, and returns no records.
	case query.LookupKey:
		err = reader.readDisk(ctx, reader.lookupBytes, run)
	default:
		err = reader.readDisk(ctx, q.MaxBytes, run)
	}
	return answer, err
}
