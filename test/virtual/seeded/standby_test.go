package seeded

// This file draws faults while a voter fetches its history on standby, and checks H1 to H3 on the disks meanwhile.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"

	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// standbyLoadBytes is the write rate, which must exceed the minimum rate of a fetch. The other logs get far less.
	standbyLoadBytes    = 3 << 20
	standbyRecordBytes  = 64 << 10
	standbyLoadDuration = 20 * time.Second
	// standbyAbsence makes the others compact what the follower lacks, and ends before a loan.
	standbyAbsence = 8 * time.Second
	standbyTimeout = 5 * time.Second
)

// interruptStandby brings a follower of a new, busy log back on a slow disk. The load reads back every append.
func (s *scenario) interruptStandby() {
	s.restoreHealth()
	load := loadgen.Config{
		Logs: 1, LogPrefix: fmt.Sprintf("standby-%d-", s.getTime().Milliseconds()), Duration: standbyLoadDuration,
		Rate: standbyLoadBytes / standbyRecordBytes, RecordBytes: standbyRecordBytes, IdempotencyKeys: true, Verify: true,
	}
	log := &logState{name: load.FormatLogName(0)}
	s.WaitUntil(log.name+" exists", func(ctx context.Context) error {
		_, err := s.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{log.name}, IfAbsent: true})
		return err
	})
	stopCopyChecks := s.startCopyChecks(ids.LogID(s.describeSettledLog(log).Id))
	endTime := time.Now().Add(load.Duration)
	// The load repeats no call that meets a connection from before a power loss.
	waitForResult := s.StartLoadFrom(s.NewClient(virtual.ClientHost), load)
	replicas := s.FindReplicas(log.name)
	follower := replicas[len(replicas)-1]
	s.crashNodes(follower)
	time.Sleep(standbyAbsence)
	s.startNode(follower)
	s.setDiskSpeed(follower, disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: standbyLoadBytes * int64(17+s.random.IntN(10)) / 10})
	s.t.Logf("isOnStandby=%v", s.waitForStandby(follower))
	for time.Until(endTime) > 4*time.Second {
		s.sleepBetween(0, 2*time.Second)
		victim := drawElement(s.random, replicas...)
		drawElement(s.random,
			func() { s.crashNodes(victim) }, func() { s.freezeNode(victim) }, func() { s.hangDisk(victim) },
			func() { s.isolateNodes([]*virtual.Node{victim}) }, func() { s.fillDisk(victim) },
			func() { s.crashNodes(follower); s.startNode(follower) },
			func() { s.moveReplicaOfLog(log) }, s.crashAllNodes, s.schedulePowerLoss, s.degradeLink,
		)()
		s.sleepBetween(0, 2*time.Second)
	}
	s.restoreHealth()
	waitForResult()
	s.describeSettledLog(log)
	stopCopyChecks()
	s.WaitUntil("the replicas agree", s.CompareReplicas)
	s.WaitUntil(log.name+" is deleted", func(ctx context.Context) error {
		_, err := s.Admin().DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log.name, SkipUpload: true})
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
}

// waitForStandby returns false after standbyTimeout, as below cluster version 4.
func (s *scenario) waitForStandby(node *virtual.Node) bool {
	for deadline := time.Now().Add(standbyTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(s.listHostedReplicas(node), func(replica *weirv1.ReplicaStatus) bool { return replica.State == "standby" }) {
			return true
		}
	}
	return false
}
