package engine

// This file decides when the segments of frame version 1 are rewritten so that each frame proves where it belongs.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// conversionReserveBytes is the free space that the copy of a segment must leave. The node refuses appends below
// health.ReservedDiskBytes, and the rest is for the appends during the copy.
const conversionReserveBytes = 2 * health.ReservedDiskBytes

// CountUnconvertedBytes returns the size of the applied segments of log id that ConvertSegments has yet to rewrite. It
// does not block.
func (e *Engine) CountUnconvertedBytes(id ids.LogID) (sizeBytes uint64) {
	if v := e.findView(id); v != nil {
		for _, extent := range v.listUnconverted() {
			sizeBytes += extent.End.Byte - extent.Start.Byte
		}
	}
	return sizeBytes
}

func (v *view) listUnconverted() []store.Extent {
	return slices.DeleteFunc(v.store.ListUnconverted(v.extent.End), func(extent store.Extent) bool {
		return extent.Start.Byte < v.extent.Start.Byte
	})
}

// ConvertSegments rewrites the unconverted segments of log id, one at a time and in the maintenance class, and passes
// the size of each to onConverted. It converts nothing before a durable checkpoint covers the log's upgrade entry: until
// then the node may return to a program that takes a converted segment for damage. It skips a segment that has damage
// or whose copy would leave less than conversionReserveBytes, and then returns an error that wraps store.ErrCorrupt or
// vfs.ErrNoSpace.
func (e *Engine) ConvertSegments(ctx context.Context, id ids.LogID, onConverted func(sizeBytes uint64)) error {
	v := e.findView(id)
	if v == nil || !v.isUpgraded {
		return nil
	}
	unconverted := v.listUnconverted()
	if len(unconverted) == 0 {
		return nil
	}
	durable, err := e.loadDurableState(id)
	if err != nil || !durable.Sequencer.IsUpgraded() {
		return err
	}
	var damageErr, spaceErr error
	for _, extent := range unconverted {
		// A repair removes the damage from that list.
		if len(v.store.ListDamage(extent, 0)) > 0 {
			continue
		}
		sizeBytes := extent.End.Byte - extent.Start.Byte
		if err := e.checkConversionSpace(sizeBytes); err != nil {
			spaceErr = err
			continue
		}
		err := v.store.ConvertSegment(ctx, iosched.Maintenance, extent.Start)
		switch {
		case err == nil:
			onConverted(sizeBytes)
		case errors.Is(err, store.ErrTrimmed):
		case errors.Is(err, store.ErrCorrupt):
			damageErr = err
		default:
			return translateError(fmt.Errorf("convert the segment of log %d at offset %d: %w", id, extent.Start.Offset, err))
		}
	}
	return errors.Join(damageErr, spaceErr)
}

// checkConversionSpace accepts a copy of sizeBytes if the free space is unknown, because a write still reports a full disk.
func (e *Engine) checkConversionSpace(sizeBytes uint64) error {
	requiredBytes := int64(sizeBytes) + conversionReserveBytes
	if usage, err := e.options.FS.Usage(e.options.Directory); err == nil && usage.FreeBytes < requiredBytes {
		return fmt.Errorf("%w: free_bytes=%d required_bytes=%d", vfs.ErrNoSpace, usage.FreeBytes, requiredBytes)
	}
	return nil
}
