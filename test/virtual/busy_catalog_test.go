package virtual

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const busyLog = "busy"

// catalogChange makes the change with the given index through admin.
type catalogChange func(ctx context.Context, admin weirv1.AdminServiceClient, index int) error

func createNumberedLog(ctx context.Context, admin weirv1.AdminServiceClient, index int) error {
	_, err := admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{fmt.Sprint("tenant-", index)}})
	return err
}

func newLogUpdate(log string) catalogChange {
	return func(ctx context.Context, admin weirv1.AdminServiceClient, _ int) error {
		_, err := admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: log, ReplicaCount: new(uint32(3))})
		return err
	}
}

// startChanges begins one change per interval at the catalog's leader. stop returns the number that have succeeded.
func startChanges(t *testing.T, c *Cluster, interval time.Duration, change catalogChange) (stop func() int64) {
	admin := c.FindLeader(catalog.CatalogLogName).Admin
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	var count atomic.Int64
	calls.Go(func() {
		for index := 0; timer.Wait(ctx, interval); index++ {
			calls.Go(func() {
				if change(ctx, admin, index) == nil {
					count.Add(1)
				}
			})
		}
	})
	stop = func() int64 {
		cancel()
		calls.Wait()
		return count.Load()
	}
	t.Cleanup(func() { stop() })
	time.Sleep(time.Second)
	return stop
}

// createLogOnOtherNode returns a new log, and one of its nodes that is neither the first nor a replica of the catalog.
func createLogOnOtherNode(c *Cluster) (string, *Node) {
	excluded := append(c.FindReplicas(catalog.CatalogLogName), c.Nodes[0])
	for index := 0; ; index++ {
		log := fmt.Sprint("payments", index)
		c.CreateLogs(3, log)
		for _, node := range c.FindReplicas(log) {
			if !slices.Contains(excluded, node) {
				return log, node
			}
		}
	}
}

func isListedOn(t *testing.T, c *Cluster, log string, node *Node) bool {
	response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{Prefix: log})
	require.NoError(t, err)
	return slices.Contains(response.Logs[0].Nodes, node.Name)
}

// The controller takes longer to collect the reports of 60 nodes than the interval between two changes.
func TestRepairEndsHoweverBusyTheCatalogIs(t *testing.T) {
	machine.SkipLongTest(t)
	const interval, startTimeout, endTimeout = 40 * time.Millisecond, 2 * shortRepairAfter, 4 * shortRepairAfter
	for name, newChange := range map[string]func(repairedLog string) catalogChange{
		"creations":                   func(string) catalogChange { return createNumberedLog },
		"updates of another log":      func(string) catalogChange { return newLogUpdate(busyLog) },
		"updates of the repaired log": newLogUpdate,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, newRepairOptions(60), func(t *testing.T, c *Cluster) {
				c.CreateLogs(3, busyLog)
				log, victim := createLogOnOtherNode(c)
				stopChanges := startChanges(t, c, interval, newChange(log))
				victim.Kill()
				lossTime := time.Now()
				for ; isListedOn(t, c, log, victim); time.Sleep(100 * time.Millisecond) {
					require.Less(t, time.Since(lossTime), startTimeout, "the repair has not started")
				}
				t.Logf("the repair started after %v", time.Since(lossTime))
				for ; slices.Contains(c.FindReplicas(log), victim); time.Sleep(100 * time.Millisecond) {
					require.Less(t, time.Since(lossTime), endTimeout, "the repair has not ended")
				}
				require.Greater(t, stopChanges(), int64(time.Since(lossTime)/interval)/2)
			})
		})
	}
}

// A round trip between the distant node and the catalog's leader takes longer than the interval between two changes.
func TestDistantNodeChangesABusyCatalog(t *testing.T) {
	for name, change := range map[string]catalogChange{"creations": createNumberedLog, "updates": newLogUpdate(busyLog)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Options{NodeCount: 6}, func(t *testing.T, c *Cluster) {
				c.CreateLogs(3, busyLog, testLog)
				distant := c.ListOthers(c.FindReplicas(catalog.CatalogLogName)...)[0]
				c.Network.SetLinks(ListNames(distant), ListNames(c.ListOthers(distant)...), network.Conditions{Delay: 30 * time.Millisecond})
				stopChanges := startChanges(t, c, 40*time.Millisecond, change)
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				admin := distant.Admin
				requireSuccess := func(_ any, err error) {
					t.Helper()
					require.NoError(t, err)
				}
				requireSuccess(admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{"refunds"}}))
				requireSuccess(admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: "refunds", ReplicaCount: new(uint32(5))}))
				requireSuccess(admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: testLog}))
				requireSuccess(admin.CreateToken(ctx, &weirv1.CreateTokenRequest{
					Name: "ledger", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}},
				}))
				requireSuccess(admin.RevokeToken(ctx, &weirv1.RevokeTokenRequest{Name: "ledger"}))
				requireSuccess(admin.DrainNode(ctx, &weirv1.DrainNodeRequest{Node: distant.Name}))
				requireSuccess(admin.DecommissionNode(ctx, &weirv1.DecommissionNodeRequest{Node: distant.Name}))
				require.Greater(t, stopChanges(), int64(25))
			})
		})
	}
}

