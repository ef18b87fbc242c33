package snapshot

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// transferSlotCount is the number of ordinary recoveries, and of urgent ones, that transfer at once.
	transferSlotCount = 16
	// installLimitBytes limits the checkpoints that wait for their installation.
	installLimitBytes   = 32 << 20
	measurementInterval = 100 * time.Millisecond
)

var errInterrupted = errors.New("recovery was cancelled, became urgent or may take a tail")

// Manager serves snapshots to peers and pulls snapshots for this node's replicas.
type Manager struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	warnings   rate.Sometimes
	startTime  time.Time

	sentBytes, receivedBytes atomic.Uint64
	slots, urgentSlots       *semaphore.Weighted
	installBytes             *semaphore.Weighted
	installedCount           atomic.Uint64

	mutex      sync.Mutex
	recoveries map[ids.LogID]*recovery
	// importedBytes is the part of receivedBytes that the store accepted, most recently at importTime.
	importedBytes uint64
	importTime    time.Duration
	// totalTransfer measures importedBytes since there was last no recovery, or the store last refused every chunk.
	totalTransfer rateMeter
}

// New starts a Manager, before config.Endpoint.
func New(config Config) *Manager {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	m := &Manager{
		config:       config,
		startTime:    time.Now(),
		warnings:     rate.Sometimes{First: 1, Interval: 10 * time.Second},
		slots:        semaphore.NewWeighted(transferSlotCount),
		urgentSlots:  semaphore.NewWeighted(transferSlotCount),
		installBytes: semaphore.NewWeighted(installLimitBytes),
		recoveries:   make(map[ids.LogID]*recovery),
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	config.Endpoint.SetHandler(transfer.RequestPull, m.servePull)
	config.Endpoint.SetHandler(transfer.RequestTail, m.serveTail)
	config.Endpoint.SetHandler(transfer.RequestCatalog, m.serveCatalog)
	m.goroutines.Go(m.measureUntilClosed)
	return m
}

// readClock returns a monotonic time.
func (m *Manager) readClock() time.Duration { return time.Since(m.startTime) }

// StartRecovery starts pulling request.Log, or updates the parameters of its running recovery. It does not
// block. The recovery retries until it has offered the store a checkpoint at or beyond the latest
// TargetIndex, or until CancelRecovery.
func (m *Manager) StartRecovery(request Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	r := m.recoveries[request.Log]
	if r == nil {
		r = &recovery{manager: m, interrupt: func(error) {}}
		m.recoveries[request.Log] = r
		m.goroutines.Go(r.run)
	} else if (request.Urgent && !r.request.Urgent) || (request.AllowsTail && !r.request.AllowsTail) {
		r.interrupt(errInterrupted)
	}
	r.request = request
	r.requested = true
	r.requestCount++
}

// CancelRecovery stops the recovery of log, if there is one, without waiting. The bytes received so far stay,
// and an installation that has begun still reaches the store's listener.
func (m *Manager) CancelRecovery(log ids.LogID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r := m.recoveries[log]; r != nil {
		r.requested = false
		r.interrupt(errInterrupted)
	}
}

// Progress returns the progress of the recovery of log, and false if there is none.
func (m *Manager) Progress(log ids.LogID) (Progress, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r := m.recoveries[log]; r != nil && r.requested {
		return r.meter.computeProgress(log, m.readClock()), true
	}
	return Progress{}, false
}

// ListProgress returns the progress of all recoveries, ordered by log.
func (m *Manager) ListProgress() []Progress {
	var list []Progress
	m.mutex.Lock()
	for log, r := range m.recoveries {
		if r.requested {
			progress := r.meter.computeProgress(log, m.readClock())
			progress.IsTransferring = r.activeSource != 0
			list = append(list, progress)
		}
	}
	estimateRemainingBytes(list)
	m.mutex.Unlock()
	slices.SortFunc(list, func(a, b Progress) int { return cmp.Compare(a.Log, b.Log) })
	return list
}

// Stats returns the current counters.
func (m *Manager) Stats() Stats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Stats{
		ReceivedBytes:  m.receivedBytes.Load(),
		SentBytes:      m.sentBytes.Load(),
		InstalledCount: m.installedCount.Load(),
		RecoveryCount:  len(m.recoveries),
	}
}

// Close stops all recoveries and waits until none uses the store.
func (m *Manager) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.goroutines.Wait()
}

func (m *Manager) measureUntilClosed() {
	for {
		select {
		case <-timer.AfterAligned(measurementInterval):
		case <-m.ctx.Done():
			return
		}
		m.measureTotalRate()
	}
}

func (m *Manager) measureTotalRate() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := m.readClock(); len(m.recoveries) == 0 {
		m.totalTransfer = rateMeter{startTime: now, startValue: m.importedBytes}
	} else {
		m.totalTransfer.recordValue(now, m.importedBytes)
	}
}

// recordImport notes the store's result for a chunk of byteCount bytes. If the store accepts nothing, as on a full
// disk, the total rate becomes 0 at once: a rate that decays would throttle writers ever more for no gain.
func (m *Manager) recordImport(byteCount int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := m.readClock(); err == nil {
		m.importedBytes += uint64(byteCount)
		m.importTime = now
	} else if now-m.importTime >= rateWindow {
		m.totalTransfer = rateMeter{startTime: now, startValue: m.importedBytes}
	}
}

// GetTotalRate returns the bytes per second of all transfers to this node, or 0 until that is measured.
func (m *Manager) GetTotalRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totalTransfer.rate
}
