package group

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/semaphore"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// logCount is the number of group logs. It is part of the format, like the hash that selects one.
	logCount      = 4
	logNamePrefix = catalog.GroupLogPrefix
)

// Cluster is the part of *cluster.Cluster that locates logs.
type Cluster interface {
	Catalog() *catalog.State
	SyncCatalog(ctx context.Context) (*catalog.State, error)
	NodeID() ids.NodeID
}

// Logs reaches the leader of any log, with this node's own rights. A call fails rather than reach a later log of the
// same name.
type Logs interface {
	// FindInternalLeader creates the log if it is absent.
	FindInternalLeader(ctx context.Context, log string) (ids.NodeID, error)
	// FetchCursor returns nil if the cursor does not exist.
	FetchCursor(ctx context.Context, log *catalog.Log, name string) (*weirv1.Cursor, error)
	// FetchFirstOffset returns the offset of the oldest record, or the end of an empty log, and its recovery generation.
	FetchFirstOffset(ctx context.Context, log *catalog.Log) (offset uint64, generation uint32, err error)
	// UpdateCursor stores the offset and the metadata of value, or deletes the cursor if value is nil. See
	// weirv1.SetCursorRequest for fencingToken and for the recovery generation of value.
	UpdateCursor(ctx context.Context, log *catalog.Log, name string, value *weirv1.Cursor, fencingToken uint64) error
}

// Config holds a Service's dependencies and limits. All fields are required.
type Config struct {
	Cluster Cluster
	// LocalNode returns nil until the process has joined a cluster.
	LocalNode func() Node
	Logs      Logs
	// ListPartitions returns the log of each partition of topic, or none if the topic does not exist.
	// A partition whose log was deleted is nil.
	ListPartitions func(topic string) []*catalog.Log
	// AdmitMetadata waits until an OffsetFetch may hold sizeBytes of cursors' metadata. Unless it fails, the caller
	// calls release after that.
	AdmitMetadata  func(ctx context.Context, sizeBytes int) (release func(), err error)
	MaxAppendBytes int
	// LimitBytes bounds the memory of the groups that the node coordinates. Each group log has an equal share.
	LimitBytes int
	Logger     *slog.Logger
}

// Rights is the part of security.Caller that authorizes a request.
type Rights interface {
	HasRight(right catalog.Right, logName string) bool
	HasRightOnAnyLog(right catalog.Right) bool
	CheckRevocation(state *catalog.State) error
}

// Client is the sender of a request.
type Client struct {
	Rights
	ID   string
	Host string
	// IsLate reports whether the sender may have given up on an administrative request.
	IsLate func() bool
	// HasQueuedRequests is true if later requests of the connection were waiting when this one began.
	HasQueuedRequests bool
	// MayBeLibrdkafka is false if the start of the connection rules out that library.
	MayBeLibrdkafka bool
}

// checkChangeDeadline returns an error that clients retry. It belongs in the change that decides the request.
func (c Client) checkChangeDeadline() error {
	if c.IsLate() {
		return kerr.CoordinatorLoadInProgress
	}
	return nil
}

// Service answers the requests about groups. It is safe for concurrent use, and retains no part of a request.
type Service struct {
	config       Config
	coordinators [logCount]*coordinator
	// cursorCalls has a unit acquired for each running call of Config.Logs about a cursor.
	cursorCalls *semaphore.Weighted
	timeouts    partitionTimeouts
}

// New returns a Service, which the caller must close.
func New(config Config) *Service {
	s := &Service{config: config, cursorCalls: semaphore.NewWeighted(maxCursorCalls)}
	s.timeouts.expiryTimes = map[ids.LogID]time.Time{}
	for index := range s.coordinators {
		s.coordinators[index] = newCoordinator(&s.config, logNamePrefix+strconv.Itoa(index))
	}
	return s
}

// LoadGroupsUntilDone loads each group log soon after this node has become its leader. The sessions of its members begin then,
// so one that has ended meanwhile does not delay the next rebalance by a whole further timeout.
func (s *Service) LoadGroupsUntilDone(ctx context.Context) {
	var isLoaded [logCount]bool
	for timer.Wait(ctx, leadershipPollInterval) {
		for index, c := range s.coordinators {
			localNode, _ := c.findLedLog()
			isLoaded[index] = localNode != nil && (isLoaded[index] || c.runLocked(func() error { return nil }) == nil)
		}
	}
}

