package backup

// This file replaces the key objects that the store has lost or damaged, from the local key files.

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// auditKeys uploads the live keys below the mark of log again that no key object has. It only lists the objects, unless isWhole.
func (s *Service) auditKeys(ctx context.Context, local *node.Node, target *bucket.Bucket, log ids.LogID, isWhole bool) error {
	c, err := captureLog(local, log)
	if c == nil || c.keyFloor >= c.committed.KeyOffset {
		return err
	}
	expected := keyindex.Range{Start: c.keyFloor, End: c.committed.KeyOffset}
	present, err := findUploadedKeys(ctx, target, c, expected, isWhole)
	missingRanges := keyindex.SubtractRanges(expected, present)
	if err != nil || len(missingRanges) == 0 {
		return err
	} else if err := s.checkIdentity(ctx); err != nil {
		return err
	}
	files, err := local.FindKeyFiles(log)
	for _, missing := range missingRanges {
		s.logger.Warn("uploading idempotency keys again whose object is lost or damaged", "log", log, "offset", missing.Start)
		for err == nil && missing.Start < missing.End {
			err = files.ScanKeys(ctx, missing, bucket.KeyBatchCount, func(offsets keyindex.Range, keys keyindex.KeySequence) error {
				missing.Start = offsets.End
				return target.PutKeys(ctx, log, c.history, offsets, func(yield func(sequencer.Key, error) bool) {
					keys(func(key sequencer.Key, err error) bool {
						s.tiering.replacedBytes.Add(sequencer.EncodedKeyBytes)
						return yield(key, err)
					})
				}, int(s.budgetBytes/keyObjectDivisor), rand.Uint32())
			})
		}
	}
	return err
}

// findUploadedKeys returns ranges that the key objects of c have. If mustRead, they are the intact parts of expected.
func findUploadedKeys(ctx context.Context, target *bucket.Bucket, c *capture, expected keyindex.Range, mustRead bool) ([]keyindex.Range, error) {
	uploads, err := target.ListKeyUploads(ctx, c.log, c.history.Nonce)
	var present []keyindex.Range
	if err != nil || !mustRead {
		for _, upload := range uploads {
			present = append(present, upload.Offsets())
		}
		return present, err
	}
	present, err = target.ReadKeyUploads(ctx, uploads, expected, func(_ keyindex.Range, keys keyindex.KeySequence) error {
		for _, err := range keys {
			if err != nil {
				return err
			}
		}
		return nil
	})
	if objectsource.IsLoss(err) && !errors.Is(err, objectstore.ErrUnknown) {
		err = nil
	}
	return present, err
}
