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

// coordinator serves the groups of one group log while this node leads it.
type coordinator struct {
	config  *Config
	logName string
	// lock guards the other fields. It is held while a group is stored, so that no request sees an unstored state.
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

// runLocked calls action once the groups include all that was stored before the call. A caller that goes away must
// not interrupt a write, which would unload the other groups, so ctx has only StorageTimeout.
func (c *coordinator) runLocked(action func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), StorageTimeout)
	defer cancel()
	var current history
	var endOffset uint64
	var leadershipErr error = kerr.NotCoordinator
	if localNode, log := c.findLedLog(); localNode != nil {
		current, endOffset, leadershipErr = fetchEnd(ctx, localNode, log)
	}
	_ = c.lock.Acquire(context.Background(), 1) // It cannot fail, and every holder has a deadline.
	defer c.lock.Release(1)
	if leadershipErr != nil || c.isClosed {
		c.unloadGroups()
		return kerr.NotCoordinator
	}
	if c.groups == nil || current != c.log.history || endOffset > c.log.nextOffset {
		if err := c.loadGroups(ctx, current); err != nil {
			return c.handleStorageError(err)
		}
	}
	return action(ctx)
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

// updateGroup calls change on the group, which is empty if it does not exist. It then stores the group if needed, and
// answers the requests that need wait no longer. change may grow the group by up to freeBytes.
func (c *coordinator) updateGroup(name string, change func(g *group, freeBytes int) error) error {
	return c.runLocked(func(ctx context.Context) error {
		g := c.groups[name]
		previousBytes := 0
		if g == nil {
			g = newGroup()
		} else {
			previousBytes = g.computeBytes()
		}
		g.advancePhase(time.Now()) // The timer may be late.
		changeErr := change(g, max(c.config.LimitBytes/logCount-c.usedBytes, 0))
		g.advancePhase(time.Now())
		c.usedBytes -= previousBytes
		if g.isDead() {
			delete(c.groups, name)
		} else {
			c.groups[name] = g
			c.usedBytes += g.computeBytes()
		}
		c.resetTimer(name, g)
		if err := c.storeIfNeeded(ctx, name, g); err != nil {
			g.sendReplies(kerr.NotCoordinator)
			return c.handleStorageError(err)
		}
		g.sendReplies(nil)
		return changeErr
	})
}

func (c *coordinator) storeIfNeeded(ctx context.Context, name string, g *group) error {
	if !g.needsStore {
		return nil
	}
	g.needsStore = false
	if err := c.log.storeGroup(ctx, name, g); err != nil {
		return err
	}
	return c.log.advanceCompaction(ctx, c.groups, c.usedBytes)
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
