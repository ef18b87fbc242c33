package backup

// This file gives a replica the key files that only objects have.

import (
	"context"
	"errors"

	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ReadKeys implements keyfiles.Backup. What the key objects lack, it takes from the frames in objects, also those of the log's origin.
func (s *Service) ReadKeys(ctx context.Context, log ids.LogID, historyNonce uint64, offsets keyindex.Range, write keyindex.KeyWriter) (err error) {
	var written []keyindex.Range
	if target := s.bucket.Load(); target != nil {
		written, err = target.ReadKeys(ctx, log, historyNonce, offsets, write)
	}
	for _, missing := range keyindex.SubtractRanges(offsets, written) {
		err = errors.Join(err, s.readFrameKeys(ctx, log, missing, write))
	}
	return err
}

// readFrameKeys passes the part of offsets to write whose records the log retains in objects.
func (s *Service) readFrameKeys(ctx context.Context, log ids.LogID, offsets keyindex.Range, write keyindex.KeyWriter) error {
	locations, err := s.tiering.listLocations(ctx, log)
	if errors.Is(err, errNoObjectStore) {
		return nil
	} else if err != nil || len(locations) == 0 {
		return err
	}
	var endOffset uint64
	offsets.Start = max(offsets.Start, locations[0].FirstOffset)
	for index := range locations {
		locations[index].FirstOffset, endOffset = offsets.Start, max(endOffset, locations[index].EndOffset)
	}
	offsets.End = min(offsets.End, endOffset)
	if offsets.Start >= offsets.End {
		return nil
	}
	start, err := s.tiering.FindRetainedStart(ctx, locations)
	if err != nil {
		return err
	}
	return restore.ReadFrameKeys(offsets, start, func(from store.Position) (store.Chunk, error) {
		return s.tiering.ReadChunkFrom(ctx, locations, from)
	}, write)
}

func describeKeyFiles(state *restore.State) replica.KeyFileState {
	return replica.KeyFileState{
		Nonce: state.Sequencer.KeyFileNonce(), Floor: state.Sequencer.KeyFloor(), End: state.Sequencer.RecentKeyFloor(),
		Window: state.Sequencer.Settings().KeyWindow, Term: state.Term,
	}
}

// restoreKeyFiles must succeed before the empty replica of log installs state.
func (s *Service) restoreKeyFiles(ctx context.Context, local *node.Node, log ids.LogID, state *restore.State) error {
	files, err := local.FindKeyFiles(log)
	if err != nil {
		return err
	}
	if state.MayLoseKeys() {
		s.logger.Warn("restoring a log that refuses keyed appends, because some idempotency keys have no key object and no record", "log", log)
	}
	return files.Restore(ctx, describeKeyFiles(state), func(offsets keyindex.Range, write keyindex.KeyWriter) error {
		return state.ReadKeys(ctx, offsets, func(part keyindex.Range, keys keyindex.KeySequence) error {
			return write(part, func(yield func(sequencer.Key, error) bool) {
				keys(func(key sequencer.Key, err error) bool {
					s.restoredBytes.Add(sequencer.EncodedKeyBytes)
					return yield(key, err)
				})
			})
		})
	})
}
