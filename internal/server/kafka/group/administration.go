package group

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	classicGroupType = "classic"
	// maxConcurrentDecisions bounds the groups whose cursors one DeleteGroups request reads at once.
	maxConcurrentDecisions = 32
)

// ListGroups lists the groups that this node coordinates and the client may see. Clients join the responses of all
// brokers, so it fails unless every group log has a coordinator.
func (s *Service) ListGroups(
	ctx context.Context, client Client, request *kmsg.ListGroupsRequest,
) *kmsg.ListGroupsResponse {
	response := &kmsg.ListGroupsResponse{}
	if !matchesFilter(request.TypesFilter, classicGroupType) {
		return response
	}
	isSelected := map[phase]bool{}
	for _, candidate := range []phase{phaseEmpty, phaseJoining, phaseSyncing, phaseStable} {
		isSelected[candidate] = matchesFilter(request.StatesFilter, string(candidate))
	}
	leaders, err := s.findLogLeaders(ctx)
	if err != nil {
		return &kmsg.ListGroupsResponse{ErrorCode: kerr.CoordinatorLoadInProgress.Code}
	}
	for index, c := range s.coordinators {
		if localNode, _ := c.findLedLog(); localNode == nil && leaders[index] != s.config.Cluster.NodeID() {
			continue
		}
		abandonedNames := s.confirmAbandonedGroups(ctx, c)
		err := c.runLocked(func() error {
			for _, name := range slices.Sorted(maps.Keys(c.groups)) {
				g := c.groups[name]
				isHidden := abandonedNames[name] && s.isAbandoned(g)
				if !isHidden && isSelected[g.Phase] && s.hasGroupRight(client, catalog.RightMonitor, g) {
					response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{
						Group: name, ProtocolType: g.ProtocolType, GroupState: string(g.Phase), GroupType: classicGroupType,
					})
				}
			}
			return nil
		})
		if err != nil {
			return &kmsg.ListGroupsResponse{ErrorCode: kerr.CoordinatorLoadInProgress.Code}
		}
	}
	return response
}

// findLogLeaders returns the leader of each group log, or 0 for an absent log. It fails if one has no leader that clients can ask.
func (s *Service) findLogLeaders(ctx context.Context) (leaders [logCount]ids.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	for index, c := range s.coordinators {
		if s.config.Cluster.Catalog().LogByName(c.logName) == nil {
			continue
		}
		leaders[index], err = s.config.Logs.FindInternalLeader(ctx, c.logName)
		if err != nil {
			return leaders, err
		}
		leader := s.config.Cluster.Catalog().Node(leaders[index])
		if leaders[index] != s.config.Cluster.NodeID() && (leader == nil || leader.KafkaAddress == "") {
			return leaders, kerr.CoordinatorNotAvailable
		}
	}
	return leaders, nil
}

func matchesFilter(filter []string, value string) bool {
	return len(filter) == 0 ||
		slices.ContainsFunc(filter, func(entry string) bool { return strings.EqualFold(entry, value) })
}

