package node

import (
	"context"
	"encoding/binary"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// catalogPositionKey names the WAL value of RecordCatalogPosition, and the version of its format.
const catalogPositionKey = "catalog-position-v1"

// CatalogPosition is a catalog.Position.
type CatalogPosition struct {
	HistoryID, Version uint64
}

// RecordCatalogPosition notes that the node's replicas are about to reflect the catalog at position. The note is
// durable before any later change of a replica is.
func (n *Node) RecordCatalogPosition(position CatalogPosition) {
	value, _ := binary.Append(nil, binary.LittleEndian, position) // It fails only for types without a fixed size.
	batch := wal.NewBatch()
	batch.SetValue(catalogPositionKey, value)
	n.wal.Submit(batch, nil)
}

// RecoveredCatalogPosition returns the last position that was recorded before Open, or zero.
func (n *Node) RecoveredCatalogPosition() CatalogPosition { return n.recoveredCatalogPosition }

func decodeCatalogPosition(recovered *wal.Recovered) (position CatalogPosition) {
	// It fails only if there is no value.
	_, _ = binary.Decode(recovered.Values[catalogPositionKey], binary.LittleEndian, &position)
	return position
}

// FetchCatalog returns the encoded catalog of the peer source if it is after base, and otherwise no bytes.
func (n *Node) FetchCatalog(ctx context.Context, source ids.NodeID, base CatalogPosition) ([]byte, error) {
	return n.snapshots.FetchCatalog(ctx, source, base.HistoryID, base.Version)
}
