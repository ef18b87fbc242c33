package group

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
)

const (
	testGroup            = "ledger"
	testTopic            = "payments"
	testSessionTimeout   = 10 * time.Second
	testRebalanceTimeout = 30 * time.Second
	testLimitBytes       = logCount * 64 << 10
)

// fakeCluster has one group log, which every Service believes that it leads, and the cursors of testTopic.
type fakeCluster struct {
	t     *testing.T
	state *catalog.State
	// commitDuration is the time of each append.
	commitDuration time.Duration

	mutex       sync.Mutex
	records     []record.Stored
	firstOffset uint64
	cursors     map[string]*uint64
	tokens      map[string]uint64
	// beforeWrite, if not nil, runs once, before the next append or cursor update.
	beforeWrite func()
	cursorErr   error
}

func newFakeCluster(t *testing.T) *fakeCluster {
	state := catalog.NewState("test", catalog.Node{Name: "n1"})
	for index := range logCount {
		log := catalog.NewLog(state.NextLogID, fmt.Sprint(logNamePrefix, index), []ids.NodeID{1})
		state = state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log}})
	}
	return &fakeCluster{t: t, state: state, cursors: map[string]*uint64{}, tokens: map[string]uint64{}}
}

func (c *fakeCluster) startService() *Service {
	service := New(Config{
		Cluster: c, Logs: c, LocalNode: func() Node { return c }, MaxAppendBytes: 1024, LimitBytes: testLimitBytes,
		Logger: slog.New(slog.DiscardHandler),
		ListPartitions: func(topic string) []*catalog.Log {
			return map[string][]*catalog.Log{testTopic: {{Name: testTopic + "-0"}}}[topic]
		},
	})
	c.t.Cleanup(service.Close)
	return service
}

func (c *fakeCluster) Catalog() *catalog.State                             { return c.state }
func (c *fakeCluster) SyncCatalog(context.Context) (*catalog.State, error) { return c.state, nil }
func (c *fakeCluster) NodeID() ids.NodeID                                  { return 1 }
func (c *fakeCluster) Leader(ids.LogID) ids.NodeID                         { return 1 }

func (c *fakeCluster) FindInternalLeader(context.Context, string) (ids.NodeID, error) { return 1, nil }

func (c *fakeCluster) runBeforeWrite() {
	c.mutex.Lock()
	hook := c.beforeWrite
	c.beforeWrite = nil
	c.mutex.Unlock()
	if hook != nil {
		hook()
	}
}

func (c *fakeCluster) Append(ctx context.Context, request node.Append) (node.AppendResult, error) {
	c.runBeforeWrite()
	time.Sleep(c.commitDuration)
	if ctx.Err() != nil {
		return node.AppendResult{}, ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offset := uint64(len(c.records))
	if request.ExpectedOffset != nil && *request.ExpectedOffset != offset {
		return node.AppendResult{Err: weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "offset")}, nil
	}
	for _, appended := range request.Records {
		c.records = append(c.records, record.Stored{Record: record.Record{Key: appended.Key, Value: appended.Value}, Offset: uint64(len(c.records))})
	}
	return node.AppendResult{Offset: offset}, nil
}

func (c *fakeCluster) Read(_ context.Context, request node.ReadRequest) (node.ReadResult, error) {
	const pageRecords = 3
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endOffset := uint64(len(c.records))
	from := c.firstOffset
	if request.From != nil {
		from = *request.From
	}
	next := min(from+pageRecords, endOffset)
	return node.ReadResult{Records: slices.Clone(c.records[from:next]), NextOffset: next, EndOffset: endOffset}, nil
}

func (c *fakeCluster) Trim(_ context.Context, _ ids.LogID, offset uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.firstOffset = offset - 1 // A real log too may keep some of the records.
	return nil
}

func (c *fakeCluster) FetchCursor(_ context.Context, log *catalog.Log, name string) (*weirv1.Cursor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := log.Name + "/" + name
	if c.cursors[key] == nil {
		return nil, c.cursorErr
	}
	return &weirv1.Cursor{Offset: *c.cursors[key], Revision: c.tokens[key]}, c.cursorErr
}

