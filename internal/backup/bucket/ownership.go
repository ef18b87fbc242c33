package bucket

import (
	"context"
	"strings"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// FindForeignObject returns the name of an object of another cluster, or "" if the store has none.
func (b *Bucket) FindForeignObject(ctx context.Context) (name string, err error) {
	err = objectstore.ListAll(ctx, b.store, "", objectstore.MaxPageSize, func(info objectstore.Info) error {
		if info.Name == objectstore.IdentityName || info.Name == b.formatMarkerName() ||
			strings.HasPrefix(info.Name, objectstore.ProbeDirectory) || strings.HasPrefix(info.Name, "backups/"+b.clusterID+"/") {
			return nil
		}
		name = info.Name
		return errVisitEnded
	})
	if name != "" {
		return name, nil
	}
	return "", err
}
