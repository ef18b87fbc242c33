package keyfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	// DirectoryName is that of Config.Path in a node's directory.
	DirectoryName = "keys"
	// directoryFormat has the log ID and the replica ID.
	directoryFormat = "%016x-%016x"
)

// The number of logs that do each kind of work at once. A write mostly waits for its two syncs.
const (
	writeSlotCount  = 8
	mergeSlotCount  = 2
	fillSlotCount   = 4
	loadSlotCount   = 4
	searchSlotCount = 64
)

// Fetch streams the answer of one peer to request, which Manager.OpenRequest gives there.
type Fetch = func(request []byte, handle func(data []byte) error) error

// Host runs inputs on a replica, as shard.HostedReplica does.
type Host interface {
	Post(input func(*replica.Replica))
	PostAndWake(input func(*replica.Replica))
}

// Config configures a Manager.
type Config struct {
	FS        vfs.FS
	Scheduler *iosched.Scheduler
	// Path is created with the first file. Its parent must be durable.
	Path string
	// FilterBytes bounds the filters and indexes in memory, and QueueBytes the keys that wait for their write.
	FilterBytes, QueueBytes int64
	// ScanRecords is engine.Engine.ScanKeys.
	ScanRecords func(log ids.LogID, start, end uint64, visit func(sequencer.Key) error) error
	// CallPeers calls attempt with one other replica of log after another, until it returns nil.
	CallPeers func(ctx context.Context, log ids.LogID, class iosched.Class, attempt func(Fetch) error) error
	// IsDiskFull postpones merges.
	IsDiskFull func() bool
	Logger     *slog.Logger
}

// Manager holds the key files of all replicas on a node. All methods are safe for concurrent use.
type Manager struct {
	config                                                    Config
	filterBudget, queueBudget                                 *semaphore.Weighted
	writeSlots, mergeSlots, fillSlots, loadSlots, searchSlots *semaphore.Weighted
	searchedKeyCount, peerSearchCount                         atomic.Int64
	// isDiskSlow means that the last search has taken peerSearchDelay. The next ones then ask the peers at once.
	isDiskSlow atomic.Bool
	// backup is nil until SetBackup.
	backup atomic.Pointer[Backup]

	// rootMutex guards isRootDurable.
	rootMutex     iolock.Mutex
	isRootDurable bool

	// mutex guards the rest, and is never held during I/O.
	mutex sync.Mutex
	logs  map[ids.LogID]*Log
	// storedReplicas has the replicas whose directories NewManager has found.
	storedReplicas map[ids.LogID][]ids.ReplicaID
	// evictionTime is the earliest time of the next evictIdleFilters.
	evictionTime time.Time
}

// NewManager lists config.Path, and opens no log.
func NewManager(config Config) (*Manager, error) {
	names, err := config.FS.List(config.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	m := &Manager{
		config: config, logs: map[ids.LogID]*Log{}, storedReplicas: map[ids.LogID][]ids.ReplicaID{},
		filterBudget: semaphore.NewWeighted(config.FilterBytes), queueBudget: semaphore.NewWeighted(config.QueueBytes),
		writeSlots: semaphore.NewWeighted(writeSlotCount), mergeSlots: semaphore.NewWeighted(mergeSlotCount),
		fillSlots: semaphore.NewWeighted(fillSlotCount), loadSlots: semaphore.NewWeighted(loadSlotCount),
		searchSlots: semaphore.NewWeighted(searchSlotCount),
	}
	for _, name := range names {
		var log, id uint64
		if _, err := fmt.Sscanf(name, directoryFormat, &log, &id); err == nil {
			m.storedReplicas[ids.LogID(log)] = append(m.storedReplicas[ids.LogID(log)], ids.ReplicaID(id))
		}
	}
	return m, nil
}

func (m *Manager) getPath(log ids.LogID, id ids.ReplicaID) string {
	return filepath.Join(m.config.Path, fmt.Sprintf(directoryFormat, uint64(log), uint64(id)))
}

// createRoot makes Config.Path durable, also after another program has removed it.
func (m *Manager) createRoot() (err error) {
	m.rootMutex.Lock()
	defer m.rootMutex.Unlock()
	if _, err := m.config.FS.Stat(m.config.Path); err == nil && m.isRootDurable {
		return nil
	}
	_, err = m.config.FS.Stat(filepath.Dir(m.config.Path))
	if err == nil {
		err = vfs.CreateDirectory(m.config.FS, m.config.Path)
	}
	m.isRootDurable = err == nil
	return err
}

// OpenLog registers the given replica of log, which must have no other. It does no I/O.
func (m *Manager) OpenLog(log ids.LogID, id ids.ReplicaID, host Host) *Log {
	l := &Log{manager: m, log: log, id: id, host: host}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logs[log] = l
	return l
}

// FindLog returns the result of OpenLog, or nil.
func (m *Manager) FindLog(log ids.LogID) *Log {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.logs[log]
}

func (m *Manager) listLogs() []*Log {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.logs))
}

// DeleteLog ends the work on log, whose replica has stopped for good, and removes all its key files.
func (m *Manager) DeleteLog(log ids.LogID) error {
	m.mutex.Lock()
	l := m.logs[log]
	delete(m.logs, log)
	m.mutex.Unlock()
	var err error
	if l != nil {
		l.cancelJobs()
		l.jobs.Wait()
		if l.releaseMemory() {
			err = m.config.FS.RemoveAll(m.getPath(log, l.id))
		}
	}
	return errors.Join(err, m.removeStoredReplicas(log, 0))
}

// removeStoredReplicas removes the directories of log that NewManager has found, except that of keptID.
func (m *Manager) removeStoredReplicas(log ids.LogID, keptID ids.ReplicaID) (err error) {
	m.mutex.Lock()
	stored := m.storedReplicas[log]
	delete(m.storedReplicas, log)
	m.mutex.Unlock()
	for _, id := range stored {
		if id != keptID {
			err = errors.Join(err, m.config.FS.RemoveAll(m.getPath(log, id)))
		}
	}
	return err
}

// RemoveOrphans removes the files of the logs that are not open. No call of OpenLog may run meanwhile.
func (m *Manager) RemoveOrphans() (err error) {
	m.mutex.Lock()
	orphans := slices.DeleteFunc(slices.Collect(maps.Keys(m.storedReplicas)), func(log ids.LogID) bool { return m.logs[log] != nil })
	m.mutex.Unlock()
	for _, log := range orphans {
		err = errors.Join(err, m.removeStoredReplicas(log, 0))
	}
	m.saveCompletionMarker()
	return err
}

// Close ends all work and waits for it. The replicas must have stopped.
func (m *Manager) Close() {
	logs := m.listLogs()
	for _, l := range logs {
		l.cancelJobs()
	}
	for _, l := range logs {
		l.jobs.Wait()
	}
}
