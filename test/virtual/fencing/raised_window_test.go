package fencing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

func (f fixture) tryRaiseWindow(node *virtual.Node) error {
	request := &weirv1.UpdateLogRequest{Name: testLog, IdempotencyWindowMs: new(uint64(time.Hour.Milliseconds()))}
	_, err := node.Admin.UpdateLog(f.newContext(time.Minute), request)
	return err
}

func (f fixture) raiseWindow() {
	f.WaitUntil("the raise is confirmed", func(context.Context) error { return f.tryRaiseWindow(f.Nodes[0]) })
}

func (f fixture) powerCycleNodes() {
	for _, node := range f.Nodes {
		node.LosePower()
	}
	for _, node := range f.Nodes {
		node.Start()
	}
}

// requireExtendedKey repeats the fixture's first append after the window with which it was stored.
func (f fixture) requireExtendedKey() {
	time.Sleep(2 * replica.DefaultKeyWindow)
	f.appendValues(f.FindLeader(testLog), testLog, "shared")
	f.requireValues(testLog, "shared")
	f.VerifyReplicas()
}

func TestRaisedWindowExtendsLiveKeys(t *testing.T) {
	t.Parallel()
	runWithFormerDefaultWindow(t, virtual.Options{NodeCount: 6}, func(t *testing.T, f fixture) {
		require.NoError(t, f.tryRaiseWindow(f.Nodes[0]))
		// The first start replays the extension, and the second finds it in a checkpoint.
		for range 2 {
			f.powerCycleNodes()
			f.requireExtendedKey()
		}
		f.moveReplicas(f.ListOthers(f.FindReplicas(testLog)...))
		f.requireExtendedKey()
	})
}

func (f fixture) trySetDefaultWindow(node *virtual.Node) error {
	request := &weirv1.UpdateLogRequest{Name: testLog, IdempotencyWindowMs: new(uint64(replica.DefaultKeyWindow.Milliseconds()))}
	_, err := node.Admin.UpdateLog(f.newContext(time.Minute), request)
	return err
}

// runWithFormerDefaultWindow is runFixture for a log with the default window of v0.3.0, which keeps that when it is named again.
func runWithFormerDefaultWindow(t *testing.T, options virtual.Options, test func(*testing.T, fixture)) {
	runFixtureWithSettings(t, options, &weirv1.LogSettings{IdempotencyWindowMs: uint64(replica.DefaultKeyWindow.Milliseconds())}, test)
}

func TestUnchangedWindowExtendsNoKey(t *testing.T) {
	t.Parallel()
	runWithFormerDefaultWindow(t, virtual.Options{NodeCount: 3}, func(t *testing.T, f fixture) {
		time.Sleep(replica.DefaultKeyWindow * 3 / 4)
		f.appendValues(f.FindLeader(testLog), testLog, "later")
		f.WaitUntil("the update is confirmed", func(context.Context) error { return f.trySetDefaultWindow(f.Nodes[0]) })
		time.Sleep(replica.DefaultKeyWindow / 2)
		f.appendValues(f.FindLeader(testLog), testLog, "shared", "later")
		f.requireValues(testLog, "shared", "later", "shared")
	})
}

func TestUnchangedWindowExtendsNoKeyAfterARestart(t *testing.T) {
	t.Parallel()
	runWithFormerDefaultWindow(t, virtual.Options{NodeCount: 3}, func(t *testing.T, f fixture) {
		time.Sleep(replica.DefaultKeyWindow * 3 / 4)
		f.appendValues(f.FindLeader(testLog), testLog, "later")
		f.powerCycleNodes()
		f.WaitUntil("the update is confirmed", func(context.Context) error { return f.trySetDefaultWindow(f.Nodes[0]) })
		time.Sleep(replica.DefaultKeyWindow / 2)
		f.appendValues(f.FindLeader(testLog), testLog, "shared", "later")
		f.requireValues(testLog, "shared", "later", "shared")
		f.VerifyReplicas()
	})
}

func TestUnchangedWindowSucceedsDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	runWithFormerDefaultWindow(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.lowerClusterVersion(ids.ClusterVersion3)
		for _, node := range replicas {
			node.Start()
		}
		f.appendValues(replicas[0], testLog, "shared")
		for range 2 {
			require.NoError(t, f.trySetDefaultWindow(replicas[0]))
		}
		require.ErrorContains(t, f.tryRaiseWindow(replicas[0]), "cannot change at cluster version 3")
		f.ListOthers(replicas...)[0].Start()
		f.raiseWindow()
		f.requireExtendedKey()
	})
}
