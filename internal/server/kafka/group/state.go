package group

import (
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// phase has the names that DescribeGroups reports.
type phase string

const (
	phaseEmpty phase = "Empty"
	// phaseJoining waits for every member's JoinGroup, and phaseSyncing for the leader's assignment.
	phaseJoining phase = "PreparingRebalance"
	phaseSyncing phase = "CompletingRebalance"
	phaseStable  phase = "Stable"
	phaseDead    phase = "Dead"

	consumerProtocolType = "consumer"

	// The memory of a group or member, and of a topic name, protocol or offset, without its variable parts.
	objectOverheadBytes  = 512
	elementOverheadBytes = 48
)

// group is one consumer group. The exported fields of group and member are stored.
type group struct {
	Phase        phase
	Generation   int32
	ProtocolType string
	Protocol     string
	LeaderID     string
	// Members is indexed by member ID.
	Members map[string]*member
	// OffsetTopics is sorted, and includes every topic in which the group has a committed offset.
	OffsetTopics []string
	// FetchedTopics is sorted, and has the other topics in which OffsetFetch has returned a cursor as the group's offset.
	// Members need no rights on them, because a monitor's request can add any topic.
	FetchedTopics []string `json:",omitempty"`

	// deletions is indexed by topic. See storedGroup.
	deletions map[string]offsetDeletion
	// phaseDeadline is when phaseJoining or phaseSyncing ends without the members that have not answered.
	phaseDeadline time.Time
	// needsStore means that the group must be stored before any of replies is sent.
	needsStore bool
	// replies holds the answers to waiting requests. Each is called once, with nil or the error that replaces it.
	replies []func(error)
}

type member struct {
	// InstanceID is empty unless the member is static.
	InstanceID       string
	ClientID         string
	ClientHost       string
	SessionTimeout   time.Duration
	RebalanceTimeout time.Duration
	// Protocols is in the member's order of preference.
	Protocols []protocol
	// Topics is the member's subscription, sorted.
	Topics     []string
	Assignment []byte

	canSkipAssignment bool
	// mayLackID is true for a dynamic member until it has sent a request with its ID. It has received no assignment.
	mayLackID bool
	// sessionDeadline does not apply while the member has a waiting request.
	sessionDeadline time.Time
	joinWaiter      waiter[*kmsg.JoinGroupResponse]
	syncWaiter      waiter[*kmsg.SyncGroupResponse]
}

type protocol struct {
	Name     string
	Metadata []byte
}

// identity is what a request claims about its sender.
type identity struct {
	memberID   string
	instanceID string
	generation int32
}

func newIdentity(memberID string, instanceID *string, generation int32) identity {
	id := identity{memberID: memberID, generation: generation}
	if instanceID != nil {
		id.instanceID = *instanceID
	}
	return id
}

// waiter receives the one answer to a waiting request. Its capacity is 1.
type waiter[Response any] chan answer[Response]

type answer[Response any] struct {
	response Response
	err      error
}

// queueReply answers the request in slot, if there is one, and clears slot.
func queueReply[Response any](g *group, slot *waiter[Response], response Response, err error) {
	destination := *slot
	if destination == nil {
		return
	}
	*slot = nil
	g.replies = append(g.replies, func(storeErr error) {
		if storeErr != nil {
			err = storeErr
		}
		destination <- answer[Response]{response, err}
	})
}

func newGroup() *group { return &group{Phase: phaseEmpty, Members: map[string]*member{}} }

// isDead reports whether the group has nothing worth keeping.
func (g *group) isDead() bool {
	return len(g.Members) == 0 && len(g.OffsetTopics) == 0 && len(g.FetchedTopics) == 0 && len(g.deletions) == 0
}

func (g *group) listMemberIDs() []string { return slices.Sorted(maps.Keys(g.Members)) }

func (g *group) sendReplies(storeErr error) {
	for _, reply := range g.replies {
		reply(storeErr)
	}
	g.replies = nil
}

func (g *group) failWaiters(m *member, err error) {
	queueReply(g, &m.joinWaiter, nil, err)
	queueReply(g, &m.syncWaiter, nil, err)
}

// findInstance returns the ID of the static member with instanceID, or "".
func (g *group) findInstance(instanceID string) string {
	if instanceID == "" {
		return ""
	}
	for memberID, m := range g.Members {
		if m.InstanceID == instanceID {
			return memberID
		}
	}
	return ""
}

// findMember ignores id.generation. An empty id.memberID is unknown, not fenced: no other member has replaced it.
func (g *group) findMember(id identity) (*member, error) {
	if ownerID := g.findInstance(id.instanceID); ownerID != "" && id.memberID != "" && ownerID != id.memberID {
		return nil, kerr.FencedInstanceID
	}
	m := g.Members[id.memberID]
	if m == nil {
		return nil, kerr.UnknownMemberID
	}
	return m, nil
}

// renewSession returns the member if it belongs to the current generation.
func (g *group) renewSession(id identity, now time.Time) (*member, error) {
	m, err := g.findMember(id)
	if err != nil {
		return nil, err
	}
	if id.generation != g.Generation {
		return nil, kerr.IllegalGeneration
	}
	m.mayLackID = false
	m.sessionDeadline = now.Add(m.SessionTimeout)
	return m, nil
}

// checkCommit allows the members of the current generation, and anyone who claims no membership of an empty group.
func (g *group) checkCommit(id identity, now time.Time) error {
	if id.generation < 0 && len(g.Members) == 0 {
		return nil
	}
	_, err := g.renewSession(id, now)
	if err == nil && g.Phase == phaseSyncing {
		return kerr.RebalanceInProgress
	}
	return err
}

func (g *group) addOffsetTopics(topics []string, freeBytes int) error {
	merged := listDistinctNames(slices.Concat(g.OffsetTopics, topics))
	if len(merged) == len(g.OffsetTopics) {
		return nil
	}
	if computeNameBytes(merged)-computeNameBytes(g.OffsetTopics) > freeBytes {
		return kerr.InvalidCommitOffsetSize
	}
	g.OffsetTopics = slices.Clone(merged)
	g.FetchedTopics = subtractNames(g.FetchedTopics, merged)
	g.needsStore = true
	return nil
}

// addFetchedTopics adds none if they exceed freeBytes, in which case the group cannot commit in them either.
func (g *group) addFetchedTopics(topics []string, freeBytes int) {
	added := subtractNames(topics, g.listCursorTopics())
	if len(added) > 0 && computeNameBytes(added) <= freeBytes {
		g.FetchedTopics = slices.Clone(listDistinctNames(slices.Concat(g.FetchedTopics, added)))
		g.needsStore = true
	}
}

// listCursorTopics returns, in order, every topic in which the group has committed or fetched an offset.
func (g *group) listCursorTopics() []string {
	if len(g.FetchedTopics) == 0 {
		return g.OffsetTopics
	}
	return listDistinctNames(slices.Concat(g.OffsetTopics, g.FetchedTopics))
}

// subtractNames returns a copy of names without those in sortedNames.
func subtractNames(names, sortedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isFound := slices.BinarySearch(sortedNames, name)
		return isFound
	})
}

