package admin

// This file finds the logs that are equal in all that the status of the cluster looks at. It examines a few of each
// class, and only counts the others.

import (
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// A class has up to maxListedLogs samples, so that each list of examples is full, until there are maxSampleCount in all.
	maxSampleCount = 4096
	maxClassVoters = 5
)

// logClass is equal for logs that contribute alike to the status.
type logClass struct {
	voters [maxClassVoters]ids.ReplicaID
	// statuses has the shared status of each voter, or nil if it has not answered.
	statuses                  [maxClassVoters]*weirv1.ReplicaStatus
	hasRetention, matchesName bool
}

type classSamples struct {
	count int
	last  ids.LogID
	// isDoubtful means that each log of the class will be surveyed again, and so is a sample.
	isDoubtful bool
}

// selectSamples sets v.samples and v.omittedCounts. search is the result of normalizeSearch.
func (v *survey) selectSamples(search string) {
	v.samples, v.omittedCounts = nil, map[ids.LogID]uint32{}
	hasFullStatus := make(map[ids.LogID]bool, len(v.replicas))
	for key := range v.replicas {
		hasFullStatus[key.log] = true
	}
	classes := map[logClass]*classSamples{}
	sampleCount := 0
	for _, log := range v.state.AllLogs() {
		class, hasClass := v.classifyLog(log, search)
		if !hasClass || hasFullStatus[log.ID] {
			v.samples = append(v.samples, log)
			continue
		}
		samples := classes[class]
		if samples == nil {
			samples = &classSamples{isDoubtful: !v.hasAgreedLeader(log) || !v.canWriteLog(v.viewLog(log))}
			classes[class] = samples
		} else if !samples.isDoubtful && (samples.count >= maxListedLogs || sampleCount >= maxSampleCount) {
			v.omittedCounts[samples.last]++
			continue
		}
		v.samples = append(v.samples, log)
		samples.count++
		samples.last = log.ID
		sampleCount++
	}
}

// classifyLog reports false for a log that is changing, lags or has missed appends, and for the one that search names.
func (v *survey) classifyLog(log *catalog.Log, search string) (class logClass, hasClass bool) {
	if log.ID == ids.CatalogLog || log.Moving || log.Deleting || log.Closing || len(log.Retiring) > 0 || len(log.Voters) != log.ReplicaCount ||
		len(log.Voters) > maxClassVoters || v.newerLogs[log.ID] != nil || v.deletedLogs[log.ID] ||
		v.outcomes.MissedCountsByLog[log.Name] > 0 || strings.EqualFold(log.Name, search) {
		return class, false
	}
	class.hasRetention = log.Settings.RetentionBytes != 0 || log.Settings.RetentionAge != 0
	class.matchesName = search != "" && strings.Contains(strings.ToLower(log.Name), search)
	committedBytes, hasAnswer := uint64(0), false
	for index, voter := range log.Voters {
		table := v.tables[voter.Node()]
		row, shared := table.findRow(replicaKey{log.ID, voter})
		class.voters[index], class.statuses[index] = voter, shared
		if shared == nil {
			continue
		}
		if hasAnswer && table.CommittedBytes[row] != committedBytes {
			return class, false
		}
		committedBytes, hasAnswer = table.CommittedBytes[row], true
	}
	return class, true
}

// canWriteLog reports whether the log can commit, with a quorum on disks that are neither full nor hung.
func (v *survey) canWriteLog(view *logView) bool {
	return view.canCommit() && view.countReplicas(v.canWrite) >= view.getQuorumSize()
}
