package seeded

// This file logs the states of the replicas and their transfers, for the diagnosis of a failed seed.

import (
	"context"
	"fmt"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const replicaSampleInterval = 250 * time.Millisecond

// startReplicaSampling logs the replicas of each node that answers, whenever they have changed, until stop is called.
func (s *scenario) startReplicaSampling() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var samplers sync.WaitGroup
	for _, node := range s.listActiveNodes() {
		samplers.Go(func() {
			lastSamples := map[uint64]string{}
			for timer.Wait(ctx, replicaSampleInterval) {
				status, _ := node.Admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{}) // A faulty node has no sample.
				for _, replica := range status.GetReplicas() {
					if sample := formatReplica(replica); sample != lastSamples[replica.LogId] {
						lastSamples[replica.LogId] = sample
						s.logEvent("samples", "node", node.Name, "log", replica.LogId, "replica", sample)
					}
				}
			}
		})
	}
	return func() {
		cancel()
		samplers.Wait()
	}
}

func formatReplica(status *weirv1.ReplicaStatus) string {
	return fmt.Sprintf("%s %s term=%d leader=%s last=%d commit=%d applied=%d backlog=%d source=%s lacks_history=%t stall=%s",
		status.Role, status.State, status.Term, status.Leader, status.LastIndex, status.CommitIndex, status.AppliedIndex,
		status.BacklogEntries, status.Recovery.GetSourceNode(), status.LacksHistory, status.StallCause)
}

// logTransferStacks logs where the goroutines of the transfers and the stores wait. It includes those of the seeds that run in parallel.
func (s *scenario) logTransferStacks() {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Builder never fails.
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, "/peer/snapshot.") || strings.Contains(stack, "/peer/transfer.") || strings.Contains(stack, "/storage/engine.") {
			s.t.Log(stack)
		}
	}
}
