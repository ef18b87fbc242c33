package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	catalogReadLimit    = 1000
	catalogReadMaxBytes = 4 << 20
)

func (c *Cluster) leadsCatalog() bool {
	s := c.session.Load()
	return s != nil && s.node.Leader(ids.CatalogLog) == s.identity.NodeID
}

// followCatalog keeps the cache current: from the catalog's log while this node leads it, and from
// other nodes otherwise.
func (s *session) followCatalog(ctx context.Context) error {
	for ctx.Err() == nil {
		pollCtx, cancel := context.WithTimeout(ctx, 2*catalogTimeout)
		var err error
		if s.leadsCatalog() {
			if err = s.readCatalogLog(pollCtx); err == nil {
				err = s.node.WaitForOffset(pollCtx, ids.CatalogLog, s.Catalog().Version)
			}
		} else {
			err = s.fetchCatalog(pollCtx, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED, longPollDuration+attemptTimeout)
		}
		cancel()
		if errors.Is(err, ErrUnavailable) {
			err = s.repeatJoin(ctx)
		}
		if err != nil {
			sleep(ctx, retryDelay)
		}
	}
	return nil
}

// readCatalogLog applies every committed delta to the cache. It fails unless this node leads the catalog.
func (s *session) readCatalogLog(ctx context.Context) error {
	for {
		version := s.Catalog().Version
		result, err := s.node.Read(ctx, node.ReadRequest{
			Log: ids.CatalogLog, From: &version, Limit: catalogReadLimit, MaxBytes: catalogReadMaxBytes, Linearizable: true,
		})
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
		if err := s.catalog.applyDeltas(version, deltas); err != nil {
			s.logger.Error("cannot apply catalog deltas", "version", version, "error", err)
			return err
		}
		if version+uint64(len(deltas)) >= result.EndOffset {
			return nil
		}
	}
}

// appendDelta commits an encoded delta at offset expectedVersion. It is idempotent: if the offset is taken,
// it reports whether it was taken by an earlier attempt with the same delta.
func (s *session) appendDelta(ctx context.Context, expectedVersion uint64, delta []byte) (committed bool, err error) {
	_, err = s.node.Append(ctx, node.Append{
		Log: ids.CatalogLog, Records: []*weirv1.Record{{Value: delta}}, ExpectedOffset: &expectedVersion,
	})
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
	return bytes.Equal(existing.Records[0].Value, delta), nil
}
