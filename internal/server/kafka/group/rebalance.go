package group

import (
	"bytes"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// joinMember adds joining, whose joinWaiter is set, under memberID. It takes the position of the member previousID, if
// that exists. The two IDs differ when a static member has restarted.
func (g *group) joinMember(memberID, previousID, protocolType string, joining *member, now time.Time) error {
	previous := g.Members[previousID]
	hasOthers := len(g.Members) > 1 || (len(g.Members) == 1 && previous == nil)
	if (hasOthers && protocolType != g.ProtocolType) || g.selectCommonProtocol(joining, previousID) == "" {
		return kerr.InconsistentGroupProtocol
	}
	g.ProtocolType = protocolType
	if previous != nil {
		joining.Assignment = previous.Assignment
		delete(g.Members, previousID)
		if previousID == memberID {
			g.failWaiters(previous, kerr.RebalanceInProgress)
		} else {
			g.failWaiters(previous, kerr.FencedInstanceID)
			g.needsStore = true
		}
	}
	g.Members[memberID] = joining
	if previous == nil || !g.canKeepGeneration(memberID, previousID, previous) {
		g.startRebalance(now)
		return nil
	}
	// A restarted leader must compute no assignment. If it cannot be told so, it is told that its former ID leads.
	if g.LeaderID == previousID && joining.canSkipAssignment {
		g.LeaderID = memberID
	}
	g.answerJoin(memberID, now)
	if g.LeaderID == previousID {
		g.LeaderID = memberID
	}
	return nil
}

// canKeepGeneration reports whether the assignment stays valid now that the member memberID has replaced previous.
func (g *group) canKeepGeneration(memberID, previousID string, previous *member) bool {
	current := g.Members[memberID]
	if memberID != previousID {
		_, hasProtocol := current.findMetadata(g.Protocol)
		return g.Phase == phaseStable && hasProtocol && slices.Equal(current.Topics, previous.Topics)
	}
	isRepeated := slices.EqualFunc(current.Protocols, previous.Protocols, func(a, b protocol) bool {
		return a.Name == b.Name && bytes.Equal(a.Metadata, b.Metadata)
	})
	// The leader of a stable group joins again when the partitions have changed.
	return isRepeated && (g.Phase == phaseSyncing || (g.Phase == phaseStable && memberID != g.LeaderID))
}

// selectCommonProtocol returns the first protocol of m that every member except excludedID supports, or "".
func (g *group) selectCommonProtocol(m *member, excludedID string) string {
candidates:
	for _, candidate := range m.Protocols {
		for memberID, other := range g.Members {
			if _, isFound := other.findMetadata(candidate.Name); !isFound && memberID != excludedID {
				continue candidates
			}
		}
		return candidate.Name
	}
	return ""
}

func (g *group) startRebalance(now time.Time) {
	if g.Phase == phaseJoining {
		return
	}
	for _, m := range g.Members {
		if m.syncWaiter != nil {
			m.sessionDeadline = now.Add(m.SessionTimeout)
			queueReply(g, &m.syncWaiter, nil, kerr.RebalanceInProgress)
		}
	}
	g.enterPhase(phaseJoining, now)
}

func (g *group) enterPhase(next phase, now time.Time) {
	var timeout time.Duration
	for _, m := range g.Members {
		timeout = max(timeout, m.RebalanceTimeout)
	}
	g.Phase = next
	g.phaseDeadline = now.Add(timeout)
}

func (g *group) removeMember(memberID string, now time.Time) {
	g.failWaiters(g.Members[memberID], kerr.UnknownMemberID)
	delete(g.Members, memberID)
	g.needsStore = true
	g.startRebalance(now)
}

// getDeadline returns when m is removed unless it has a waiting request.
func (g *group) getDeadline(m *member) time.Time {
	if g.Phase != phaseStable && g.phaseDeadline.Before(m.sessionDeadline) {
		return g.phaseDeadline
	}
	return m.sessionDeadline
}

// findNextDeadline returns when advancePhase must be called again, or the zero time.
func (g *group) findNextDeadline() (next time.Time) {
	for _, m := range g.Members {
		if deadline := g.getDeadline(m); !m.isWaiting() && (next.IsZero() || deadline.Before(next)) {
			next = deadline
		}
	}
	return next
}

// advancePhase removes the members whose deadline has passed, and starts a generation once all others have joined.
func (g *group) advancePhase(now time.Time) {
	var expiredIDs []string
	hasPendingMember := false
	for memberID, m := range g.Members {
		if !m.isWaiting() && !now.Before(g.getDeadline(m)) {
			expiredIDs = append(expiredIDs, memberID)
		} else if m.joinWaiter == nil {
			hasPendingMember = true
		}
	}
	for _, memberID := range expiredIDs {
		g.removeMember(memberID, now)
	}
	if g.Phase == phaseJoining && !hasPendingMember {
		g.startGeneration(now)
	}
}

func (g *group) startGeneration(now time.Time) {
	g.Generation++
	g.needsStore = true
	if len(g.Members) == 0 {
		g.Phase = phaseEmpty
		g.Protocol = ""
		return
	}
	if g.Members[g.LeaderID] == nil {
		g.LeaderID = g.listMemberIDs()[0]
	}
	g.Protocol = g.selectCommonProtocol(g.Members[g.LeaderID], "")
	g.enterPhase(phaseSyncing, now)
	for memberID, m := range g.Members {
		m.Assignment = nil
		g.answerJoin(memberID, now)
	}
}

func (g *group) answerJoin(memberID string, now time.Time) {
	response := &kmsg.JoinGroupResponse{
		Generation: g.Generation, ProtocolType: new(g.ProtocolType), Protocol: new(g.Protocol),
		LeaderID: g.LeaderID, MemberID: memberID,
	}
	if memberID == g.LeaderID {
		response.SkipAssignment = g.Phase == phaseStable
		for _, otherID := range g.listMemberIDs() {
			other := g.Members[otherID]
			metadata, _ := other.findMetadata(g.Protocol)
			response.Members = append(response.Members, kmsg.JoinGroupResponseMember{
				MemberID: otherID, InstanceID: other.getNullableInstanceID(), ProtocolMetadata: metadata,
			})
		}
	}
	m := g.Members[memberID]
	m.sessionDeadline = now.Add(m.SessionTimeout)
	queueReply(g, &m.joinWaiter, response, nil)
}

// syncMember gives destination the member's assignment once the leader has sent it.
func (g *group) syncMember(
	request *kmsg.SyncGroupRequest, destination waiter[*kmsg.SyncGroupResponse], now time.Time,
) error {
	m, err := g.renewSession(newIdentity(request.MemberID, request.InstanceID, request.Generation), now)
	switch {
	case err != nil:
		return err
	case request.ProtocolType != nil && *request.ProtocolType != g.ProtocolType,
		request.Protocol != nil && *request.Protocol != g.Protocol:
		return kerr.InconsistentGroupProtocol
	case g.Phase == phaseJoining:
		return kerr.RebalanceInProgress
	}
	g.failWaiters(m, kerr.RebalanceInProgress)
	m.syncWaiter = destination
	if g.Phase == phaseSyncing && request.MemberID == g.LeaderID {
		for _, assignment := range request.GroupAssignment {
			if assignee := g.Members[assignment.MemberID]; assignee != nil {
				assignee.Assignment = bytes.Clone(assignment.MemberAssignment)
			}
		}
		g.Phase = phaseStable
		g.needsStore = true
	}
	if g.Phase == phaseStable {
		g.answerSyncs(now)
	}
	return nil
}

func (g *group) answerSyncs(now time.Time) {
	for _, m := range g.Members {
		if m.syncWaiter != nil {
			m.sessionDeadline = now.Add(m.SessionTimeout)
			queueReply(g, &m.syncWaiter, &kmsg.SyncGroupResponse{
				ProtocolType: new(g.ProtocolType), Protocol: new(g.Protocol), MemberAssignment: m.Assignment,
			}, nil)
		}
	}
}

// restartTimers gives the members of a loaded group a full timeout to find the new coordinator.
func (g *group) restartTimers(now time.Time) {
	g.enterPhase(g.Phase, now)
	for _, m := range g.Members {
		m.sessionDeadline = now.Add(m.SessionTimeout)
	}
}
