package fault

// This file has the scenarios in which a replica gets the whole log before it votes.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func init() {
	Register("s2-whole", "s2 without a tail", runInterruptedSnapshot)
	Register("snapshot-outlasts-log", "one transfer spans several WAL truncations", runSnapshotOutlastsLog)
}

// wholeSnapshotArgument keeps a paused voter from taking a tail. It limits no writer while the transfer gains on them.
const wholeSnapshotArgument = "--throttle-writers"

// waitUntilReplicating waits until C has installed its snapshots, and compares the bytes that it received with the
// length of its stream at that moment. Indexes are rebuilt by the receiver, so they add to neither.
func (u *catchUp) waitUntilReplicating(r *Run) {
	isReplicating := func(replica *weirv1.ReplicaStatus) bool {
		return replica.GetState() == "replicating" && replica.GetRecovery() == nil &&
			replica.GetAppliedBytes() >= u.initialBytes
	}
	var receivedBytes, neededBytes int64
	for deadline := r.Now() + r.getRecoveryTimeout(); ; r.Sleep(20 * time.Millisecond) {
		replica := r.FetchReplica(u.c, u.log)
		if isReplicating(replica) {
			// Another round may begin at any time. Its chunks count as received before they extend the stream.
			receivedBytes = r.FetchCounter(MetricSnapshotBytes, u.c)
			replica = r.FetchReplica(u.c, u.log)
			if isReplicating(replica) {
				neededBytes = int64(replica.GetStreamEndByte())
				break
			}
		}
		if r.Now() > deadline {
			r.Fatalf("%s does not replicate after timeout=%v: replica=%v", u.c.Name, r.getRecoveryTimeout(), replica)
		}
	}
	excessPercent := 100 * float64(receivedBytes-neededBytes) / float64(neededBytes)
	// A large deficit would mean that the counter misses bytes.
	r.Require(excessPercent >= -10 && excessPercent <= 2, "bytes received exceed bytes needed by <= 2% (I7)",
		"%+.2f%%: %s received, %s needed", excessPercent, formatMiB(receivedBytes), formatMiB(neededBytes))
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), u.c)
}

func runInterruptedSnapshot(r *Run) {
	u := prepareCatchUp(r, r.SelectDuration(12*time.Second, 489*time.Second), wholeSnapshotArgument)
	diskBytes := getDiskLimit(r)
	startTime := r.Now()
	idealTime := u.startReceiver(r, diskBytes)
	sleepUntil := func(percent time.Duration) { r.Sleep(startTime + idealTime*percent/100 - r.Now()) }

	sleepUntil(30)
	u.checkLagFalls(r, r.Target)
	r.Kill(u.c)
	r.RestartWithFaults(u.c, NewDiskLimit(diskBytes))

	sleepUntil(50)
	source := u.a
	if recovery := r.FetchReplica(u.c, u.log).GetRecovery(); recovery.GetSourceNode() == u.b.Name {
		source = u.b
	}
	r.SetFaults(&Faults{DropFrom: ListNames(u.c), DropTo: ListNames(u.c)}, source)
	sleepUntil(65)
	r.ClearFaults(source)

	sleepUntil(70)
	u.changeLeader(r)

	u.waitUntilReplicating(r)
	elapsed := r.Now() - startTime
	pauseCount := r.TrackCounter(MetricPauses, u.c)
	r.Sleep(Select(r, 0, 10*time.Second))
	r.StopLoads()
	r.ExpectAtFullSize(elapsed <= idealTime*13/10, "converges within 1.3 x S/(R - W)", "%.1f s = %.2f x %.1f s",
		elapsed.Seconds(), elapsed.Seconds()/idealTime.Seconds(), idealTime.Seconds())
	r.Note("pauses after it converged", "%d", pauseCount())
	r.ExpectNoMiss(u.load, Window{})
	r.ExpectLatency(Summarize(Window{From: startTime}, u.load), 20*time.Millisecond, "during the catch-up")
	r.ClearFaults(u.c)
}

func runSnapshotOutlastsLog(r *Run) {
	u := prepareCatchUp(r, r.SelectDuration(10*time.Second, time.Minute), wholeSnapshotArgument)
	u.startReceiver(r, getDiskLimit(r))
	u.waitUntilReplicating(r)
	// Under I2, the leader has truncated its log at least once for each backlog limit that it committed.
	limitCount := float64(r.FetchReplica(u.a, u.log).GetCommittedBytes()-u.initialBytes) / float64(r.getBacklogLimit())
	r.Require(limitCount >= 2, "the transfer spans several truncations", "the log grew by %.1f backlog limits",
		limitCount)
	r.StopLoads()
	r.ExpectNoMiss(u.load, Window{})
	r.ClearFaults(u.c)
}
