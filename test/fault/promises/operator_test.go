package promises

// This file has what happens beside the load and the nodes' faults: deletions, attempts on a protected log, and faults of the store.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/fault"
)

// startOperator returns the function that ends its actions, after which every log exists and the store works.
func (w *workload) startOperator(proxy *storetest.Proxy) (stop func()) {
	r := w.run
	ctx, cancel := context.WithCancel(r.Context())
	var actors sync.WaitGroup
	repeat := func(meanInterval time.Duration, action func()) {
		actors.Go(func() {
			for isRunning := sleep(ctx, rand.N(time.Second)); isRunning; isRunning = sleep(ctx, rand.N(2*meanInterval)) {
				action()
			}
		})
	}
	var refusalCount atomic.Int64
	for _, log := range w.logs {
		if log.isUndeleted || log.isRecreated {
			repeat(15*time.Second, func() { w.deleteAndRevive(log) })
		} else if log.settings.GetProtected() {
			repeat(time.Second, func() { refusalCount.Add(w.attemptDestruction(log)) })
		}
	}
	repeat(2*time.Second, w.deleteArchivesOfOldDisks)
	storeFaults := map[string]storetest.Fault{
		"refuses": storetest.Reject(http.StatusServiceUnavailable, "SlowDown"), "hangs": storetest.Hang, "loses responses": storetest.LoseResponse,
		"loses requests": storetest.LoseRequest,
	}
	repeat(30*time.Second, func() {
		for name, storeFault := range storeFaults {
			r.Note("the store "+name, "")
			proxy.SetDefaultFault(storeFault)
			break // The order of a map is random.
		}
		sleep(ctx, rand.N(fault.Select(r, 3*time.Second, 20*time.Second)))
		proxy.SetDefaultFault(storetest.Forward)
		r.Note("the store works", "")
	})
	return func() {
		cancel()
		actors.Wait()
		r.Note("refusals of the protected log", "%d", refusalCount.Load())
	}
}

// deleteArchivesOfOldDisks deletes what a node with an old disk keeps of a moved log, and what keeps the cluster degraded. The
// transcript shows whether the log has those records.
func (w *workload) deleteArchivesOfOldDisks() {
	ctx, cancel := context.WithTimeout(w.run.Context(), callTimeout)
	defer cancel()
	admin := weirv1.NewAdminServiceClient(drawElement(w.connections))
	status, _ := admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{OmitReplicas: true}, failFast) // The node may be down.
	for _, archive := range status.GetStatus().GetArchives() {
		if archive.Cause == "restore" {
			_, err := admin.DeleteArchive(ctx, &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id}, failFast)
			w.run.Note("archive deleted", "%v, err=%v", archive, err)
		}
	}
}

// repeatUntil returns a call that spans all attempts up to the first that succeeds or has finalCode.
func (w *workload) repeatUntil(log *logSpec, finalCode weirv1.ErrorCode, send func(context.Context) error) call {
	startTime := w.run.Now()
	for {
		attempt := w.timeCall(log, viaGRPC, fault.CallTimeout, send)
		attempt.startTime = startTime
		if attempt.failure == nil || attempt.failure.Code == finalCode || !sleep(w.run.Context(), 500*time.Millisecond) {
			return attempt
		}
		if attempt.endTime > startTime+fault.HealthTimeout {
			w.run.Require(false, "an operator's request succeeds", "%s", attempt.describe())
			return attempt
		}
	}
}

func (w *workload) deleteAndRevive(log *logSpec) {
	r := w.run
	admin := r.Client.Admin()
	var logID uint64
	w.repeatUntil(log, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, func(ctx context.Context) error {
		description, err := admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.name})
		logID = description.GetId()
		if description.GetCatalogUnconfirmed() {
			return context.DeadlineExceeded
		}
		return err
	})
	var absent absence
	log.changeCount.Add(1)
	defer log.changeCount.Add(1)
	absent.deletion = w.repeatUntil(log, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, func(ctx context.Context) error {
		_, err := admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log.name, LogId: logID})
		return err
	})
	r.Note("deleted", "log=%s id=%d failure=%v", log.name, logID, absent.deletion.failure)
	sleep(r.Context(), rand.N(2*time.Second))
	absent.creation = w.repeatUntil(log, weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS, func(ctx context.Context) error {
		if log.isRecreated {
			_, err := admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{log.name}})
			return err
		}
		response, err := admin.UndeleteLog(ctx, &weirv1.UndeleteLogRequest{Name: log.name})
		if err == nil && (!response.Whole || response.DeletedLogId != logID) {
			r.Require(false, "an undeleted log is whole", "logID=%d response=%v", logID, response)
		}
		return err
	})
	r.Note("created or undeleted", "log=%s failure=%v", log.name, absent.creation.failure)
	addCall(w.transcript, &w.absences, absent)
}

// attemptDestruction sends one request that a protected log must refuse, and returns 1 if the refusal has arrived.
func (w *workload) attemptDestruction(log *logSpec) (refusalCount int64) {
	admin := weirv1.NewAdminServiceClient(drawElement(w.connections))
	requestIndex := rand.IntN(6)
	attempt := w.timeCall(log, viaGRPC, callTimeout, func(ctx context.Context) (err error) {
		switch requestIndex {
		case 0:
			_, err = admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: log.name, Force: rand.IntN(2) == 0}, failFast)
		case 1:
			_, err = admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: log.name, RetentionBytes: new(uint64(fault.MiB)), Confirm: true}, failFast)
		case 2:
			_, err = admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: log.name, ReplicaCount: new(uint32(1)), Confirm: true}, failFast)
		case 3:
			err = drawElement(w.httpClients).sendRequest(ctx, http.MethodDelete, log.name+"?force=true", nil, &weirv1.DeleteLogResponse{})
		case 4:
			request := kmsg.NewPtrDeleteTopicsRequest()
			request.TopicNames = []string{log.topic}
			request.Topics = []kmsg.DeleteTopicsRequestTopic{{Topic: &log.topic}}
			response, err := request.RequestWith(ctx, w.kafkaClient)
			if err != nil {
				return err
			}
			return convertKafkaRefusal(response.Topics[0].ErrorCode)
		default:
			request := kmsg.NewPtrDeleteRecordsRequest()
			request.Topics = []kmsg.DeleteRecordsRequestTopic{{Topic: log.topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 1}}}}
			response, err := request.RequestWith(ctx, w.kafkaClient)
			if err != nil {
				return err
			}
			return convertKafkaRefusal(response.Topics[0].Partitions[0].ErrorCode)
		}
		return err
	})
	if attempt.failure == nil {
		w.run.Require(false, "a protected log refuses its destruction", "requestIndex=%d %s", requestIndex, attempt.describe())
	}
	if attempt.failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION {
		return 1
	}
	return 0
}

func convertKafkaRefusal(code int16) error {
	if code == kerr.PolicyViolation.Code {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "%v", kerr.PolicyViolation)
	}
	return kerr.ErrorForCode(code)
}
