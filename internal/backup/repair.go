package backup

// This file supplies the frames that are damaged on every replica. Without them, no segment object and so no retention could pass them.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// repairTimeout keeps a slow store from delaying the repairs of other logs.
	repairTimeout = 5 * time.Second
	// tailRangeLifetime is how long the tail ranges of a damaged log are kept. Finding them takes a request for each tail object.
	tailRangeLifetime = time.Hour
)

// tailRanges are those of one log, in the order of their ends.
type tailRanges struct {
	ranges []bucket.Range
	// loadTime is zero until they are loaded.
	loadTime time.Time
}

// damagedLogTable has the logs for which no segment object had a damaged frame.
type damagedLogTable struct {
	mutex sync.Mutex
	logs  map[ids.LogID]tailRanges
}

// requestRanges returns what is loaded for log, and otherwise asks for it.
func (t *damagedLogTable) requestRanges(log ids.LogID) []bucket.Range {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.logs == nil {
		t.logs = map[ids.LogID]tailRanges{}
	}
	entry := t.logs[log]
	t.logs[log] = entry
	return entry.ranges
}

// takeRequests forgets old ranges, and returns the logs that wait for theirs.
func (t *damagedLogTable) takeRequests() (logs []ids.LogID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.logs, func(log ids.LogID, entry tailRanges) bool {
		if entry.loadTime.IsZero() {
			logs = append(logs, log)
		}
		return !entry.loadTime.IsZero() && time.Since(entry.loadTime) >= tailRangeLifetime
	})
	return logs
}

func (t *damagedLogTable) setRanges(log ids.LogID, ranges []bucket.Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logs[log] = tailRanges{ranges: ranges, loadTime: time.Now()}
}

// loadTailRanges serves the requests of FetchDamagedFrames, whose caller must not wait for so many objects.
func (s *Service) loadTailRanges(ctx context.Context, target *bucket.Bucket) error {
	logs, local := s.tiering.damagedLogs.takeRequests(), s.member.Node()
	if len(logs) == 0 || local == nil {
		return nil
	}
	index, err := target.LoadIndex(ctx, func(log ids.LogID) bool { return slices.Contains(logs, log) }, false)
	if err != nil {
		return err
	}
	for _, log := range logs {
		c, _ := captureLog(local, log) // A replica without a state has no range.
		var ranges []bucket.Range
		if c != nil {
			ranges = index.ListTails(log, c.history)
		}
		s.tiering.damagedLogs.setRanges(log, ranges)
	}
	return nil
}

// FetchDamagedFrames implements node.ObjectSource.
func (t *Tiering) FetchDamagedFrames(ctx context.Context, log ids.LogID, from store.Position) (store.Chunk, error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	locations, err := t.listLocations(ctx, log)
	if err != nil {
		return store.Chunk{}, err
	}
	if target := t.service.Load().bucket.Load(); target != nil && from.Byte >= findUploadedByte(locations) {
		ranges := t.damagedLogs.requestRanges(log)
		if len(ranges) == 0 {
			return store.Chunk{}, errors.New("no tail object of the log is known yet")
		}
		last := ranges[len(ranges)-1]
		locations = append(locations, objectsource.Location{
			Bucket: target, Log: log, History: last.History, Tails: ranges, EndByte: last.End.Byte, EndOffset: last.End.Offset,
		})
	}
	return t.ReadChunkFrom(ctx, locations, from)
}
