package bucket

// A lease object says that a node still uses the backup, and with which catalog. Only its name has information.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const leaseFormat = "%016x_%016x_%08x_%016x_%016x_%016x_%08x"

// Lease is a lease object.
type Lease struct {
	// Position is that of the catalog of Node, and RestoreWindow its setting.
	Position      catalog.Position
	Node          ids.NodeID
	RestoreWindow time.Duration
	// Process is random, and the same in all leases until Node restarts.
	Process uint64
	// PinnedLog, unless it is 0, has objects that Node has yet to copy to an archive.
	PinnedLog ids.LogID
	// Only ListLeases sets Object and StoreTime.
	Object    string
	StoreTime time.Time
}

// PutLease uploads lease under a new name.
func (b *Bucket) PutLease(ctx context.Context, lease Lease) error {
	name := fmt.Sprintf(leaseFormat, lease.Position.HistoryID, lease.Position.Version, uint32(lease.Node), int64(lease.RestoreWindow),
		lease.Process, uint64(lease.PinnedLog), rand.Uint32())
	return b.putObject(ctx, b.formatDirectory("leases")+name, []byte("\n"))
}

// ListLeases returns the lease objects of all nodes, also those of other copies of the cluster.
func (b *Bucket) ListLeases(ctx context.Context) (leases []Lease, err error) {
	err = objectstore.ListAll(ctx, b.store, b.formatDirectory("leases"), objectstore.MaxPageSize, func(info objectstore.Info) error {
		lease := Lease{Object: info.Name, StoreTime: info.ModifyTime}
		if _, err := fmt.Sscanf(path.Base(info.Name), leaseFormat, &lease.Position.HistoryID, &lease.Position.Version, &lease.Node,
			&lease.RestoreWindow, &lease.Process, &lease.PinnedLog, new(uint32)); err == nil {
			leases = append(leases, lease)
		}
		return nil
	})
	return leases, err
}
