package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// verifyStallTimeout is how long Verify waits for logs none of which makes progress.
	verifyStallTimeout = 10 * time.Second
	// hashTimeout bounds a hash request whose caller set no deadline.
	hashTimeout = 24 * time.Hour
	// hashAttempts allows for retention or a move that removes data while it is hashed.
	hashAttempts        = 3
	maxConcurrentHashes = 8
)

// verification is the state of one log during Verify.
type verification struct {
	log *catalog.Log
	// target is nil until a leader has told its commit point.
	target *weirv1.HashRange
	// failure is empty once the present step has passed.
	failure string
}

// Verify checks that each log has all its voters, that each has applied what was committed when the call
// began and lacks no range, and that their stored records agree. It waits for replicas as long as they make progress.
// Without names it also checks the catalog, which CheckedCount leaves out, and skips logs that are deleted meanwhile.
func (s *Service) Verify(ctx context.Context, request *weirv1.VerifyRequest) (*weirv1.VerifyResponse, error) {
	local, err := s.readCatalogCopy(ctx)
	if err != nil {
		return nil, err
	}
	response := &weirv1.VerifyResponse{}
	var logs []*catalog.Log
	if len(request.Logs) == 0 {
		// The local copy may lack logs.
		if _, err := s.cluster.SyncCatalog(ctx); err != nil {
			response.Failures = append(response.Failures, &weirv1.VerifyFailure{
				Log: catalog.CatalogLogName, Message: "the list of logs may be incomplete: " + err.Error(),
			})
		} else {
			logs = append(logs, s.cluster.Catalog().Log(ids.CatalogLog))
		}
		userLogs := s.cluster.Catalog().Logs()
		logs = append(logs, userLogs...)
		response.CheckedCount = uint32(len(userLogs))
	} else {
		names := slices.Compact(slices.Sorted(slices.Values(request.Logs)))
		logs = make([]*catalog.Log, len(names))
		for i, name := range names {
			logs[i], err = findLog(local.state, name)
			if err != nil {
				return nil, local.convertAbsence(err)
			}
		}
		response.CheckedCount = uint32(len(logs))
	}
	all := make([]*verification, len(logs))
	for i, log := range logs {
		all[i] = &verification{log: log}
	}
	pending := all
	for range hashAttempts {
		s.waitForReplicas(ctx, pending)
		pending = s.compareHashes(ctx, selectVerifications(pending, true))
	}
	for _, failed := range selectVerifications(all, false) {
		if len(request.Logs) == 0 && s.cluster.Catalog().IsLogDeleted(failed.log.ID) {
			response.CheckedCount--
			continue
		}
		response.Failures = append(response.Failures, &weirv1.VerifyFailure{
			Log: failed.log.Name, Message: failed.failure,
		})
	}
	return response, nil
}

func selectVerifications(verifications []*verification, passed bool) []*verification {
	return slices.DeleteFunc(slices.Clone(verifications), func(v *verification) bool { return (v.failure == "") != passed })
}

// waitForReplicas returns once every log's voters have applied its target, or none has advanced for
// verifyStallTimeout, or half of the caller's time is gone. The logs that are not ready keep a failure.
func (s *Service) waitForReplicas(ctx context.Context, pending []*verification) {
	deadline, hasDeadline := ctx.Deadline()
	deadline = deadline.Add(-time.Until(deadline) / 2)
	progress := map[replicaKey]uint64{}
	startTime := time.Now()
	progressAt := time.Now()
	for len(pending) > 0 {
		state := s.cluster.Catalog()
		isDeleted := func(v *verification) bool { return state.IsLogDeleted(v.log.ID) }
		for _, v := range pending {
			if isDeleted(v) {
				v.failure = "the log has been deleted"
			}
		}
		pending = slices.DeleteFunc(slices.Clone(pending), isDeleted)
		logs := make([]*catalog.Log, len(pending))
		for i, v := range pending {
			v.log = cmp.Or(state.Log(v.log.ID), v.log)
			logs[i] = v.log
		}
		surveyed := s.surveyLogs(ctx, state, logs)
		for _, v := range pending {
			view := surveyed.viewLog(v.log)
			v.failure = cmp.Or(v.checkReplicas(view), checkRollbackMarks(surveyed, v.log))
			if view.isLoanEnding() && time.Since(startTime) < controller.MaxReturnDelay {
				progressAt = time.Now()
			}
			for _, status := range view.replicas {
				key := replicaKey{v.log.ID, ids.ReplicaID(status.ReplicaId)}
				position := status.AppliedIndex + status.Recovery.GetReceivedBytes()
				isBehind := status.AppliedIndex < v.target.GetAppliedIndex()
				if !isBehind {
					position = status.MissingHistoryBytes
				}
				if status.State != stateUnreachable && (isBehind || position > 0) && position != progress[key] {
					progress[key], progressAt = position, time.Now()
				}
			}
		}
		pending = selectVerifications(pending, false)
		if len(pending) == 0 || time.Since(progressAt) > verifyStallTimeout ||
			(hasDeadline && time.Now().After(deadline)) ||
			!timer.Wait(ctx, pollInterval) {
			return
		}
	}
}

