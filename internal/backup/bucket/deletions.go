package bucket

// A deletion object has the catalog's entry of a log whose deletion was about to begin.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

const deletionFormat = "%016x_%016x_%016x_%08x"

// Deletion is a deletion object. Only the catalog shows whether its log was then deleted.
type Deletion struct {
	Object    string
	Log       ids.LogID
	StoreTime time.Time
}

func (b *Bucket) formatDeletionDirectory(logName string) string {
	return fmt.Sprintf("%s%016x/", b.formatDirectory("deletions"), xxh3.HashString(b.clusterID+logName))
}

// PutDeletion uploads log, which is an entry of the catalog at position.
func (b *Bucket) PutDeletion(ctx context.Context, position catalog.Position, log *catalog.Log) error {
	name := b.formatDeletionDirectory(log.Name) + fmt.Sprintf(deletionFormat, ^position.HistoryID, ^position.Version, uint64(log.ID), rand.Uint32())
	return b.putObject(ctx, name, (&catalog.Delta{PutLogs: []catalog.Log{*log}}).Encode())
}

// ListDeletions returns the deletion objects with the hash of logName, newest first, or all if logName is empty.
func (b *Bucket) ListDeletions(ctx context.Context, logName string) (deletions []Deletion, err error) {
	directory := b.formatDirectory("deletions")
	if logName != "" {
		directory = b.formatDeletionDirectory(logName)
	}
	err = objectstore.ListAll(ctx, b.store, directory, objectstore.MaxPageSize, func(info objectstore.Info) error {
		deletion := Deletion{Object: info.Name, StoreTime: info.ModifyTime}
		if _, err := fmt.Sscanf(path.Base(info.Name), deletionFormat, new(uint64), new(uint64), &deletion.Log, new(uint32)); err == nil {
			deletions = append(deletions, deletion)
		}
		return nil
	})
	return deletions, err
}

// ReadDeletion reads a result of ListDeletions.
func (b *Bucket) ReadDeletion(ctx context.Context, deletion Deletion) (*catalog.Log, error) {
	content, err := b.readObject(ctx, deletion.Object)
	if err != nil {
		return nil, err
	}
	delta, err := catalog.DecodeDelta(content)
	if err != nil {
		return nil, err
	}
	if len(delta.PutLogs) != 1 || delta.PutLogs[0].ID != deletion.Log {
		return nil, fmt.Errorf("%w: the content of %s contradicts its name", envelope.ErrFormat, deletion.Object)
	}
	return &delta.PutLogs[0], nil
}
