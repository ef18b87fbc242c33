package backup

// This file completes the archives of replicas that had evicted records which a forced operation has removed from their log.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func (s *Service) fillArchives(ctx context.Context, target *bucket.Bucket) (firstErr error) {
	local := s.member.Node()
	if local == nil {
		return nil
	}
	for id, manifest := range local.Archives().ListManifests() {
		if manifest.Evicted == nil {
			continue
		}
		if err := s.fillArchive(ctx, local, target, id, &manifest); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("archive=%s: %w", archive.GetArchiveID(id), err))
		}
	}
	return firstErr
}

func (s *Service) fillArchive(ctx context.Context, local *node.Node, target *bucket.Bucket, id string, manifest *archive.Manifest) error {
	locations, err := s.listArchiveLocations(ctx, target, manifest)
	if err != nil {
		return err
	} else if len(locations) == 0 {
		return local.Archives().FillEvicted(id, manifest.Evicted.End, nil)
	}
	start, err := s.tiering.FindRetainedStart(ctx, locations)
	if err != nil {
		return err
	}
	if sizeBytes, freeBytes := manifest.Evicted.End.Byte-start.Byte, local.GetDiskFreeBytes(); sizeBytes > freeBytes/4 {
		return fmt.Errorf("its %d bytes exceed a quarter of the free %d; run 'weir restore --log %s --as NAME --to-time TIME' instead, and delete it",
			sizeBytes, freeBytes, manifest.LogName)
	}
	return local.Archives().FillEvicted(id, start, func(from store.Position) (store.Chunk, error) {
		return s.tiering.ReadChunkFrom(ctx, locations, from)
	})
}

// listArchiveLocations includes the origin of a restored log. After the log's deletion, only its deletion object names that.
// It returns none if a trim has removed the records.
func (s *Service) listArchiveLocations(ctx context.Context, target *bucket.Bucket, manifest *archive.Manifest) ([]objectsource.Location, error) {
	log := s.member.Catalog().Log(manifest.Log)
	if log == nil {
		deletions, err := target.ListDeletions(ctx, manifest.LogName)
		if index := slices.IndexFunc(deletions, func(deletion bucket.Deletion) bool { return deletion.Log == manifest.Log }); index >= 0 {
			log, err = target.ReadDeletion(ctx, deletions[index])
		}
		if err != nil {
			return nil, err
		}
	}
	histories, firstOffset := manifest.Evicted.Histories, manifest.SharedOffset
	if len(histories) == 0 {
		prefix, err := s.tiering.findPrefix(ctx, manifest.Log, log, manifest.Evicted.End)
		if err != nil || prefix.State.FirstOffset() >= manifest.Evicted.End.Offset {
			return nil, err
		}
		histories, firstOffset = []sequencer.UploadedHistory{prefix.History}, max(firstOffset, prefix.State.FirstOffset())
	}
	own := slices.DeleteFunc(slices.Clone(histories), func(history sequencer.UploadedHistory) bool { return isOrigin(log, history) })
	locations := createLocations(target, manifest.Log, own, firstOffset)
	if len(own) == len(histories) {
		return locations, nil
	}
	origins, err := listOriginLocations(ctx, restore.NewSources(s.openOriginBucket, []*catalog.Origin{log.Origin}), log, firstOffset)
	return append(locations, origins...), err
}
