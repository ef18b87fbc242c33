package keyfiles

// This file carries a replica's key files through a forced recovery.

import (
	"context"
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// ErrRecordsPending is the error of Config.ScanRecords while the range is not applied yet.
var ErrRecordsPending = errors.New("the records of the keys are not applied yet")

// AcceptLoss makes the files of l the only ones of a log that continues from endOffset with state. It removes the keys from endOffset
// on, which only a lost history has. It gets the missing and damaged ranges from a peer or the records, and forgets their other keys.
func (l *Log) AcceptLoss(ctx context.Context, state replica.KeyFileState, endOffset uint64) error {
	if state.Nonce == 0 {
		// The files are of entries that the replica has lost, or has yet to sequence and will then write again.
		return l.manager.config.FS.RemoveAll(l.manager.getPath(l.log, l.id))
	}
	set, err := l.openSet(ctx, state.Nonce)
	if err != nil {
		return err
	}
	l.fillMutex.Lock()
	defer l.fillMutex.Unlock()
	defer l.reportChange()
	_, _ = l.Verify(ctx, iosched.Snapshot) // A damaged file becomes a missing range.
	// A replica on loan has fetched nothing, and another holder may be reachable. The records are the next choice.
	if len(l.findMissingRanges()) > 0 {
		_ = l.fetchMissingRanges(ctx)
		_ = l.downloadMissingRanges(ctx)
	}
	if err := set.RemoveKeysFrom(ctx, iosched.Snapshot, endOffset); err != nil {
		return err
	}
	for {
		l.mutex.Lock()
		missing := l.listMissingRanges(set, state)
		l.mutex.Unlock()
		if len(missing) == 0 {
			return nil
		}
		err := l.rebuildRange(ctx, missing[0], true)
		if err != nil && (!errors.Is(err, ErrRecordsPending) || !timer.Wait(ctx, minRetryDelay)) {
			return err
		}
	}
}

// FindSalvagedFiles returns the nonce and the offsets of the files for a state that is salvaged from the records, or zeros. If
// isInherited, the records are those of a former replica, whose files l takes over.
func (l *Log) FindSalvagedFiles(isInherited bool) (nonce uint64, offsets keyindex.Range, err error) {
	m := l.manager
	m.mutex.Lock()
	stored := slices.Clone(m.storedReplicas[l.log])
	m.mutex.Unlock()
	if isInherited && len(stored) > 0 && !slices.Contains(stored, l.id) && l.set.Load() == nil {
		if err := m.config.FS.Rename(m.getPath(l.log, stored[len(stored)-1]), m.getPath(l.log, l.id)); err != nil {
			return 0, offsets, err
		}
		m.mutex.Lock()
		m.storedReplicas[l.log] = append(stored, l.id)
		m.mutex.Unlock()
		if err := m.config.FS.SyncDirectory(m.config.Path); err != nil {
			return 0, offsets, err
		}
	}
	return keyindex.DescribeDirectory(m.config.FS, m.getPath(l.log, l.id))
}
