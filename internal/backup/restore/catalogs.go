package restore

// This file selects the logs of a plan from the catalog objects.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

// selectLogs sets Latest and Logs, unless the source has no catalog. It returns the time of Latest.
func (p *Plan) selectLogs(ctx context.Context) (changeTime time.Time, err error) {
	// The marker has nothing that a restore needs, but another format in it is a refusal.
	if err := p.Source.CheckMarker(ctx); objectsource.IsLoss(err) && !errors.Is(err, envelope.ErrFormat) {
		p.MarkerErr = err
	} else if err != nil {
		return changeTime, err
	}
	objects, err := p.Source.ListCatalogs(ctx)
	if err != nil || len(objects) == 0 {
		return changeTime, err
	}
	p.Latest, err = p.Source.ReadCatalog(ctx, objects[0])
	if err != nil {
		return changeTime, err
	}
	current := slices.IndexFunc(objects, func(object bucket.Object) bool {
		return p.request.ToTime.IsZero() || !object.Time.After(p.request.ToTime)
	})
	if current < 0 {
		current = len(objects)
	} else {
		p.catalogTime = objects[current].Time
	}
	// The catalog changes seconds before its upload, or a whole outage, so the next object counts too.
	earlier, later := &catalog.State{}, &catalog.State{}
	if current < len(objects) {
		earlier, err = p.readCatalog(ctx, objects, current)
	}
	if err == nil && current > 0 {
		later, err = p.readCatalog(ctx, objects, current-1)
	}
	if err == nil {
		p.addLogs(earlier, later)
	}
	return objects[0].Time, err
}

// describeOtherCandidate says why the operator may mean the source although it has none of the requested logs, or returns "".
func (p *Plan) describeOtherCandidate(ctx context.Context) (string, error) {
	if p.request.Log == "" && p.Latest != nil && p.Latest.CountLogs() > 0 {
		return "; it had no log at that time, and a restore of another cluster lacks its revocations of tokens", nil
	} else if p.request.Log == "" || p.catalogTime.IsZero() {
		return "", nil
	}
	deletions, err := p.Source.ListDeletions(ctx, p.request.Log)
	if len(deletions) == 0 && p.Latest.FindLastDeletedLog(p.request.Log) == 0 {
		return "", err
	}
	return "; it has deleted that log, which needs 'weir log undelete' or --to-time", nil
}

func (p *Plan) readCatalog(ctx context.Context, objects []bucket.Object, index int) (*catalog.State, error) {
	if index == 0 {
		return p.Latest, nil
	}
	return p.Source.ReadCatalog(ctx, objects[index])
}

// addLogs adds those that may have existed at the requested time, which lies between earlier and later.
func (p *Plan) addLogs(earlier, later *catalog.State) {
	for _, log := range earlier.Logs() {
		if log.Deleting || !p.isRequested(log) {
			continue
		}
		if next := later.Log(log.ID); next != nil {
			log = p.mergeEntries(log, next)
		}
		p.addLog(log)
	}
	// The other partitions show whether a requested one without records has existed.
	var requestedTopic string
	if log := later.LogByName(p.request.Log); log != nil && log.PartitionCount > 0 {
		requestedTopic, _ = log.Partition()
	}
	for _, log := range later.Logs() {
		topic, _ := log.Partition()
		// The records of a restored log are older than the log, so they do not show that it has existed.
		if earlier.Log(log.ID) == nil && !log.Deleting && (p.isRequested(log) || topic == requestedTopic) && !isRestoredAfter(log, p.request.ToTime) {
			p.laterLogs[log.ID] = true
			p.addLog(p.removeLaterRecoveries(log))
		}
	}
}

// mergeEntries returns the entry of a log at the requested time, which lies between those of log and next. A recovery has its time. A
// change of the settings has none, so the one counts that keeps more records.
func (p *Plan) mergeEntries(log, next *catalog.Log) *catalog.Log {
	if log.Settings != next.Settings {
		log = raiseLimits(log, getLimits(next))
		log.Settings.IsProtected = log.Settings.IsProtected || next.Settings.IsProtected
	}
	if recovered := p.removeLaterRecoveries(next); findLastNonce(recovered) > findLastNonce(log) {
		log = new(*log)
		log.Recoveries, log.NextGeneration = recovered.Recoveries, max(log.NextGeneration, recovered.NextGeneration)
	}
	return log
}

func (p *Plan) isRequested(log *catalog.Log) bool {
	return p.request.Log == "" || log.Name == p.request.Log
}

// removeLaterRecoveries returns log with the recoveries up to the requested time.
func (p *Plan) removeLaterRecoveries(log *catalog.Log) *catalog.Log {
	if index := slices.IndexFunc(log.Recoveries, func(r catalog.Recovery) bool { return r.Time().After(p.request.ToTime) }); index >= 0 {
		log = new(*log)
		log.Recoveries = log.Recoveries[:index:index]
	}
	return log
}

func findLastNonce(log *catalog.Log) uint64 {
	if len(log.Recoveries) == 0 {
		return 0
	}
	return log.Recoveries[len(log.Recoveries)-1].Nonce
}

// isRestoredAfter relies on a restore being a recovery without a survivor.
func isRestoredAfter(log *catalog.Log, toTime time.Time) bool {
	return slices.ContainsFunc(log.Recoveries, func(r catalog.Recovery) bool { return r.Survivor == 0 && r.Time().After(toTime) })
}

func (p *Plan) addLog(log *catalog.Log) {
	if log.Origin != nil {
		log = new(*log)
		log.Origin = p.relocateOrigin(log.Origin)
	}
	source := catalog.RestoreSource{Log: log}
	if latest := p.Latest.Log(log.ID); latest != nil {
		source.MaxOffset = latest.MinOffset()
	}
	p.Logs = append(p.Logs, LogPlan{RestoreSource: source})
}

// removeAbsentLogs removes the logs that did not exist at the requested time. One of laterLogs did if it has a state then, or if
// another one does that was created after it or together with it. Of two logs or topics with one name, the later one then counts.
func (p *Plan) removeAbsentLogs() {
	var lastID ids.LogID
	partitionCounts := map[string]int16{}
	for _, log := range p.Logs {
		if p.laterLogs[log.Log.ID] && log.Origin != nil {
			topic, _ := log.Log.Partition()
			lastID, partitionCounts[topic] = max(lastID, log.Log.ID), max(partitionCounts[topic], log.Log.PartitionCount)
		}
	}
	owners, firstPartitions := map[string]ids.LogID{}, map[string]ids.LogID{}
	for _, log := range p.Logs {
		_, isTaken := owners[log.Log.Name]
		topic, index := log.Log.Partition()
		hasExisted := !p.laterLogs[log.Log.ID] || log.Log.ID <= lastID || (log.Log.PartitionCount > 0 && log.Log.PartitionCount <= partitionCounts[topic])
		if hasExisted || (log.Err != nil && !isTaken) {
			owners[log.Log.Name] = log.Log.ID
		}
		if hasExisted && index == 0 {
			firstPartitions[topic] = log.Log.ID
		}
	}
	p.Logs = slices.DeleteFunc(p.Logs, func(log LogPlan) bool {
		topic, _ := log.Log.Partition()
		first := firstPartitions[topic]
		isOfReplacedTopic := p.laterLogs[first] && !p.laterLogs[log.Log.ID] && p.Latest.IsLogDeleted(log.Log.ID)
		return owners[log.Log.Name] != log.Log.ID || isOfReplacedTopic || !p.isRequested(log.Log)
	})
}