// listDistinctNames keeps a request that repeats a name from multiplying its response.
func listDistinctNames(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// DescribeGroups reports the members of groups.
func (s *Service) DescribeGroups(
	ctx context.Context, client Client, request *kmsg.DescribeGroupsRequest,
) *kmsg.DescribeGroupsResponse {
	const firstNotFoundVersion = 6
	response := &kmsg.DescribeGroupsResponse{}
	for _, name := range listDistinctNames(request.Groups) {
		if ctx.Err() != nil {
			break
		}
		var description kmsg.DescribeGroupsResponseGroup
		isAbandoned := false
		describeGroup := func(g *group, _ int) error {
			if isAbandoned && s.isAbandoned(g) {
				g = newGroup()
			}
			isAbandoned = s.isAbandoned(g)
			description = kmsg.NewDescribeGroupsResponseGroup()
			g.fillDescription(&description)
			if g.isDead() && request.Version >= firstNotFoundVersion {
				description.ErrorMessage = new("Group " + name + " not found.")
				return kerr.GroupIDNotFound
			}
			return nil
		}
		description.Default()
		err := s.accessGroup(client, catalog.RightMonitor, name, describeGroup)
		if err == nil && isAbandoned && s.synchronizeCatalog(ctx) == nil {
			err = s.accessGroup(client, catalog.RightMonitor, name, describeGroup)
		}
		description.Group = name
		description.ErrorCode = GetErrorCode(err)
		response.Groups = append(response.Groups, description)
	}
	return response
}

func (g *group) fillDescription(description *kmsg.DescribeGroupsResponseGroup) {
	if g.isDead() {
		description.State = string(phaseDead)
		return
	}
	description.State = string(g.Phase)
	description.ProtocolType = g.ProtocolType
	for _, memberID := range g.listMemberIDs() {
		m := g.Members[memberID]
		described := kmsg.DescribeGroupsResponseGroupMember{
			MemberID: memberID, InstanceID: m.getNullableInstanceID(), ClientID: m.ClientID, ClientHost: m.ClientHost,
		}
		if g.Phase == phaseStable {
			description.Protocol = g.Protocol
			described.ProtocolMetadata, _ = m.findMetadata(g.Protocol)
			described.MemberAssignment = m.Assignment
		}
		description.Members = append(description.Members, described)
	}
}

// DeleteGroups deletes groups that have no member, with their cursors.
func (s *Service) DeleteGroups(
	ctx context.Context, client Client, request *kmsg.DeleteGroupsRequest,
) *kmsg.DeleteGroupsResponse {
	catalogErr := s.synchronizeCatalog(ctx)
	names := listDistinctNames(request.Groups)
	check := func(g *group) (map[string][]*partitionCursor, error) {
		if err := cmp.Or(client.checkChangeDeadline(), g.checkDeletion(), catalogErr); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(g.FetchedTopics, func(topic string) bool {
			return len(s.config.ListPartitions(topic)) > 0 && !s.hasTopicRight(client, catalog.RightCursor, topic)
		}) {
			return nil, kerr.GroupAuthorizationFailed
		}
		return s.listGroupCursors(g), nil
	}
	topics, errs := make([][]string, len(names)), make([]error, len(names))
	// All deletions are decided first, and concurrently, so that one with an unavailable partition makes no other late.
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentDecisions)
	for index, name := range names {
		errs[index] = ctx.Err()
		if errs[index] == nil {
			calls.Go(func() error {
				topics[index], errs[index] = s.decideDeletion(ctx, client, name, check)
				return nil
			})
		}
	}
	_ = calls.Wait() // No goroutine returns an error.
	response := &kmsg.DeleteGroupsResponse{}
	for index, name := range names {
		if errs[index] == nil {
			errs[index] = s.finishDeletions(ctx, name, topics[index])
		}
		response.Groups = append(response.Groups, kmsg.DeleteGroupsResponseGroup{
			Group: name, ErrorCode: GetErrorCode(errs[index]),
		})
	}
	return response
}

// listGroupCursors returns, by topic, a cursor for each partition in which g may have an offset.
func (s *Service) listGroupCursors(g *group) map[string][]*partitionCursor {
	topicCursors := map[string][]*partitionCursor{}
	for topic := range g.deletions {
		topicCursors[topic] = nil
	}
	for _, topic := range g.listCursorTopics() {
		topicCursors[topic] = nil
		for _, log := range s.config.ListPartitions(topic) {
			if log != nil {
				topicCursors[topic] = append(topicCursors[topic], &partitionCursor{log: log})
			}
		}
	}
	return topicCursors
}

func (g *group) checkDeletion() error {
	switch {
	case g.isDead():
		return kerr.GroupIDNotFound
	case len(g.Members) > 0:
		return kerr.NonEmptyGroup
	}
	return nil
}
