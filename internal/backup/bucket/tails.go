package bucket

// This file lets a node check the tail objects that it has uploaded.

import (
	"context"
	"io"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

// ListNodeTails returns the set of the names of the tail objects of node.
func (b *Bucket) ListNodeTails(ctx context.Context, node ids.NodeID) (map[string]bool, error) {
	isListed := map[string]bool{}
	err := objectstore.ListAll(ctx, b.store, b.formatTailDirectory(node), objectstore.MaxPageSize, func(info objectstore.Info) error {
		isListed[info.Name] = true
		return nil
	})
	return isListed, err
}

// VerifyTail reads the whole object called name from the store, and checks each of its blocks.
func (b *Bucket) VerifyTail(ctx context.Context, name string) error {
	return repeatAfterDamage(func() error {
		object, err := envelope.Open(ctx, b.store, name, b.options)
		if err != nil {
			return err
		}
		reader, err := object.NewReader(ctx, 0, object.Size())
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = io.Copy(io.Discard, reader)
		return err
	})
}
