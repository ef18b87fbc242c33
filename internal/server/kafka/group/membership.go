package group

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

const (
	// MinSessionTimeout and MaxSessionTimeout bound a consumer's session.timeout.ms.
	MinSessionTimeout = time.Second
	MaxSessionTimeout = 30 * time.Minute
	// MaxMembers and maxProtocols bound the time that one request about a group takes.
	MaxMembers   = 2000
	maxProtocols = 16
)

// JoinGroup blocks until the group has its next generation, or ctx ends.
func (s *Service) JoinGroup(
	ctx context.Context, client Client, request *kmsg.JoinGroupRequest,
) *kmsg.JoinGroupResponse {
	response, err := s.joinGroup(ctx, client, request)
	if err != nil {
		return &kmsg.JoinGroupResponse{
			ErrorCode: GetErrorCode(err), Generation: -1, Protocol: new(""), MemberID: request.MemberID,
		}
	}
	return response
}

func (s *Service) joinGroup(
	ctx context.Context, client Client, request *kmsg.JoinGroupRequest,
) (*kmsg.JoinGroupResponse, error) {
	joining, err := newMember(client, request, s.config.LimitBytes/logCount)
	if err != nil {
		return nil, err
	}
	if !s.hasTopicRight(client, catalog.RightCursor, joining.Topics...) ||
		!s.hasTopicRight(client, catalog.RightRead, joining.Topics...) {
		return nil, kerr.GroupAuthorizationFailed
	}
	destination := joining.joinWaiter
	err = s.accessGroup(client, catalog.RightCursor, request.Group, func(g *group, freeBytes int) error {
		if !s.hasGroupRight(client, catalog.RightRead, g) {
			return kerr.GroupAuthorizationFailed
		}
		memberID := strings.Clone(request.MemberID)
		previousID := memberID
		if memberID == "" {
			memberID = rand.Text()
			previousID = g.findInstance(joining.InstanceID)
		} else if _, err := g.findMember(newIdentity(memberID, request.InstanceID, 0)); err != nil {
			return err
		}
		if previous := g.Members[previousID]; previous != nil {
			freeBytes += previous.computeBytes() - len(previous.Assignment) + len(g.ProtocolType)
		} else if len(g.Members) >= MaxMembers {
			return kerr.GroupMaxSizeReached
		}
		if joining.computeBytes()+len(request.ProtocolType) > freeBytes {
			return kerr.GroupMaxSizeReached
		}
		return g.joinMember(memberID, previousID, strings.Clone(request.ProtocolType), joining, time.Now())
	})
	if err != nil {
		return nil, err
	}
	response, err := waitForAnswer(ctx, s, client, destination)
	if ctx.Err() != nil && request.MemberID == "" && joining.InstanceID == "" {
		s.removeAbandonedMember(request.Group, joining)
	}
	return response, err
}

// removeAbandonedMember removes a member that never learned its ID, and so would hold partitions without reading them.
func (s *Service) removeAbandonedMember(name string, abandoned *member) {
	// After an error, the member's session expires instead.
	_ = s.updateGroup(name, func(g *group, _ int) error {
		for memberID, m := range g.Members {
			if m == abandoned {
				g.removeMember(memberID, time.Now())
			}
		}
		return nil
	})
}

func newMember(client Client, request *kmsg.JoinGroupRequest, limitBytes int) (*member, error) {
	const firstSkipAssignmentVersion = 9
	m := &member{
		InstanceID:        strings.Clone(newIdentity("", request.InstanceID, 0).instanceID),
		ClientID:          strings.Clone(client.ID),
		ClientHost:        client.Host,
		SessionTimeout:    time.Duration(request.SessionTimeoutMillis) * time.Millisecond,
		RebalanceTimeout:  time.Duration(request.RebalanceTimeoutMillis) * time.Millisecond,
		canSkipAssignment: request.Version >= firstSkipAssignmentVersion,
		joinWaiter:        make(waiter[*kmsg.JoinGroupResponse], 1),
	}
	m.mayLackID = request.MemberID == "" && m.InstanceID == ""
	if m.RebalanceTimeout <= 0 {
		m.RebalanceTimeout = m.SessionTimeout
	}
	if m.SessionTimeout < MinSessionTimeout || m.SessionTimeout > MaxSessionTimeout {
		return nil, kerr.InvalidSessionTimeout
	}
	if request.ProtocolType == "" || len(request.Protocols) > maxProtocols {
		return nil, kerr.InconsistentGroupProtocol
	}
	for _, p := range request.Protocols {
		topics, err := parseSubscription(request.ProtocolType, p.Metadata,
			limitBytes/elementOverheadBytes-len(m.Topics))
		if err != nil {
			return nil, err
		}
		m.Protocols = append(m.Protocols, protocol{Name: strings.Clone(p.Name), Metadata: bytes.Clone(p.Metadata)})
		topics = append(topics, m.Topics...)
		slices.Sort(topics)
		m.Topics = slices.Clone(slices.Compact(topics))
	}
	return m, nil
}

