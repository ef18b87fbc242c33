package server

// This file has what an append stream does if the node is its client's entry node; see package entry.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/connlimit"
)

const (
	// maxDirectClients is the estimated number of clients in the cluster up to which a new one connects to every node.
	maxDirectClients = 128
	// A stream gets standbyAddressCount other nodes every standbyAddressInterval.
	standbyAddressCount    = 4
	standbyAddressInterval = 30 * time.Second
	// refusalMemory is how long after its last refusal an entry node asks its publishers to write less often.
	refusalMemory = 200 * time.Millisecond
)

var (
	errUnresolvedName  = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "the entry node knows no log of this name")
	errEntryOverloaded = newBusyError("the entry node is overloaded")
	errNoForwarding    = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node forwards streamed appends only from cluster version %d on", ids.ClusterVersion4)
)

// isEntryStream decides on the weirv1.EntryHeader of a new stream. Clients that start together have one connection
// each until they get this answer, so the node counts as if it had its share of them. That includes those that wait for
// their handshakes, behind which the further connections of a direct client would queue.
func (s *logService) isEntryStream(ctx context.Context) bool {
	values := metadata.ValueFromIncomingContext(ctx, weirv1.EntryHeader)
	if !slices.Contains(values, weirv1.EntryOptional) {
		return slices.Contains(values, weirv1.EntryRequired)
	}
	state := s.cluster.Catalog()
	clientCount := int(s.heartbeats.streamCount.Load()) + connlimit.FindConnection(ctx).CountAnonymousConnections()
	return state.ClusterVersion() >= ids.ClusterVersion4 && clientCount*len(state.NodeIDs()) >= maxDirectClients
}

// resolveName gives request the ID of the log that it names, and queues the log's route for the client.
func (a *appendStream) resolveName(state *catalog.State, request *weirv1.StreamAppend) error {
	if err := a.caller.CheckRevocation(state); err != nil {
		return err
	}
	if !a.caller.HasRight(catalog.RightAppend, request.Log) {
		return errAppendDenied
	}
	log := state.LogByName(request.Log)
	if log == nil || catalog.IsInternalLog(log.Name) || (request.LogIdLimit != 0 && uint64(log.ID) >= request.LogIdLimit) {
		return errUnresolvedName
	}
	request.Log = ""
	request.LogIdLimit = 0
	request.LogId = uint64(log.ID)
	request.RecoveryGeneration = cmp.Or(request.RecoveryGeneration, log.ComputeRecoveryGeneration())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if last := len(a.namedLogs) - 1; last < 0 || a.namedLogs[last] != log {
		a.namedLogs = append(a.namedLogs, log)
	}
	return nil
}

// forwardAppend passes request, which the caller may send, to its log's leader on another node.
func (a *appendStream) forwardAppend(state *catalog.State, request *weirv1.StreamAppend, nowMs uint64, queueDelay time.Duration) {
	logID := ids.LogID(request.LogId)
	switch {
	case state.ClusterVersion() < ids.ClusterVersion4:
		a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errNoForwarding}})
	case state.IsLogDeleted(logID):
		a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errLogDeleted}})
	case queueDelay >= admission.MaxQueueDelay:
		a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errEntryOverloaded}})
	default:
		request.TokenHash = a.caller.GetTokenHash()
		a.service.entries.Forward(request, a.service.clock.convertSendTime(nowMs, cmp.Or(request.SendTimeMs, nowMs)), a)
	}
}

// hasRecentRefusal reports whether results, or those of any entry stream within refusalMemory, have a BUSY error. Admission
// leaves its state of overload seconds later, and the publishers would delay their appends until then.
func (s *logService) hasRecentRefusal(results []*weirv1.AppendResult, now time.Duration) bool {
	isBusy := func(result *weirv1.AppendResult) bool {
		return result.Error.GetCode() == weirv1.ErrorCode_ERROR_CODE_BUSY
	}
	if slices.ContainsFunc(results, isBusy) {
		s.refusalTime.Store(int64(now))
	}
	return now-time.Duration(s.refusalTime.Load()) < refusalMemory
}

// getsNotices reports whether the stream's responses have led_log_ids.
func (a *appendStream) getsNotices() bool { return a.isVersioned && !a.isEntry }

// setEntryFields requires a.mutex.
func (a *appendStream) setEntryFields(response *weirv1.AppendStreamResponse, now time.Duration) {
	state := a.service.cluster.Catalog()
	response.IsEntry = true
	// An active publisher has two entry streams.
	response.PublisherCount = uint32(a.service.entryStreamCount.Load()*int64(state.CountStayingNodes())+1) / 2
	response.NextLogId = uint64(state.NextLogID)
	response.StreamCount = uint32(a.service.heartbeats.streamCount.Load())
	if localNode := a.service.localNode(); localNode != nil {
		for _, log := range a.namedLogs {
			route := &weirv1.Route{Log: log.Name}
			fillRoute(route, state, localNode, log)
			response.Routes = append(response.Routes, route)
		}
	}
	a.namedLogs = nil
	if now >= a.nextStandbyTime {
		a.nextStandbyTime = now + standbyAddressInterval
		response.StandbyAddresses = listStandbyAddresses(state, a.service.cluster.NodeID())
	}
}

// listStandbyAddresses returns random members that would not fail together with self.
func listStandbyAddresses(state *catalog.State, self ids.NodeID) (addresses []string) {
	ownZone := ""
	if member := state.Node(self); member != nil {
		ownZone = member.CanonicalZone()
	}
	members := slices.DeleteFunc(state.Nodes(), func(member *catalog.Node) bool { return member.ID == self || member.IsLeaving() })
	isInOwnZone := func(member *catalog.Node) bool { return member.CanonicalZone() == ownZone }
	if others := slices.DeleteFunc(slices.Clone(members), isInOwnZone); len(others) > 0 {
		members = others
	}
	for _, index := range rand.Perm(len(members))[:min(len(members), standbyAddressCount)] {
		addresses = append(addresses, members[index].Address)
	}
	return addresses
}
