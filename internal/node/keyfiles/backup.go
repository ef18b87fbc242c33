package keyfiles

// This file exchanges a replica's keys with the backup.

import (
	"context"
	"errors"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

// Backup is the objects of the node's logs.
type Backup interface {
	// ReadKeys passes those parts of offsets to write whose keys the objects of log have.
	ReadKeys(ctx context.Context, log ids.LogID, historyNonce uint64, offsets keyindex.Range, write keyindex.KeyWriter) error
}

// SetBackup adds backup as the last source of missing ranges.
func (m *Manager) SetBackup(backup Backup) { m.backup.Store(&backup) }

func (l *Log) newKeyWriter(ctx context.Context) keyindex.KeyWriter {
	return func(offsets keyindex.Range, keys keyindex.KeySequence) error {
		return l.writeFile(ctx, iosched.Snapshot, offsets, keys)
	}
}

// downloadMissingRanges requires l.fillMutex.
func (l *Log) downloadMissingRanges(ctx context.Context) (err error) {
	backup := l.manager.backup.Load()
	if backup == nil {
		return nil
	}
	for _, missing := range l.findMissingRanges() {
		err = errors.Join(err, (*backup).ReadKeys(ctx, l.log, l.getState().HistoryNonce, missing, l.newKeyWriter(ctx)))
	}
	return err
}

// ScanKeys is keyindex.Set.ScanKeys.
func (l *Log) ScanKeys(ctx context.Context, offsets keyindex.Range, minKeyCount uint64, write keyindex.KeyWriter) error {
	set := l.set.Load()
	if set == nil {
		return errNoFiles
	}
	formerEnd := set.GetCoveredEnd(offsets.Start)
	err := set.ScanKeys(ctx, iosched.Snapshot, offsets, minKeyCount, write)
	if errors.Is(err, keyindex.ErrCorrupt) && set.GetCoveredEnd(offsets.Start) < formerEnd {
		l.reportDamage(err)
	}
	return err
}

// Restore gives an empty replica the files that state requires, before it installs that state. The offsets that read omits stay a
// missing range. A repeated call keeps the files that an earlier one has written.
func (l *Log) Restore(
	ctx context.Context, state replica.KeyFileState, read func(offsets keyindex.Range, write keyindex.KeyWriter) error,
) error {
	if state.Floor >= state.End {
		return nil
	}
	set, err := l.openRestoredSet(ctx, state)
	if err != nil {
		return err
	}
	l.fillMutex.Lock()
	defer l.fillMutex.Unlock()
	defer l.reportChange()
	for _, missing := range keyindex.SubtractRanges(keyindex.Range{Start: state.Floor, End: state.End}, set.ListRanges()) {
		if err := read(missing, l.newKeyWriter(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) openRestoredSet(ctx context.Context, state replica.KeyFileState) (*keyindex.Set, error) {
	l.mutex.Lock()
	l.state.Window = state.Window // The merges need it.
	l.mutex.Unlock()
	return l.openSet(ctx, state.Nonce)
}

// ImportRestored may precede Restore. It copies the files of a peer that has installed state, and is false if there is none yet.
func (l *Log) ImportRestored(ctx context.Context, state replica.KeyFileState) (hasPeer bool) {
	set, err := l.openRestoredSet(ctx, state)
	if err != nil {
		return false // Restore reports it.
	}
	l.fillMutex.Lock()
	defer l.fillMutex.Unlock()
	// Only the replica may set the state of l. A closed Log starts no job.
	importer := &Log{manager: l.manager, log: l.log, id: l.id, host: absentHost{}, isClosed: true, state: state}
	importer.set.Store(set)
	_ = l.manager.config.CallPeers(ctx, l.log, iosched.Snapshot, func(fetch Fetch) error {
		err := importer.importFiles(ctx, fetch)
		hasPeer = hasPeer || err == nil || errors.Is(err, keyindex.ErrNotCovered)
		return err
	})
	return hasPeer
}