// parseSubscription reads the start of a consumer's metadata, which all its versions share. The metadata of another
// protocol type is opaque, so it gets the empty name, which requires a right on the whole cluster.
func parseSubscription(protocolType string, metadata []byte, maxTopics int) (topics []string, err error) {
	if protocolType != consumerProtocolType {
		return []string{""}, nil
	}
	reader := kbin.Reader{Src: metadata}
	reader.Int16()
	topicCount := int(reader.ArrayLen())
	if topicCount > maxTopics {
		return nil, kerr.GroupMaxSizeReached
	}
	for range topicCount {
		topics = append(topics, reader.String())
	}
	if !reader.Ok() {
		return nil, kerr.InconsistentGroupProtocol
	}
	return topics, nil
}

func waitForAnswer[Response any](
	ctx context.Context, s *Service, client Client, source waiter[*Response],
) (*Response, error) {
	select {
	case result := <-source:
		if s.isRevoked(client) {
			return nil, kerr.GroupAuthorizationFailed
		}
		return result.response, result.err
	case <-ctx.Done():
		return nil, kerr.NotCoordinator
	}
}

// SyncGroup blocks until the group's leader has sent the assignment and that is stored, or ctx ends.
func (s *Service) SyncGroup(
	ctx context.Context, client Client, request *kmsg.SyncGroupRequest,
) *kmsg.SyncGroupResponse {
	destination := make(waiter[*kmsg.SyncGroupResponse], 1)
	err := s.accessGroup(client, catalog.RightCursor, request.Group, func(g *group, freeBytes int) error {
		for _, assignment := range request.GroupAssignment {
			freeBytes -= len(assignment.MemberAssignment)
		}
		if freeBytes < 0 && g.Phase == phaseSyncing {
			return kerr.GroupMaxSizeReached
		}
		return g.syncMember(request, destination, time.Now())
	})
	var response *kmsg.SyncGroupResponse
	if err == nil {
		response, err = waitForAnswer(ctx, s, client, destination)
	}
	if err != nil {
		return &kmsg.SyncGroupResponse{ErrorCode: GetErrorCode(err)}
	}
	return response
}

// Heartbeat renews a member's session.
func (s *Service) Heartbeat(_ context.Context, client Client, request *kmsg.HeartbeatRequest) *kmsg.HeartbeatResponse {
	err := s.accessGroup(client, catalog.RightCursor, request.Group, func(g *group, _ int) error {
		_, err := g.renewSession(newIdentity(request.MemberID, request.InstanceID, request.Generation), time.Now())
		if err == nil && g.Phase == phaseJoining {
			return kerr.RebalanceInProgress
		}
		return err
	})
	return &kmsg.HeartbeatResponse{ErrorCode: GetErrorCode(err)}
}

func lacksMemberID(leaving kmsg.LeaveGroupRequestMember) bool { return leaving.MemberID == "" }

// LeaveGroup removes members. A static member may be named by its instance ID alone.
func (s *Service) LeaveGroup(
	_ context.Context, client Client, request *kmsg.LeaveGroupRequest,
) *kmsg.LeaveGroupResponse {
	const firstBatchedVersion = 3
	members := request.Members
	if request.Version < firstBatchedVersion {
		members = []kmsg.LeaveGroupRequestMember{{MemberID: request.MemberID}}
	}
	if len(members) > MaxMembers {
		return &kmsg.LeaveGroupResponse{ErrorCode: kerr.InvalidRequest.Code}
	}
	response := &kmsg.LeaveGroupResponse{}
	err := s.accessGroup(client, catalog.RightCursor, request.Group, func(g *group, _ int) error {
		// A later member can have the same instance ID.
		if err := client.checkChangeDeadline(); err != nil && slices.ContainsFunc(members, lacksMemberID) {
			return err
		}
		for _, leaving := range members {
			id := newIdentity(leaving.MemberID, leaving.InstanceID, 0)
			if id.memberID == "" {
				id.memberID = g.findInstance(id.instanceID)
			}
			_, err := g.findMember(id)
			if err == nil {
				g.removeMember(id.memberID, time.Now())
			}
			response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{
				MemberID: leaving.MemberID, InstanceID: leaving.InstanceID, ErrorCode: GetErrorCode(err),
			})
		}
		return nil
	})
	response.ErrorCode = GetErrorCode(err)
	if err == nil && request.Version < firstBatchedVersion {
		response.ErrorCode = response.Members[0].ErrorCode
	}
	return response
}
