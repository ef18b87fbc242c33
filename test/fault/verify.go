package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

// verifyRun makes the checks that end every scenario.
func (r *Run) verifyRun() {
	r.StopLoads()
	if r.TimelinePath != "" {
		r.writeTimeline()
	}
	r.checkLimits()
	logs := slices.DeleteFunc(slices.Clone(r.Logs), func(log *Log) bool { return log.IsDeleted })
	r.checkRefusals()
	r.WaitUntil(Select(r, 2*CallTimeout, 10*time.Minute), "every replica has recovered", func() error {
		for _, node := range r.Cluster.Nodes {
			if !IsRunning(node) {
				continue
			}
			for _, replica := range r.FetchReplicas(node) {
				if replica.State != "replicating" || replica.Role == "learner" {
					return fmt.Errorf("replica=%v", replica)
				}
			}
		}
		return nil
	})
	r.CheckHistory(logs, "history: P1, P2, P3, I8")
	output, err := r.RunCommand("verify")
	r.Require(err == nil, "weir verify", "%s", output[:min(len(output), 1000)])
	if r.IsFullSize || len(logs) == 0 {
		return
	}
	// `weir verify` is the product's own claim. Reading through each replica confirms it independently.
	for _, node := range r.Cluster.Nodes {
		if IsRunning(node) && r.FetchReplica(node, logs[0]) != nil {
			r.TransferLeader(logs[0], node)
			r.CheckHistory(logs[:1], "history of "+logs[0].Name+" as "+node.Name+" serves it")
		}
	}
}

func (r *Run) checkRefusals() {
	for _, load := range r.loads {
		if err := load.firstRefusal.Load(); err != nil &&
			!slices.ContainsFunc(load.Logs, func(log *Log) bool { return log.IsDeleted }) {
			r.Require(false, "every append error is busy or timeout (P3)", "%v", *err)
		}
	}
}

// CheckHistory reads logs in full and checks the history against them. Every load must have stopped.
func (r *Run) CheckHistory(logs []*Log, expectation string) {
	var mutex sync.Mutex
	contents := map[uint32]history.Contents{}
	r.CheckError(r.forEachLog(logs, 8, func(ctx context.Context, log *Log) error {
		logContents, err := r.readContents(ctx, log)
		mutex.Lock()
		defer mutex.Unlock()
		contents[log.Index] = logContents
		return err
	}), "read the logs back")
	verdict := r.History.Check(contents)
	if len(verdict.Counts) > 0 {
		r.Require(false, expectation, "%v\n%s", verdict.Counts, strings.Join(verdict.Examples, "\n"))
		return
	}
	r.Require(true, expectation, "%d acknowledged appends and %d reads checked",
		verdict.AcknowledgedCount, verdict.ReadCount)
}

func (r *Run) readContents(ctx context.Context, log *Log) (contents history.Contents, err error) {
	for {
		nextOffset := contents.EndOffset()
		page, err := r.Client.Read(ctx, log.Name, client.AtOffset(nextOffset), 10_000)
		if refusal, ok := errors.AsType[*client.Error](err); ok && log.HasRetention && refusal.FirstOffset > nextOffset {
			contents = history.Contents{FirstOffset: refusal.FirstOffset}
			continue
		}
		if err != nil {
			return contents, fmt.Errorf("offset=%d: %w", nextOffset, err)
		}
		for _, record := range page.Records {
			// A recreated name and a forced recovery skip offsets.
			if nextOffset == 0 || page.RecoveryGeneration != 0 {
				nextOffset = max(nextOffset, record.Offset)
			}
			if record.Offset != nextOffset {
				return contents, fmt.Errorf("P2: the read returned offset=%d, expectedOffset=%d",
					record.Offset, nextOffset)
			}
			contents.AddRecord(record.Offset, r.History.IdentifyValue(record.Value))
			nextOffset++
		}
		if nextOffset >= page.EndOffset {
			return contents, nil
		}
		if len(page.Records) == 0 {
			return contents, fmt.Errorf("P2: the read returned no record at offset=%d, endOffset=%d",
				nextOffset, page.EndOffset)
		}
	}
}
