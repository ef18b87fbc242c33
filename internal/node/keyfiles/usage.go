package keyfiles

// This file measures the key files, and predicts their size at the present rate of keys.

import (
	"math"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// diskBytesPerKey includes the expired keys whose files have live ones too.
	diskBytesPerKey = 44
	// ratePeriodsPerWindow divides a window into the time constant of a log's rate. A short burst thus predicts little, and a rate
	// that would fill the disk is announced about that many times earlier.
	ratePeriodsPerWindow = 24
)

type diskUsage struct {
	storedBytes int64
	// keyCount is the number of filed keys at countTime, each weighted by an exponential decay.
	keyCount  float64
	countTime time.Time
}

func (u *diskUsage) addKeys(keyCount int, window time.Duration) {
	now := time.Now()
	u.keyCount = u.keyCount*math.Exp(-ratePeriodsPerWindow*now.Sub(u.countTime).Seconds()/max(window.Seconds(), 1)) + float64(keyCount)
	u.countTime = now
}

// predictGrowthBytes returns what the files gain until they hold a whole window at the recent rate.
func (u diskUsage) predictGrowthBytes(window time.Duration) int64 {
	if u.keyCount == 0 {
		return 0
	}
	u.addKeys(0, window)
	return max(int64(u.keyCount*ratePeriodsPerWindow*diskBytesPerKey)-u.storedBytes, 0)
}

func (l *Log) measureFiles() {
	storedBytes := l.set.Load().MeasureFileBytes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usage.storedBytes = storedBytes
}

// Stats describes the key files of a node.
type Stats struct {
	// StoredBytes is their size, and GrowthBytes what they gain until each log has a whole window at its recent rate of keys.
	StoredBytes, GrowthBytes int64
	// FastestLog has the largest part of GrowthBytes.
	FastestLog ids.LogID
	FileCount  int
	// FilterBytes is the memory of the filters and indexes. UnfilteredLogCount logs read the disk for new keys, because that is full.
	FilterBytes        int64
	UnfilteredLogCount int
	// FailingLogCount logs, such as FailingLog, have failed for seconds to write or get a file.
	FailingLogCount int
	FailingLog      ids.LogID
	// SearchedKeyCount keys have needed a disk, and PeerSearchCount searches have asked another replica.
	SearchedKeyCount, PeerSearchCount int64
}

// ComputeStats does not block.
func (m *Manager) ComputeStats() Stats {
	stats := Stats{SearchedKeyCount: m.searchedKeyCount.Load(), PeerSearchCount: m.peerSearchCount.Load()}
	var maxGrowthBytes int64
	for _, l := range m.listLogs() {
		if set := l.set.Load(); set != nil {
			stats.FilterBytes += set.GetResidentBytes()
			stats.FileCount += set.CountFiles()
		}
		l.mutex.Lock()
		growthBytes := l.usage.predictGrowthBytes(l.state.Window)
		stats.StoredBytes += l.usage.storedBytes
		if l.filters.isShort {
			stats.UnfilteredLogCount++
		}
		if l.fillJob.isFailing || l.writeJob.isFailing {
			stats.FailingLogCount++
			stats.FailingLog = l.log
		}
		l.mutex.Unlock()
		stats.GrowthBytes += growthBytes
		if growthBytes > maxGrowthBytes {
			maxGrowthBytes, stats.FastestLog = growthBytes, l.log
		}
	}
	return stats
}
