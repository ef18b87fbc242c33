package loadgen

import (
	"cmp"
	"slices"
	"time"
)

const slowestLogsPerGroup = 20

// SlowLog is the longest wait of an append to one log, whatever its outcome.
type SlowLog struct {
	Log   string `json:"log"`
	Group string `json:"group,omitempty"`
	// Second is when that append was due. It counts from 0.
	Second uint32 `json:"second"`
	WaitMs uint32 `json:"wait_ms"`
}

func (l *logState) recordWait(dueTime, wait time.Duration) {
	raiseTo(&l.longestWait, uint64(wait.Milliseconds())<<32|uint64(dueTime/time.Second))
}

func (r *run) listSlowestLogs() []SlowLog {
	logs := make([]SlowLog, len(r.logs))
	for index := range r.logs {
		log := &r.logs[index]
		wait := log.longestWait.Load()
		logs[index] = SlowLog{
			Log: log.name, Group: r.groupNames[log.groupIndex], Second: uint32(wait), WaitMs: uint32(wait >> 32),
		}
	}
	return selectSlowestLogs(logs)
}

// selectSlowestLogs sorts logs, and returns the slowest distinct ones of each group.
func selectSlowestLogs(logs []SlowLog) (slowest []SlowLog) {
	slices.SortStableFunc(logs, func(a, b SlowLog) int { return cmp.Compare(b.WaitMs, a.WaitMs) })
	namesByGroup := map[string][]string{}
	for _, log := range logs {
		if names := namesByGroup[log.Group]; len(names) < slowestLogsPerGroup && !slices.Contains(names, log.Log) {
			namesByGroup[log.Group] = append(names, log.Log)
			slowest = append(slowest, log)
		}
	}
	return slowest
}