// checkReplicas returns why the log is not ready to be hashed, or "".
func (v *verification) checkReplicas(view *logView) string {
	if !view.isAvailable() {
		return view.describeProblem()
	}
	if v.target == nil {
		v.target = &weirv1.HashRange{
			LogId: uint64(v.log.ID), EndOffset: view.newest.NextOffset, AppliedIndex: view.newest.CommitIndex,
		}
	}
	if v.log.Moving {
		return "replicas are moving"
	}
	if len(v.log.Voters) != v.log.ReplicaCount || int(view.leader.VoterCount) != v.log.ReplicaCount {
		return fmt.Sprintf("the log has %d voters, expected %d", view.leader.VoterCount, v.log.ReplicaCount)
	}
	for _, status := range view.replicas {
		switch {
		case status.State == stateUnreachable || status.State == stateSuspect:
			return fmt.Sprintf("the replica on %s is %s", status.Node, status.State)
		case status.AppliedIndex < v.target.AppliedIndex:
			return fmt.Sprintf("the replica on %s is %s and has applied index %d of %d",
				status.Node, status.State, status.AppliedIndex, v.target.AppliedIndex)
		case status.LacksHistory:
			return describeMissingHistory(status)
		case status.Role == string(replica.RoleLearner):
			return fmt.Sprintf("the replica on %s is not a voter", status.Node)
		}
		v.target.FirstOffset = min(max(v.target.FirstOffset, status.FirstOffset), v.target.EndOffset)
	}
	return ""
}

// checkRollbackMarks returns why a replica of log would be suspect after a restart, or "".
func checkRollbackMarks(surveyed *survey, log *catalog.Log) string {
	for _, id := range log.VoterNodes() {
		if surveyed.nodes[id].GetRollbackPossible() {
			return fmt.Sprintf("the data directory of %s may be an old copy, and not all its replicas are confirmed",
				surveyed.state.NodeName(id))
		}
	}
	return ""
}

// callComputeHashes falls back to a new connection, like the status calls by which the node was found running.
func (s *Service) callComputeHashes(
	ctx context.Context, id ids.NodeID, request *weirv1.ComputeHashesRequest,
) (*weirv1.ComputeHashesResponse, error) {
	client, err := s.dialNode(id)
	if err != nil {
		return nil, err
	}
	response, err := client.ComputeHashes(ctx, request)
	if grpcstatus.Code(err) != codes.Unavailable {
		return response, err
	}
	connection, err := s.cluster.DialNewConnection(id)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return weirv1.NewAdminServiceClient(connection).ComputeHashes(ctx, request)
}

// compareHashes sets the failure of each log whose hashes differ or are missing, and returns the latter.
func (s *Service) compareHashes(ctx context.Context, verifications []*verification) (incomplete []*verification) {
	ranges := map[ids.NodeID][]*weirv1.HashRange{}
	for _, v := range verifications {
		for _, voter := range v.log.Voters {
			ranges[voter.Node()] = append(ranges[voter.Node()], v.target)
		}
	}
	hashes, errs := rpc.CallNodes(ctx, slices.Collect(maps.Keys(ranges)), hashTimeout,
		func(ctx context.Context, id ids.NodeID) (map[ids.LogID]*weirv1.ReplicaHash, error) {
			response, err := s.callComputeHashes(ctx, id, &weirv1.ComputeHashesRequest{Ranges: ranges[id]})
			byLog := map[ids.LogID]*weirv1.ReplicaHash{}
			for _, hash := range response.GetHashes() {
				byLog[ids.LogID(hash.LogId)] = hash
			}
			return byLog, err
		})
	state := s.cluster.Catalog()
	for _, v := range verifications {
		nodes := v.log.VoterNodes()
		for _, id := range nodes {
			actual := hashes[id][v.log.ID]
			expected := hashes[nodes[0]][v.log.ID]
			if actual == nil || actual.Error != "" {
				v.failure = fmt.Sprintf("the replica on %s has no hash: %s",
					state.NodeName(id), cmp.Or(actual.GetError(), grpcstatus.Convert(errs[id]).Message()))
				incomplete = append(incomplete, v)
				break
			}
			if !bytes.Equal(actual.Hash, expected.Hash) {
				v.failure = fmt.Sprintf("records [%d, %d) have hash %x on %s and %x on %s",
					v.target.FirstOffset, v.target.EndOffset, expected.Hash, state.NodeName(nodes[0]), actual.Hash, state.NodeName(id))
				break
			}
		}
	}
	return incomplete
}

// ComputeHashes hashes ranges of this node's replicas from disk.
func (s *Service) ComputeHashes(
	ctx context.Context, request *weirv1.ComputeHashesRequest,
) (*weirv1.ComputeHashesResponse, error) {
	local, err := s.getLocalNode()
	if err != nil {
		return nil, err
	}
	hashes := make([]*weirv1.ReplicaHash, len(request.Ranges))
	var group errgroup.Group
	group.SetLimit(maxConcurrentHashes)
	for i, hashRange := range request.Ranges {
		group.Go(func() error {
			hash, err := local.ComputeHash(ctx, ids.LogID(hashRange.LogId), hashRange.AppliedIndex, hashRange.EndOffset)
			hashes[i] = &weirv1.ReplicaHash{LogId: hashRange.LogId, Hash: hash}
			if err != nil {
				hashes[i].Error = err.Error()
			}
			return nil
		})
	}
	return &weirv1.ComputeHashesResponse{Hashes: hashes}, group.Wait()
}
