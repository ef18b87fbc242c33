package seeded

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/virtual"
)

const catalogLogName = "_catalog"

// logState is what the scenario knows about the logs of one name.
type logState struct {
	index uint32
	name  string
	// acknowledged gets a value, if a goroutine waits for one, whenever a publisher's append is acknowledged.
	acknowledged chan struct{}
	// periodStartTime begins the current history.Period, and contents has those that have ended.
	periodStartTime time.Duration
	contents        []history.Contents
	// recovery precedes the current period, or is nil.
	recovery *history.Recovery
}

func (s *scenario) drawReplicaCount() uint32 {
	if s.initialNodeCount < 5 {
		return 3
	}
	return drawElement[uint32](s.random, 3, 3, 5)
}

func (s *scenario) createLog(ctx context.Context, node *virtual.Node, log *logState) error {
	_, err := node.Admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{
		Names: []string{log.name}, ReplicaCount: s.drawReplicaCount(), IfAbsent: true,
		Settings: &weirv1.LogSettings{IdempotencyWindowMs: uint64(idempotencyWindow.Milliseconds())},
	})
	return err
}

// endPeriod reads the whole log. Until beginPeriod, no promise is checked for it.
func (s *scenario) endPeriod(log *logState, timeout time.Duration) error {
	return virtual.Retry(s.t.Context(), timeout, func(ctx context.Context) error {
		period := history.Period{StartTime: log.periodStartTime, EndTime: s.getTime()}
		ids, err := s.readRecords(ctx, log)
		if err != nil {
			return err
		}
		log.contents = append(log.contents, history.Contents{IDs: ids, Period: period, Recovery: log.recovery})
		return nil
	})
}

func (s *scenario) beginPeriod(log *logState, recovery *history.Recovery) {
	s.logEvent("begins a period", "log", log.name)
	log.periodStartTime = s.getTime()
	log.recovery = recovery
}

func (s *scenario) readRecords(ctx context.Context, log *logState) (ids []history.ID, err error) {
	for node := s.drawMember(); ; {
		page, err := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: log.name, From: new(uint64(len(ids)))})
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			require.EqualValues(s.t, len(ids), record.Offset)
			ids = append(ids, s.history.IdentifyValue(record.Value))
		}
		if uint64(len(ids)) >= page.EndOffset {
			return ids, nil
		}
	}
}

// drawMajority returns a smallest majority of replicas that includes the first.
func (s *scenario) drawMajority(replicas []*virtual.Node) (majority, minority []*virtual.Node) {
	shuffled := append(replicas[:1:1], s.shuffleNodes(replicas[1:])...)
	return shuffled[:len(replicas)/2+1], shuffled[len(replicas)/2+1:]
}

// recreateLog deletes a log and creates it again, among the current faults or while its majority is cut off.
func (s *scenario) recreateLog() {
	log := s.drawLog()
	isolatesMajority := s.drawBool()
	if isolatesMajority {
		s.restoreHealth()
	}
	former := s.tryDescribeLog(log)
	if former == nil || s.endPeriod(log, operationTimeout) != nil {
		return
	}
	node := s.drawMember()
	if isolatesMajority {
		majority, minority := s.drawMajority(s.ListReplicas(former))
		s.isolateNodes(majority)
		node = minority[0]
	}
	replaceLog := func(ctx context.Context) error {
		_, deleteErr := node.Admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log.name, LogId: former.Id})
		createErr := s.createLog(ctx, node, log)
		current, err := node.Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.name})
		if err != nil || current.Id == former.Id {
			return errors.Join(fmt.Errorf("log ID %d has no successor", former.Id), deleteErr, createErr, err)
		}
		return nil
	}
	err := virtual.Retry(s.t.Context(), 2*operationTimeout, replaceLog)
	if err != nil {
		s.logEvent("cannot replace the log yet", "log", log.name, "error", err)
		s.healFaults()
		s.WaitUntil("the log is replaced", replaceLog)
	}
	s.beginPeriod(log, nil)
}

// forceRecovery recovers a log while its majority is stopped or only cut off. That majority returns with its data.
func (s *scenario) forceRecovery() {
	s.restoreHealth()
	log := s.drawLog()
	majority, minority := s.drawMajority(s.shuffleNodes(s.FindReplicas(log.name)))
	require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	isMajorityStopped := s.drawBool()
	if isMajorityStopped {
		s.crashNodes(majority...)
	} else {
		s.isolateNodes(majority)
	}
	s.sleepBetween(time.Second, 2*time.Second)
	s.requestRecovery(minority[0], catalogLogName)
	response := s.requestRecovery(minority[0], log.name)
	former := log.contents[len(log.contents)-1].IDs
	recovery := &history.Recovery{
		KeptIDs:         former[:min(uint64(len(former)), response.GetNextOffset())],
		FormerStartTime: log.periodStartTime,
		IsArchived:      s.isArchived,
	}
	// A former majority serves until it meets the recovered log, so no promise holds while it may be running.
	hasSingleHistory := isMajorityStopped && response.GetRecovered()
	if hasSingleHistory {
		s.beginPeriod(log, recovery)
	}
	s.sleepBetween(0, time.Second)
	s.restoreHealth()
	if !hasSingleHistory {
		s.beginPeriod(log, recovery)
	}
}

// requestRecovery returns nil if the node refuses, as it must for a log that has its majority.
func (s *scenario) requestRecovery(node *virtual.Node, logName string) *weirv1.RecoverLogResponse {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	response, err := node.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: logName, Confirm: true})
	s.logEvent("has requested a recovery", "log", logName, "node", node.Name, "response", response, "error", err)
	return response
}

// exportArchive records the contents of an archive and deletes it, which the cluster needs to be healthy again.
func (s *scenario) exportArchive(ctx context.Context, archive *weirv1.Archive) error {
	admin := s.members[0].Admin
	request := &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id}
	// The manifest of a deleted archive reappears with an error if it is damaged.
	for archive.Error == "" {
		page, err := admin.ReadArchive(ctx, request)
		if err != nil {
			return err
		}
		if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records {
			s.isArchived[s.history.IdentifyValue(record.Value)] = true
			request.From = record.Offset + 1
		}
	}
	s.logEvent("has exported", "archive", archive)
	_, err := admin.DeleteArchive(ctx, &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id})
	return err
}
