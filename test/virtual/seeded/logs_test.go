package seeded

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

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
	// acknowledgedSendTime is when the last of those appends was sent, and busyTime when one last got BUSY, as time.Durations.
	acknowledgedSendTime, busyTime atomic.Int64
	// periodStartTime begins the current history.Period, and periods has those that have ended.
	periodStartTime time.Duration
	periods         []endedPeriod
	// change precedes the current period, or is nil.
	change *forcedChange
	// maxFirstOffset is the end of the records that retention may have removed.
	maxFirstOffset uint64
	// lostPrefixEnd is the end of the records whose loss the operator has accepted in recoverRestoredLog.
	lostPrefixEnd uint64
	// requestedTrims has the offsets of trimLog that were not refused. One of this period has confirmed minFirstOffset.
	requestedTrims []uint64
	minFirstOffset uint64
	// isRetentionUnknown means that a change of the retention has failed, and may take effect at any time.
	isRetentionUnknown bool
	probeWriter        *history.Writer
	// recoveryCalls has the times of the requests for a forced recovery.
	recoveryCalls []history.Period
	// version3RecoveryCalls has those that may have run below cluster version 4, which uses offsets again (former-offsets).
	version3RecoveryCalls []history.Period

	appendsMutex sync.Mutex
	appends      map[history.ID]*history.Append
	// One goroutine of the consumer writes lookups, and another trims.
	lookups []lookup
	trims   []trimObservation
	// continuations has the same writer as trims.
	continuations []continuation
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
	s.replaceLog(node, log, &weirv1.DeleteLogRequest{Name: log.name, LogId: former.Id})
	s.beginPeriod(log, nil)
}

// replaceLog sends deletion to node and creates log again. It heals the faults if they prevent that.
func (s *scenario) replaceLog(node *virtual.Node, log *logState, deletion *weirv1.DeleteLogRequest) {
	replaceLog := func(ctx context.Context) error {
		_, deleteErr := node.Admin.DeleteLog(ctx, deletion)
		// Cluster version 3 refuses the name of a deleted log.
		s.allowUpgrade()
		createErr := s.createLog(ctx, node, log)
		current, err := node.Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.name})
		if err != nil || current.Id == deletion.LogId {
			return errors.Join(fmt.Errorf("log ID %d has no successor", deletion.LogId), deleteErr, createErr, err)
		}
		return nil
	}
	err := virtual.Retry(s.t.Context(), 2*operationTimeout, replaceLog)
	if err != nil {
		s.logEvent("cannot replace the log yet", "log", log.name, "error", err)
		s.healFaults()
		s.WaitUntil("the log is replaced", replaceLog)
	}
	if !log.isRetentionUnknown {
		log.maxFirstOffset = 0
	}
}