func TestConcurrentCreationsGiveEachNameOneLog(t *testing.T) {
	const nameCount = 20
	Run(t, Options{NodeCount: 5}, func(t *testing.T, c *Cluster) {
		var calls sync.WaitGroup
		var createdCount atomic.Int64
		for nodeIndex, node := range c.Nodes {
			calls.Go(func() {
				for index := range nameCount {
					err := createNumberedLog(t.Context(), node.Admin, (index+nodeIndex/2*7)%nameCount)
					if err == nil {
						createdCount.Add(1)
					} else {
						assert.Equal(t, weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS, weirv1.ExtractError(err).GetCode(), err)
					}
				}
			})
		}
		calls.Wait()
		require.EqualValues(t, nameCount, createdCount.Load())
		response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
		require.NoError(t, err)
		require.Len(t, response.Logs, nameCount)
	})
}

func TestStatusNamesAControllerThatCannotCommit(t *testing.T) {
	Run(t, newRepairOptions(8), func(t *testing.T, c *Cluster) {
		findProblem := func(ctx context.Context) error {
			status, err := c.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
			if !slices.ContainsFunc(status.GetProblems(), func(problem *weirv1.Problem) bool { return problem.Cause == "controller" }) {
				return fmt.Errorf("problems=%v err=%w", status.GetProblems(), err)
			}
			return nil
		}
		log, victim := createLogOnOtherNode(c)
		voters := c.FindReplicas(catalog.CatalogLogName)
		for _, voter := range voters {
			voter.Disk.SetSpeed(disk.Speed{SyncLatency: 20 * time.Second})
		}
		victim.Kill()
		c.WaitUntil("the status names the controller", findProblem)
		require.True(t, isListedOn(t, c, log, victim))

		for _, voter := range voters {
			voter.Disk.SetSpeed(disk.DefaultSpeed)
		}
		time.Sleep(30 * time.Second)
		require.False(t, isListedOn(t, c, log, victim))
		require.Error(t, findProblem(t.Context()))
	})
}

// A response can be lost, and a request can arrive after its retry.
func TestRepeatedProposalHasTheOutcomeOfTheFirstToArrive(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		leader := clusterv1.NewClusterServiceClient(c.FindLeader(catalog.CatalogLogName).Connect(OperatorHost))
		identity, err := leader.Identify(t.Context(), &clusterv1.IdentifyRequest{})
		require.NoError(t, err)
		recipient := &clusterv1.Recipient{ClusterId: identity.ClusterId}
		propose := func(version uint64, delta catalog.Delta, isRetry bool) bool {
			response, err := leader.ProposeDelta(t.Context(), &clusterv1.ProposeDeltaRequest{
				Recipient: recipient, ExpectedVersion: version, Delta: delta.Encode(), Condition: &clusterv1.DeltaCondition{IsRetry: isRetry},
			})
			require.NoError(t, err)
			return response.Committed
		}
		addAdmin := func(name string) catalog.Delta {
			token := catalog.Token{Name: name, Hash: "hash-" + name, Grants: []catalog.Grant{{Right: catalog.RightAdmin}}}
			return catalog.Delta{Nonce: "add-" + name, PutTokens: []catalog.Token{token}}
		}
		revoke := func(name string) catalog.Delta {
			return catalog.Delta{Nonce: "revoke-" + name, DeleteTokens: []string{"hash-" + name}}
		}
		changes, err := leader.FetchCatalog(t.Context(), &clusterv1.FetchCatalogRequest{
			Recipient: recipient, Mode: clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE,
		})
		require.NoError(t, err)
		require.NotEmpty(t, changes.Deltas)
		version := uint64(len(changes.Deltas))

		require.True(t, propose(version, addAdmin("a"), false))
		require.True(t, propose(version, addAdmin("b"), false))
		require.True(t, propose(version, addAdmin("b"), true))
		require.True(t, propose(version+2, revoke("b"), false))
		require.False(t, propose(version+2, revoke("a"), true), "it is the last admin token")
		require.True(t, propose(version+2, addAdmin("c"), false))
		require.False(t, propose(version+2, revoke("a"), false))
		response, err := c.Admin().ListTokens(t.Context(), &weirv1.ListTokensRequest{})
		require.NoError(t, err)
		require.Len(t, response.Tokens, 2)
	})
}

// An election of the catalog's leader starts a new controller, and each change starts a round.
func TestSuspectReplicaOfABusyCatalogIsConfirmed(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, busyLog)
		restored := c.FindReplicas(catalog.CatalogLogName)[2]
		startChanges(t, c, 25*time.Millisecond, newLogUpdate(busyLog))
		restored.Terminate()
		backup := restored.Disk.Clone()
		restored.Disk = disk.New()
		require.NoError(t, restored.Disk.RestoreFiles(backup, false))
		c.Network.SetLinks(ListNames(restored), ListNames(c.ListOthers(restored)...), network.Conditions{Delay: 30 * time.Millisecond})
		time.Sleep(time.Second)
		restored.Start()
		time.Sleep(10 * time.Second)
		description, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: catalog.CatalogLogName})
		require.NoError(t, err)
		for _, replica := range description.Replicas {
			require.Equal(t, "replicating", replica.State, replica.Node)
			require.Less(t, replica.Term, uint64(6), replica.Node)
		}
	})
}
