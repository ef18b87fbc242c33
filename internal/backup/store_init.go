package backup

// This file lets a cluster go on after its store has lost the objects that identify it. Only an operator can tell that from a wrong URL or
// a missing mount.

import (
	"context"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// InitStore makes the node's store pass checkStore. If either the identity or the marker shows that it is the store of state, it puts the
// other. Otherwise it begins a new backup, unless checkReplacement fails. That has a new identity, so that no node uses the former store.
func (s *Service) InitStore(ctx context.Context, state *catalog.State, checkReplacement func() error) (isNew bool, err error) {
	store, err := s.stores.openStore(ctx, s.stores.URL, objectstore.Create)
	if err != nil {
		return false, err
	}
	defer store.Close()
	identity, err := objectstore.ReadIdentity(ctx, store)
	hasIdentity := err == nil
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return false, err
	}
	target := bucket.New(store, s.stores.getEnvelopeOptions(), state.ClusterID)
	err = target.CheckMarker(ctx)
	hasMarker := err == nil
	if errors.Is(err, objectstore.ErrNotFound) {
		err = checkKeyring(ctx, target)
	}
	switch {
	case err != nil:
		return false, fmt.Errorf("open the backup of cluster %s: %w", state.ClusterID, err)
	case hasIdentity && identity.String() == state.ObjectStore:
		if err := s.requireReuploads(ctx); err != nil {
			return false, err
		}
		return false, target.PutMarker(ctx)
	case !hasIdentity && hasMarker:
		if err := s.requireReuploads(ctx); err != nil {
			return false, err
		}
		return false, objectstore.RestoreIdentity(ctx, store, state.ObjectStore)
	}
	if name, err := target.FindForeignObject(ctx); err != nil {
		return false, err
	} else if name != "" {
		return false, fmt.Errorf("%w: %s has the object %s, which is not this cluster's; give the nodes the URL of an empty store",
			objectstore.ErrWrongStore, s.stores.URL, name)
	}
	if err := checkReplacement(); err != nil {
		return false, err
	}
	identity, err = objectstore.CreateIdentity(ctx, store)
	if err != nil {
		return false, err
	}
	return true, s.beginBackup(ctx, target, state.ObjectStore, identity.String())
}

// requireReuploads sets catalog.Log.NeedsReupload for a store that keeps its identity, as a new identity does.
func (s *Service) requireReuploads(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tailInterval)
	defer cancel()
	_, err := s.member.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		return catalog.Delta{ObjectStore: state.ObjectStore}, nil
	})
	return err
}

// checkKeyring takes the place of a lost marker: it fails if the node lacks the key of the newest catalog object.
func checkKeyring(ctx context.Context, target *bucket.Bucket) error {
	newest, err := target.FindNewestCatalog(ctx)
	if err == nil {
		_, err = target.ReadCatalog(ctx, newest)
	}
	if objectsource.IsLoss(err) {
		return nil
	}
	return err
}
