package backup

// This file makes a leader upload segment objects before their usual size or age.

import (
	"context"
	"maps"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// RequestSegment makes the segment objects of log reach offset soon, so that a trim need not wait for their usual size or age.
// It does not block. It has no effect until the node has captured the log as its leader, so the caller repeats it.
func (s *Service) RequestSegment(log ids.LogID, offset uint64) {
	s.progress.updateProgress(log, s.progress.getProgress(log).history, func(p *logProgress) {
		p.requestedOffset = max(p.requestedOffset, offset)
	})
	s.requestSegments()
}

// RequestRepair makes the leaders of logs upload again what the store has lost or damaged of them. It does not wait for that.
func (s *Service) RequestRepair(ctx context.Context, logs []ids.LogID) {
	state, logsByNode := s.member.Catalog(), map[ids.NodeID][]uint64{}
	for _, id := range logs {
		if log := state.Log(id); log != nil {
			for _, voter := range log.Voters {
				logsByNode[voter.Node()] = append(logsByNode[voter.Node()], uint64(id))
			}
		}
	}
	s.sendUploadRequests(ctx, logsByNode, weirv1.RequestUploadsRequest_REASON_REPAIR)
}

// sendUploadRequests ignores the nodes that fail, such as those of v0.4.0.
func (s *Service) sendUploadRequests(ctx context.Context, logsByNode map[ids.NodeID][]uint64, reason weirv1.RequestUploadsRequest_Reason) {
	rpc.CallNodes(ctx, slices.Collect(maps.Keys(logsByNode)), tailInterval, func(ctx context.Context, id ids.NodeID) (*weirv1.RequestUploadsResponse, error) {
		connection, err := s.member.Connection(id)
		if err != nil {
			return nil, err
		}
		return weirv1.NewAdminServiceClient(connection).RequestUploads(ctx, &weirv1.RequestUploadsRequest{LogIds: logsByNode[id], Reason: reason})
	})
}

// HandleUploadRequest serves weirv1.AdminServiceServer.RequestUploads.
func (s *Service) HandleUploadRequest(ctx context.Context, request *weirv1.RequestUploadsRequest) {
	local := s.member.Node()
	var logs []ids.LogID
	for _, id := range request.LogIds {
		if log := ids.LogID(id); local != nil && log != ids.CatalogLog && local.Leader(log) == s.member.NodeID() {
			logs = append(logs, log)
		}
	}
	switch request.Reason {
	case weirv1.RequestUploadsRequest_REASON_EVICTION:
		for _, log := range logs {
			s.sealForEviction(ctx, log)
		}
	case weirv1.RequestUploadsRequest_REASON_REPAIR:
		s.replaceTails(logs)
		for _, log := range logs {
			s.repairRequests.Store(log, true)
		}
	case weirv1.RequestUploadsRequest_REASON_UNSPECIFIED:
	}
}

// sealForEviction seals the open segment of log, and requests its segment objects. It seals no further one until those exist, so a
// failing store causes no small segments.
func (s *Service) sealForEviction(ctx context.Context, log ids.LogID) {
	local, progress := s.member.Node(), s.progress.getProgress(log)
	if local == nil || progress.term == 0 || progress.requestedIndex > progress.uploads.Segment.Index {
		return
	}
	indexes := make(chan uint64, 1)
	if local.InspectReplica(ctx, log, false, func(r *replica.Replica) { indexes <- r.SealSegment() }) == nil {
		index := <-indexes
		s.progress.updateProgress(log, progress.history, func(p *logProgress) { p.requestedIndex = max(p.requestedIndex, index) })
		s.tiering.tailRequests.scheduleRound() // Its capture shows that the seal is applied.
	}
}
