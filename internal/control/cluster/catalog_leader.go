package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	catalogReadLimit    = 1000
	catalogReadMaxBytes = 4 << 20
	// trimInterval is also the least age of a trimmed delta, so that its author can no longer be retrying it.
	trimInterval = 2 * catalogsync.CatalogTimeout
	// minTrimDeltas keeps the trim entries few.
	minTrimDeltas = 64
)

func (c *Cluster) leadsCatalog() bool {
	s := c.session.Load()
	return s != nil && s.node.Leader(ids.CatalogLog) == s.identity.NodeID
}

// readCatalogLog applies every committed delta to the cache. It fails unless this node leads the catalog.
func (s *session) readCatalogLog(ctx context.Context) error {
	for {
		state := s.Catalog()
		if err := s.checkCatalogReplica(state); err != nil {
			return err
		}
		version := state.Version
		result, err := s.node.Read(ctx, node.ReadRequest{
			Log: ids.CatalogLog, From: &version, Limit: catalogReadLimit, MaxBytes: catalogReadMaxBytes, Linearizable: true,
		})
		if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE {
			// Only a data directory that was restored from a backup has a copy from before a trim.
			s.adoptNewestCopy(ctx, s.Catalog().NodeIDs())
		}
		if err != nil {
			return err
		}
		if result.EndOffset < version {
			if err := s.padCatalogLog(ctx, result.EndOffset, version); err != nil {
				return err
			}
			continue
		}
		deltas := make([][]byte, len(result.Records))
		for i := range result.Records {
			deltas[i] = result.Records[i].Value
		}
		if err := s.catalog.ApplyDeltas(state.Position(), deltas); err != nil {
			s.logger.Error("cannot apply catalog deltas", "version", version, "error", err)
			return err
		}
		if version+uint64(len(deltas)) < result.EndOffset {
			continue
		}
		hasGrown, err := s.beginLeadership(ctx, s.Catalog())
		if err != nil || !hasGrown {
			return err
		}
	}
}

// appendDeltas commits encoded deltas on base, all or none. For a single one it is idempotent: if the offset is taken,
// it reports whether it was taken by an earlier attempt with the same delta.
func (s *session) appendDeltas(ctx context.Context, base catalog.Position, deltas ...[]byte) (committed bool, err error) {
	state := s.Catalog()
	expectedVersion := base.Version
	if err := s.checkCatalogReplica(state); err != nil || state.HistoryID() != base.HistoryID {
		return false, err
	}
	records := make([]*weirv1.Record, len(deltas))
	for index, delta := range deltas {
		records[index] = &weirv1.Record{Value: delta}
	}
	_, err = s.node.Append(ctx, node.Append{Log: ids.CatalogLog, Records: records, ExpectedOffset: &expectedVersion})
	if err == nil {
		return true, nil
	}
	if failure, ok := errors.AsType[*weirv1.Error](err); !ok || failure.Code != weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
		return false, err
	}
	existing, err := s.node.Read(ctx, node.ReadRequest{
		Log: ids.CatalogLog, From: &expectedVersion, Limit: 1, MaxBytes: catalogReadMaxBytes, Linearizable: true,
	})
	if err != nil {
		return false, err
	}
	if len(existing.Records) == 0 {
		return false, fmt.Errorf("catalog has no delta at offset %d", expectedVersion)
	}
	return len(deltas) == 1 && bytes.Equal(existing.Records[0].Value, deltas[0]), nil
}

// trimCatalogLog removes, while this node leads the catalog, the deltas that the durable copy on each of the
// catalog's replicas includes. No later leader needs them: a new replica starts only from a newer copy.
func (s *session) trimCatalogLog(ctx context.Context) error {
	var trimmedVersion uint64
	for version := s.Catalog().Version; timer.Wait(ctx, trimInterval); version = s.Catalog().Version {
		if !s.leadsCatalog() || version < trimmedVersion+minTrimDeltas {
			continue
		}
		state, err := s.confirmLeadership(ctx)
		if err != nil || state.Log(ids.CatalogLog).Moving || state.Version < version {
			continue
		}
		nodes := state.Log(ids.CatalogLog).VoterNodes()
		if len(s.WaitForNodes(ctx, nodes, state.Position(), 0, catalogsync.AttemptTimeout)) == len(nodes) &&
			s.node.Trim(ctx, ids.CatalogLog, version) == nil {
			trimmedVersion = version
		}
	}
	return nil
}
