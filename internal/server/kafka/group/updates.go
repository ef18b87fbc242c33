package group

// This file changes the groups of one coordinator. The requests that arrive during one write share the next, so the time of a commit
// does not limit the number of groups that can start together.

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// groupUpdate is one call of updateGroup. The holder of the coordinator's lock sets isTaken and err.
type groupUpdate struct {
	name     string
	change   func(g *group, freeBytes int) error
	position logPosition
	isTaken  bool
	err      error
}

// updateQueue has the updates that wait for the coordinator's lock. Each has a waiting request or timer.
type updateQueue struct {
	mutex   sync.Mutex
	updates []*groupUpdate
}

func (q *updateQueue) addUpdate(update *groupUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updates = append(q.updates, update)
}

func (q *updateQueue) takeUpdates() (updates []*groupUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	updates, q.updates = q.updates, nil
	return updates
}

// updateGroup calls change on the group, which is empty if it does not exist. It then stores the group if needed, and
// answers the requests that need wait no longer. change may grow the group by up to freeBytes, and may run on another goroutine.
func (c *coordinator) updateGroup(name string, change func(g *group, freeBytes int) error) error {
	update := &groupUpdate{name: name, change: change, position: c.fetchPosition()}
	c.queue.addUpdate(update)
	_ = c.lock.Acquire(context.Background(), 1) // It cannot fail, and each step of a holder has a deadline.
	defer c.lock.Release(1)
	if !update.isTaken {
		c.runUpdates(c.queue.takeUpdates())
	}
	return update.err
}

// runUpdates runs updates in order. None sees a state of its group that is not stored.
func (c *coordinator) runUpdates(updates []*groupUpdate) {
	changed := map[string]*group{}
	var unstored []*groupUpdate
	storeChanges := func() {
		if err := c.storeGroups(changed); err != nil {
			for _, update := range unstored {
				update.err = err
			}
		}
		clear(changed)
		unstored = nil
	}
	for _, update := range updates {
		update.isTaken = true
		if changed[update.name] != nil || !c.hasLoaded(update.position) {
			storeChanges()
		}
		update.err = c.loadPosition(update.position)
		if update.err != nil {
			continue
		}
		if g := c.applyUpdate(update); g.needsStore {
			g.needsStore = false
			changed[update.name] = g
			unstored = append(unstored, update)
		} else {
			g.sendReplies(nil)
		}
	}
	storeChanges()
}

func (c *coordinator) applyUpdate(update *groupUpdate) *group {
	g := c.groups[update.name]
	previousBytes := 0
	if g == nil {
		g = newGroup()
	} else {
		previousBytes = g.computeBytes()
	}
	g.advancePhase(time.Now()) // The timer may be late.
	update.err = update.change(g, max(c.config.LimitBytes/logCount-c.usedBytes, 0))
	g.advancePhase(time.Now())
	c.usedBytes -= previousBytes
	if g.isDead() {
		delete(c.groups, update.name)
	} else {
		c.groups[update.name] = g
		c.usedBytes += g.computeBytes()
	}
	c.resetTimer(update.name, g)
	return g
}

// storeGroups stores changed, and then sends their replies.
func (c *coordinator) storeGroups(changed map[string]*group) error {
	if len(changed) == 0 {
		return nil
	}
	err := c.log.storeGroups(changed)
	if err == nil {
		err = c.log.advanceCompaction(c.groups, c.usedBytes, len(changed))
	}
	var replyErr error
	if err != nil {
		replyErr = kerr.NotCoordinator
	}
	for _, g := range changed {
		g.sendReplies(replyErr)
	}
	if err != nil {
		return c.handleStorageError(err)
	}
	return nil
}
