package group

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/ids"
)

// StorageTimeout limits a request's work on a group log, and separately on cursors.
const StorageTimeout = 5 * time.Second

// leadershipPollInterval is short beside a session timeout.
const leadershipPollInterval = time.Second

// coordinator serves the groups of one group log while this node leads it.
type coordinator struct {
	config  *Config
	logName string
	queue   updateQueue
	// lock guards the fields below. It is held while a group is stored, so that no request sees an unstored state.
	lock *semaphore.Weighted
	log  groupLog
	// groups is nil unless the log is loaded. It has no dead group.
	groups map[string]*group
	// timers has the timer of each group that has a deadline.
	timers map[string]*time.Timer
	// usedBytes is the sum of computeBytes over groups.
	usedBytes int
	isClosed  bool
}

func newCoordinator(config *Config, logName string) *coordinator {
	return &coordinator{
		config: config, logName: logName, lock: semaphore.NewWeighted(1), timers: map[string]*time.Timer{},
	}
}

// findLedLog returns nil unless this node believes that it leads the group log.
func (c *coordinator) findLedLog() (Node, ids.LogID) {
	localNode := c.config.LocalNode()
	log := c.config.Cluster.Catalog().LogByName(c.logName)
	if localNode == nil || log == nil || localNode.Leader(log.ID) != c.config.Cluster.NodeID() {
		return nil, 0
	}
	return localNode, log.ID
}

// logPosition is the result of fetchEnd.
type logPosition struct {
	history
	endOffset uint64
	err       error
}

// newStorageContext limits one step on the group log. A caller that goes away must not interrupt a write, and neither must its wait for
// the lock shorten one, because a failed write unloads all groups.
func newStorageContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), StorageTimeout)
}

func (c *coordinator) fetchPosition() (position logPosition) {
	localNode, log := c.findLedLog()
	if localNode == nil {
		return logPosition{err: kerr.NotCoordinator}
	}
	ctx, cancel := newStorageContext()
	defer cancel()
	position.history, position.endOffset, position.err = fetchEnd(ctx, localNode, log)
	return position
}

// hasLoaded reports whether the groups include all that was stored before position.
func (c *coordinator) hasLoaded(position logPosition) bool {
	return position.err == nil && c.groups != nil && position.history == c.log.history && position.endOffset <= c.log.nextOffset
}

// loadPosition makes hasLoaded true, or returns NOT_COORDINATOR.
func (c *coordinator) loadPosition(position logPosition) error {
	switch {
	case position.err != nil || c.isClosed:
		c.unloadGroups()
		return kerr.NotCoordinator
	case c.hasLoaded(position):
		return nil
	}
	ctx, cancel := newStorageContext()
	defer cancel()
	if err := c.loadGroups(ctx, position.history); err != nil {
		return c.handleStorageError(err)
	}
	return nil
}

// runLocked calls action once the groups include all that was stored before the call.
func (c *coordinator) runLocked(action func() error) error {
	position := c.fetchPosition()
	_ = c.lock.Acquire(context.Background(), 1) // It cannot fail, and each step of a holder has a deadline.
	defer c.lock.Release(1)
	if err := c.loadPosition(position); err != nil {
		return err
	}
	return action()
}

func (c *coordinator) loadGroups(ctx context.Context, current history) (err error) {
	c.unloadGroups()
	c.log = groupLog{history: current, maxAppendBytes: c.config.MaxAppendBytes}
	c.groups, err = c.log.loadGroups(ctx)
	for name, g := range c.groups {
		c.usedBytes += g.computeBytes()
		g.restartTimers(time.Now())
		c.resetTimer(name, g)
	}
	return err
}

// unloadGroups sends the waiting members to find their coordinator again.
func (c *coordinator) unloadGroups() {
	for _, g := range c.groups {
		for _, m := range g.Members {
			g.failWaiters(m, kerr.NotCoordinator)
		}
		g.sendReplies(kerr.NotCoordinator)
	}
	for _, timer := range c.timers {
		timer.Stop()
	}
	clear(c.timers)
	c.groups = nil
	c.usedBytes = 0
}

func (c *coordinator) handleStorageError(err error) error {
	c.config.Logger.Warn("consumer groups are unloaded after an error of their log", "log", c.logName, "error", err)
	c.unloadGroups()
	return kerr.NotCoordinator
}

func (c *coordinator) resetTimer(name string, g *group) {
	if timer := c.timers[name]; timer != nil {
		timer.Stop()
		delete(c.timers, name)
	}
	if deadline := g.findNextDeadline(); !deadline.IsZero() {
		c.timers[name] = time.AfterFunc(time.Until(deadline), func() {
			_ = c.updateGroup(name, func(*group, int) error { return nil }) // An error unloads the group.
		})
	}
}

func (c *coordinator) close() {
	_ = c.lock.Acquire(context.Background(), 1)
	defer c.lock.Release(1)
	c.isClosed = true
	c.unloadGroups()
}