func (c *fakeCluster) FetchFirstOffset(context.Context, *catalog.Log) (uint64, uint32, error) {
	return testFirstOffset, 0, nil
}

func (c *fakeCluster) UpdateCursor(
	_ context.Context, log *catalog.Log, name string, value *weirv1.Cursor, token uint64,
) error {
	c.runBeforeWrite()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := log.Name + "/" + name
	if current := c.tokens[key] + 1; token != current {
		return &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED, FencingToken: current}
	}
	c.tokens[key]++
	c.cursors[key] = nil
	if value != nil {
		c.cursors[key] = &value.Offset
	}
	return nil
}

// partlyAvailableLogs times out on the cursors of unavailableLog.
type partlyAvailableLogs struct {
	Logs
	unavailableLog string
}

func (l partlyAvailableLogs) FetchCursor(ctx context.Context, log *catalog.Log, name string) (*weirv1.Cursor, error) {
	if log.Name == l.unavailableLog {
		return nil, context.DeadlineExceeded
	}
	return l.Logs.FetchCursor(ctx, log, name)
}

func (l partlyAvailableLogs) UpdateCursor(
	ctx context.Context, log *catalog.Log, name string, value *weirv1.Cursor, token uint64,
) error {
	if log.Name == l.unavailableLog {
		return context.DeadlineExceeded
	}
	return l.Logs.UpdateCursor(ctx, log, name, value, token)
}

// fakeRights has every right on the logs whose names start with prefix.
type fakeRights struct {
	prefix        string
	revocationErr error
	// unreadablePrefix, unless it is empty, excludes logs from the read right.
	unreadablePrefix string
}

func (r *fakeRights) HasRight(right catalog.Right, log string) bool {
	if right == catalog.RightRead && r.unreadablePrefix != "" && strings.HasPrefix(log, r.unreadablePrefix) {
		return false
	}
	return strings.HasPrefix(log, r.prefix)
}
func (r *fakeRights) HasRightOnAnyLog(catalog.Right) bool  { return true }
func (r *fakeRights) CheckRevocation(*catalog.State) error { return r.revocationErr }

// consumer sends the requests of one member.
type consumer struct {
	t          *testing.T
	service    *Service
	rights     fakeRights
	group      string
	topic      string
	userData   []byte
	instanceID *string
	memberID   string
	generation int32
	isLate     bool

	hasQueuedRequests bool
}

func newConsumer(t *testing.T, service *Service) *consumer {
	return &consumer{t: t, service: service, group: testGroup, topic: testTopic, generation: -1}
}

func (c *consumer) getClient() Client {
	return Client{
		Rights: &c.rights, ID: "test", IsLate: func() bool { return c.isLate }, HasQueuedRequests: c.hasQueuedRequests,
	}
}

// startJoin returns once the request waits or has its answer. finishJoin waits for that answer.
func (c *consumer) startJoin(ctx context.Context) (finishJoin func() error) {
	metadata := kmsg.ConsumerMemberMetadata{Topics: []string{c.topic}, UserData: c.userData}
	responses := make(chan *kmsg.JoinGroupResponse, 1)
	go func() {
		responses <- c.service.JoinGroup(ctx, c.getClient(), &kmsg.JoinGroupRequest{
			Group: c.group, MemberID: c.memberID, InstanceID: c.instanceID, ProtocolType: consumerProtocolType,
			SessionTimeoutMillis:   int32(testSessionTimeout.Milliseconds()),
			RebalanceTimeoutMillis: int32(testRebalanceTimeout.Milliseconds()),
			Protocols:              []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: metadata.AppendTo(nil)}},
		})
	}()
	synctest.Wait()
	return func() error {
		response := <-responses
		c.memberID = response.MemberID
		c.generation = response.Generation
		return kerr.ErrorForCode(response.ErrorCode)
	}
}

