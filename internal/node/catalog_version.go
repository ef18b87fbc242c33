package node

import (
	"encoding/binary"

	"github.com/saltmarsh/weir/internal/storage/wal"
)

// catalogVersionKey names the WAL value of RecordCatalogVersion, which is one uvarint.
const catalogVersionKey = "catalog-version"

// RecordCatalogVersion notes that the node's replicas are about to reflect the catalog of the given version. The note
// is durable before any later change of a replica is.
func (n *Node) RecordCatalogVersion(version uint64) {
	batch := wal.NewBatch()
	batch.SetValue(catalogVersionKey, binary.AppendUvarint(nil, version))
	n.wal.Submit(batch, nil)
}

// RecoveredCatalogVersion returns the last version that was recorded before Open, or 0.
func (n *Node) RecoveredCatalogVersion() uint64 { return n.recoveredCatalogVersion }

func decodeCatalogVersion(recovered *wal.Recovered) uint64 {
	version, _ := binary.Uvarint(recovered.Values[catalogVersionKey])
	return version
}