// Close answers the waiting requests with NOT_COORDINATOR, and stops the timers.
func (s *Service) Close() {
	for _, c := range s.coordinators {
		c.close()
	}
}

// FindCoordinator returns the node that coordinates the group, or a *kerr.Error.
func (s *Service) FindCoordinator(ctx context.Context, client Client, name string) (ids.NodeID, error) {
	if !client.HasRightOnAnyLog(catalog.RightCursor) && !client.HasRightOnAnyLog(catalog.RightMonitor) {
		return 0, kerr.GroupAuthorizationFailed
	}
	ctx, cancel := context.WithTimeout(ctx, StorageTimeout)
	defer cancel()
	leader, err := s.config.Logs.FindInternalLeader(ctx, s.selectCoordinator(name).logName)
	if err != nil {
		return 0, errors.Join(kerr.CoordinatorNotAvailable, err)
	}
	return leader, nil
}

// ListLogs returns the group logs in state. Their leaders are the coordinators.
func (s *Service) ListLogs(state *catalog.State) (logs []*catalog.Log) {
	for _, c := range s.coordinators {
		if log := state.LogByName(c.logName); log != nil {
			logs = append(logs, log)
		}
	}
	return logs
}

func (s *Service) selectCoordinator(name string) *coordinator {
	return s.coordinators[crc32.ChecksumIEEE([]byte(name))%logCount]
}

func (s *Service) updateGroup(name string, change func(g *group, freeBytes int) error) error {
	return s.selectCoordinator(name).updateGroup(strings.Clone(name), change)
}

// accessGroup is coordinator.updateGroup for a client that needs right on every topic of the group.
func (s *Service) accessGroup(
	client Client, right catalog.Right, name string, change func(g *group, freeBytes int) error,
) error {
	if s.config.Cluster.Catalog().CheckCursorName("group", name) != nil {
		return kerr.InvalidGroupID
	}
	mayNeedNoRight := false
	changeIfAllowed := func(g *group, freeBytes int) error {
		if !s.hasGroupRight(client, right, g) {
			mayNeedNoRight = slices.ContainsFunc(g.OffsetTopics, s.isTopicAbsent)
			return kerr.GroupAuthorizationFailed
		}
		return change(g, freeBytes)
	}
	err := s.updateGroup(name, changeIfAllowed)
	lacksRoom := errors.Is(err, kerr.GroupMaxSizeReached) || errors.Is(err, kerr.InvalidCommitOffsetSize)
	if lacksRoom && s.removeAbandonedGroups(s.selectCoordinator(name)) {
		err = s.updateGroup(name, changeIfAllowed)
	}
	if !mayNeedNoRight {
		return err
	}
	// The offsets of a deleted topic were deleted with it, but an outdated catalog also lacks a new topic.
	if err := s.synchronizeCatalog(context.Background()); err != nil {
		return err
	}
	return s.updateGroup(name, func(g *group, freeBytes int) error {
		g.removeOffsetTopics(s.isTopicAbsent)
		return changeIfAllowed(g, freeBytes)
	})
}

func (s *Service) hasGroupRight(client Client, right catalog.Right, g *group) bool {
	if s.isRevoked(client) || !client.HasRightOnAnyLog(right) {
		return false
	}
	for _, m := range g.Members {
		if !s.hasTopicRight(client, right, m.Topics...) {
			return false
		}
	}
	return s.hasTopicRight(client, right, g.OffsetTopics...)
}

func (s *Service) hasTopicRight(client Client, right catalog.Right, topics ...string) bool {
	lacksRight := func(logName string) bool { return !client.HasRight(right, logName) }
	for _, topic := range topics {
		// The names of a topic's logs start with its own, so the first test is usually enough.
		if !lacksRight(topic) {
			continue
		}
		logs := s.config.ListPartitions(topic)
		if len(logs) == 0 || slices.ContainsFunc(logs, func(log *catalog.Log) bool { return log != nil && lacksRight(log.Name) }) {
			return false
		}
	}
	return true
}

func (s *Service) isRevoked(client Client) bool {
	return client.CheckRevocation(s.config.Cluster.Catalog()) != nil
}

// GetErrorCode returns the code of the *kerr.Error in err. Any other error makes a client try again.
func GetErrorCode(err error) int16 {
	if err == nil {
		return 0
	}
	if kafkaError, isFound := errors.AsType[*kerr.Error](err); isFound {
		return kafkaError.Code
	}
	return kerr.CoordinatorLoadInProgress.Code
}