func (c *consumer) sendJoin() error { return c.startJoin(c.t.Context())() }

// sendSync assigns each of assignees its own member ID.
func (c *consumer) sendSync(assignees ...*consumer) (assignment string, err error) {
	request := &kmsg.SyncGroupRequest{Group: c.group, MemberID: c.memberID, Generation: c.generation}
	for _, assignee := range assignees {
		request.GroupAssignment = append(request.GroupAssignment,
			kmsg.SyncGroupRequestGroupAssignment{
				MemberID: assignee.memberID, MemberAssignment: []byte(assignee.memberID),
			})
	}
	response := c.service.SyncGroup(c.t.Context(), c.getClient(), request)
	return string(response.MemberAssignment), kerr.ErrorForCode(response.ErrorCode)
}

func (c *consumer) sendHeartbeat() error {
	return kerr.ErrorForCode(c.service.Heartbeat(c.t.Context(), c.getClient(), &kmsg.HeartbeatRequest{
		Group: c.group, MemberID: c.memberID, InstanceID: c.instanceID, Generation: c.generation,
	}).ErrorCode)
}

func (c *consumer) sendLeave() error {
	request := &kmsg.LeaveGroupRequest{Group: c.group, MemberID: c.memberID}
	return kerr.ErrorForCode(c.service.LeaveGroup(c.t.Context(), c.getClient(), request).ErrorCode)
}

func (c *consumer) commitOffset(offset int64) error {
	response := c.service.OffsetCommit(c.t.Context(), c.getClient(), &kmsg.OffsetCommitRequest{
		Group: c.group, MemberID: c.memberID, InstanceID: c.instanceID, Generation: c.generation,
		Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: c.topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
		},
	})
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func (c *consumer) fetchOffset() (int64, error) {
	response := c.service.OffsetFetch(c.t.Context(), c.getClient(), &kmsg.OffsetFetchRequest{
		Group: c.group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: c.topic, Partitions: []int32{0}}},
	})
	result := response.Topics[0].Partitions[0]
	return result.Offset, kerr.ErrorForCode(result.ErrorCode)
}

func (c *consumer) deleteGroup() error {
	request := &kmsg.DeleteGroupsRequest{Groups: []string{c.group}}
	return kerr.ErrorForCode(c.service.DeleteGroups(c.t.Context(), c.getClient(), request).Groups[0].ErrorCode)
}

func (c *consumer) deleteOffset() error {
	response := c.service.OffsetDelete(c.t.Context(), c.getClient(), &kmsg.OffsetDeleteRequest{
		Group: c.group, Topics: []kmsg.OffsetDeleteRequestTopic{
			{Topic: c.topic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)},
		},
	})
	if response.ErrorCode != 0 {
		return kerr.ErrorForCode(response.ErrorCode)
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func (c *consumer) requireOffset(expected int64) {
	c.t.Helper()
	offset, err := c.fetchOffset()
	require.NoError(c.t, err)
	require.Equal(c.t, expected, offset)
}

// addMember completes a rebalance that adds joining to members, the first of which leads the group.
func addMember(t *testing.T, joining *consumer, members ...*consumer) {
	t.Helper()
	finishes := []func() error{joining.startJoin(t.Context())}
	for _, existing := range members {
		require.ErrorIs(t, existing.sendHeartbeat(), kerr.RebalanceInProgress)
		finishes = append(finishes, existing.startJoin(t.Context()))
	}
	for _, finishJoin := range finishes {
		require.NoError(t, finishJoin())
	}
	members = append(members, joining)
	for _, c := range members {
		assignment, err := c.sendSync(members...)
		require.NoError(t, err)
		require.Equal(t, c.memberID, assignment)
	}
}

// runWithMember runs test in virtual time, with a stable group of one member.
func runWithMember(t *testing.T, test func(t *testing.T, cluster *fakeCluster, first *consumer)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		first := newConsumer(t, cluster.startService())
		addMember(t, first)
		test(t, cluster, first)
	})
}
