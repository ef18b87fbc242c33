package keyfiles

// This file repairs the key files of a log that has no running replica on the node, before a forced recovery continues from its store.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// placeholderID names the directory of a store whose replica has left none.
const placeholderID ids.ReplicaID = math.MaxUint64

// StoredLog describes a log without a running replica.
type StoredLog struct {
	Log ids.LogID
	// StoppedID is 0 unless the node has a replica that cannot start. State is then that of its checkpoint.
	StoppedID ids.ReplicaID
	State     replica.KeyFileState
	// SealedState is that of the store's last seal, if there is one. It may require files that have expired since.
	SealedState replica.KeyFileState
	// FirstOffset is where the stored records begin. The recovery rebuilds the later keys from them.
	FirstOffset uint64
}

// stateAnswer answers requestState.
type stateAnswer struct{ Nonce, Term, Floor, End uint64 }

type absentHost struct{}

func (absentHost) Post(func(*replica.Replica))        {}
func (absentHost) PostAndWake(func(*replica.Replica)) {}

// RepairStoredLog is Log.Repair for the files that Log.FindSalvagedFiles will find. Without a checkpoint, their marker, the
// last seal or a peer tells which are required. callPeers is Config.CallPeers for the log's other replicas.
func (m *Manager) RepairStoredLog(ctx context.Context, stored StoredLog, callPeers func(attempt func(Fetch) error) error) error {
	// A closed Log starts no job.
	l := &Log{manager: m, log: stored.Log, id: m.selectStoredReplica(stored), host: absentHost{}, isClosed: true, state: stored.State}
	defer m.addStoredReplica(l)
	if l.state.Nonce == 0 {
		nonce, offsets, err := keyindex.FindRequiredRange(m.config.FS, m.getPath(l.log, l.id))
		if err != nil {
			return err
		}
		l.state = replica.KeyFileState{Nonce: nonce, Floor: offsets.Start, End: offsets.End}
		if nonce == 0 {
			l.state = stored.SealedState
		}
	}
	l.state.End = min(l.state.End, stored.FirstOffset)
	_, _ = l.Verify(ctx, iosched.Snapshot) // A damaged file becomes a missing range.
	fetchErr := callPeers(func(fetch Fetch) error {
		answer, err := fetchAnswer(fetch, l.encodeRequest(requestHeader{Kind: requestState}))
		var peer stateAnswer
		if err == nil {
			_, err = binary.Decode(answer, byteOrder, &peer)
		}
		if err != nil || peer.Nonce != cmp.Or(l.state.Nonce, peer.Nonce) {
			return cmp.Or(err, errNoFiles)
		}
		l.state.Nonce, l.state.Term = peer.Nonce, cmp.Or(stored.State.Term, peer.Term)
		l.state.Floor, l.state.End = max(stored.State.Floor, peer.Floor), min(max(l.state.End, peer.End), stored.FirstOffset)
		if _, err := l.openSet(ctx, peer.Nonce); err != nil {
			return err
		}
		return l.importFiles(ctx, fetch)
	})
	if missing := l.findMissingRanges(); len(missing) > 0 {
		return wrapKeyLoss(errors.Join(fmt.Errorf("%w: missing=%v", keyindex.ErrNotCovered, missing), fetchErr))
	}
	if l.state.Nonce == 0 && stored.StoppedID == 0 && stored.FirstOffset > 0 && fetchErr != nil && ctx.Err() == nil {
		if _, err := m.config.FS.Stat(m.getCompletionMarkerPath()); err != nil {
			return wrapKeyLoss(fmt.Errorf("%w: the key files may have been lost with the WAL: %w", keyindex.ErrNotCovered, err))
		}
	}
	return ctx.Err()
}

// getCompletionMarkerPath returns the path of an empty file that exists once every log's files belong to a replica. While it exists, a log
// without a directory has had no key file. A node that loses its WAL passes it on with the files.
func (m *Manager) getCompletionMarkerPath() string { return filepath.Join(m.config.Path, "complete") }

// saveCompletionMarker may fail, as on a full disk. That can only make RepairStoredLog report a loss that has not occurred.
func (m *Manager) saveCompletionMarker() {
	if _, err := m.config.FS.Stat(m.getCompletionMarkerPath()); err != nil && vfs.CreateDirectory(m.config.FS, m.config.Path) == nil {
		_ = vfs.WriteFileAtomic(m.config.FS, m.getCompletionMarkerPath(), nil)
	}
}

// selectStoredReplica returns the replica whose directory has, or gets, the key files of stored.
func (m *Manager) selectStoredReplica(stored StoredLog) ids.ReplicaID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.storedReplicas[stored.Log]; len(known) > 0 && stored.StoppedID == 0 {
		return known[len(known)-1]
	}
	return cmp.Or(stored.StoppedID, placeholderID)
}

// addStoredReplica records the directory of l, if that exists.
func (m *Manager) addStoredReplica(l *Log) {
	if _, err := m.config.FS.Stat(m.getPath(l.log, l.id)); err != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.storedReplicas[l.log]; !slices.Contains(known, l.id) {
		m.storedReplicas[l.log] = append(known, l.id)
	}
}