func (g *group) removeOffsetTopics(isRemoved func(topic string) bool) {
	formerCount := len(g.OffsetTopics) + len(g.FetchedTopics)
	g.OffsetTopics = slices.DeleteFunc(slices.Clone(g.OffsetTopics), isRemoved) // Requests keep the former slice.
	g.FetchedTopics = slices.DeleteFunc(g.FetchedTopics, isRemoved)
	g.needsStore = g.needsStore || len(g.OffsetTopics)+len(g.FetchedTopics) < formerCount
}

func (g *group) isSubscribed(topic string) bool {
	for _, m := range g.Members {
		if _, isFound := slices.BinarySearch(m.Topics, topic); isFound {
			return true
		}
	}
	return false
}

func (g *group) computeBytes() int {
	total := objectOverheadBytes + len(g.ProtocolType) + computeNameBytes(g.OffsetTopics) + computeNameBytes(g.FetchedTopics)
	for _, m := range g.Members {
		total += m.computeBytes()
	}
	for topic, deletion := range g.deletions {
		total += objectOverheadBytes + len(topic) + elementOverheadBytes*len(deletion.Offsets)
	}
	return total
}

func (m *member) computeBytes() int {
	total := objectOverheadBytes + len(m.InstanceID) + len(m.ClientID) + len(m.Assignment) + computeNameBytes(m.Topics)
	for _, p := range m.Protocols {
		total += elementOverheadBytes + len(p.Name) + len(p.Metadata)
	}
	return total
}

func computeNameBytes(names []string) (total int) {
	for _, name := range names {
		total += elementOverheadBytes + len(name)
	}
	return total
}

func (m *member) isWaiting() bool { return m.joinWaiter != nil || m.syncWaiter != nil }

func (m *member) findMetadata(protocolName string) (metadata []byte, isFound bool) {
	for _, p := range m.Protocols {
		if p.Name == protocolName {
			return p.Metadata, true
		}
	}
	return nil, false
}

func (m *member) getNullableInstanceID() *string {
	if m.InstanceID == "" {
		return nil
	}
	return new(m.InstanceID)
}
