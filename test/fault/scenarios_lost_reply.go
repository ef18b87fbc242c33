package fault

import (
	"fmt"
	"math/rand/v2"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
)

func init() {
	Register("lost-reply", "a committed append is retried after a failover, a snapshot install and a trim",
		runLostReply)
}

// committedAppend is a request whose caller behaves as if the reply had been lost.
type committedAppend struct {
	request *weirv1.AppendRequest
	offset  uint64
}

// commitAppend stores one record that is deduplicated by an idempotency key or else by a producer's sequence.
func commitAppend(r *Run, log *Log, hasKey bool) committedAppend {
	value := make([]byte, RecordBytes)
	operation := r.History.AddWriter(len(value), true).AddAppend(log.Index, r.Now(), r.Now(), value)
	request := &weirv1.AppendRequest{Log: log.Name, Records: []*weirv1.Record{{Value: value}}}
	if hasKey {
		request.IdempotencyKey = fmt.Sprint("key-", rand.Uint64())
	} else {
		request.Producer = &weirv1.Producer{Id: rand.Uint64() | 1}
	}
	response := sendUntilAcknowledged(r, log, request)
	operation.Outcome, operation.Offset, operation.EndTime = history.Acknowledged, response.Offset, r.Now()
	return committedAppend{request, response.Offset}
}

func sendUntilAcknowledged(r *Run, log *Log, request *weirv1.AppendRequest) (response *weirv1.AppendResponse) {
	r.WaitUntil(CallTimeout, "the append is acknowledged", func() (err error) {
		response, err = Call(r, r.GetLogService(r.FindLeader(log)).Append, request)
		return err
	})
	return response
}

// retryAfterFailover kills the leader, retries appends at successor, and restarts the former leader.
func retryAfterFailover(r *Run, log *Log, successor *Node, situation string, appends ...committedAppend) {
	leader := r.FindLeader(log)
	if leader == successor {
		leader = r.ListOtherNodes(successor)[0]
	}
	endOffset := r.FetchReplica(r.FindLeader(log), log).GetNextOffset()
	r.Kill(leader)
	r.TransferLeader(log, successor)
	for _, original := range appends {
		response := sendUntilAcknowledged(r, log, original.request)
		growth := r.FetchReplica(r.FindLeader(log), log).GetNextOffset() - endOffset
		r.Require(response.Offset == original.offset && response.Duplicate &&
			growth == 0, "original offset and one copy "+situation,
			"hasKey=%t offset=%d expectedOffset=%d duplicate=%t newRecords=%d", original.request.IdempotencyKey != "", response.Offset, original.offset, response.Duplicate, growth)
	}
	r.Restart(leader)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), leader)
}

func runLostReply(r *Run) {
	const retentionBytes = 2 * MiB
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB})
	log := r.CreateNamedLogs(&weirv1.CreateLogsRequest{
		Names: []string{"log-0"}, Settings: &weirv1.LogSettings{IdempotencyWindowMs: uint64(time.Hour.Milliseconds())},
	})[0]
	r.fillLog(log, 64*KiB)
	_, b, _ := r.FindRoles(log)
	retryAfterFailover(r, log, b, "after a failover", commitAppend(r, log, false), commitAppend(r, log, true))

	// C learns of these two appends only from a snapshot.
	_, _, c := r.FindRoles(log)
	r.Kill(c)
	appends := []committedAppend{commitAppend(r, log, false), commitAppend(r, log, true)}
	r.fillLog(log, 8*MiB)
	countSnapshots := r.TrackCounter(MetricSnapshotsInstalled, c)
	r.Restart(c)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c)
	snapshotCount := countSnapshots()
	r.Require(snapshotCount > 0, "the follower installs a snapshot", "%d", snapshotCount)
	retryAfterFailover(r, log, c, "after a snapshot", appends...)
	r.CheckHistory(r.Logs, "history before the trim")

	log = r.CreateNamedLogs(&weirv1.CreateLogsRequest{
		Names: []string{"log-1"}, Settings: &weirv1.LogSettings{RetentionBytes: retentionBytes},
	})[0]
	r.fillLog(log, 64*KiB)
	appends = []committedAppend{commitAppend(r, log, false)}
	r.fillLog(log, 3*retentionBytes)
	appends = append(appends, commitAppend(r, log, true))
	r.fillLog(log, 2*retentionBytes)
	r.WaitUntil(CallTimeout, "retention removes both appends", func() error {
		if replica := r.FetchReplica(r.FindLeader(log), log); replica.GetFirstOffset() <= appends[1].offset {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
	_, b, _ = r.FindRoles(log)
	retryAfterFailover(r, log, b, "after a trim", appends...)
}
