package admin

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestEmptyDiskJoinsUnderANewIDAndNeverFoundsACluster(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.nodes[2].stop()
		c.appendValues("payments", "a", "b")
		oldID := c.nodes[1].member.NodeID()
		c.nodes[1].destroy()
		c.nodes[0].stop()

		// Only n1 still has the records, so the other two must wait for it.
		c.nodes[1].start()
		c.nodes[2].start()
		c.waitUntil(func(t *assert.CollectT) { require.True(t, c.nodes[2].member.Ready()) })
		_, err := c.nodes[1].admin.InitCluster(t.Context(), &weirv1.InitClusterRequest{})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS, err)
		description, err := c.nodes[2].admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: "payments"})
		require.NoError(t, err)
		require.Empty(t, description.Leader)

		c.nodes[0].start()
		c.waitUntilHealthy()
		require.Greater(t, c.nodes[1].member.NodeID(), oldID)
		c.requireValues("payments", "a", "b")
		c.requireVerified()
	})
}

func TestOldCopyOfADiskLosesNothing(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "a")
		restored := c.nodes[1]
		restored.stop()
		backup := restored.disk.Clone()
		restored.start()
		c.waitUntilHealthy()
		c.nodes[2].stop()
		c.appendValues("payments", "b")
		restored.destroy()
		c.nodes[0].stop()

		require.NoError(t, restored.disk.RestoreFiles(backup, false))
		restored.start()
		c.nodes[2].start()
		require.Never(t, func() bool {
			description, _ := c.nodes[2].admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: "payments"})
			return description.GetLeader() != ""
		}, 4*time.Second, 100*time.Millisecond, "two replicas without record b elected a leader")

		c.nodes[0].start()
		c.waitUntilHealthy()
		c.requireValues("payments", "a", "b")
		c.requireVerified()
	})
}

func TestChangedFileMetadataCostsNoData(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "a")
		replicas := c.nodes[0].member.Catalog().LogByName("payments").Voters
		for _, touched := range [][]*testNode{c.nodes[:1], c.nodes} {
			for _, n := range touched {
				n.stop()
				// Like chmod, this changes only the file's ctime.
				path := filepath.Join(n.config.DataDirectory, "identity.json")
				info, err := n.disk.Files().Stat(path)
				require.NoError(t, err)
				require.NoError(t, n.disk.Files().SetModifyTime(path, info.ModifyTimeNanos))
			}
			for _, n := range touched {
				n.start()
			}
			c.waitUntilHealthy()
		}
		require.Equal(t, replicas, c.nodes[0].member.Catalog().LogByName("payments").Voters)
		c.requireValues("payments", "a")
	})
}

func TestCorruptCatalogCopyIsFetchedAgain(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "a")
		damaged := c.nodes[0]
		oldID := damaged.member.NodeID()
		damaged.stop()
		path := filepath.Join(damaged.config.DataDirectory, "catalog")
		content, err := vfs.ReadFile(damaged.disk.Files(), path)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(damaged.disk.Files(), path, content[:20]))
		damaged.start()
		c.waitUntilHealthy()
		require.Equal(t, oldID, damaged.member.NodeID())
		c.requireVerified()
	})
}

func TestCorruptIdentityIsRebuilt(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				c := startCluster(t, nodeCount, time.Hour)
				c.createLogs(uint32(nodeCount), "payments")
				c.appendValues("payments", "a")
				damaged := c.nodes[0]
				oldID := damaged.member.NodeID()
				path := filepath.Join(damaged.config.DataDirectory, "identity.json")
				damaged.stop()
				content, err := vfs.ReadFile(damaged.disk.Files(), path)
				require.NoError(t, err)
				content = bytes.Replace(content, []byte(`"node_id": 1`), []byte(`"node_id": 3`), 1)
				require.NoError(t, vfs.WriteFile(damaged.disk.Files(), path, content))
				damaged.start()
				c.waitUntilHealthy()
				require.Equal(t, oldID, damaged.member.NodeID())
				c.requireValues("payments", "a")
			})
		})
	}
}

func TestEveryNodeChangesItsAddresses(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "a")
		for _, n := range c.nodes {
			n.stop()
			n.config.Address = c.allocateAddress()
			n.config.PeerAddress = c.allocateAddress()
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.waitUntil(func(t *assert.CollectT) {
			for _, n := range c.nodes {
				require.Equal(t, n.config.Address, c.nodes[0].member.Catalog().NodeByName(n.config.Name).Address)
			}
		})
		c.waitUntilHealthy()
		c.requireValues("payments", "a")
	})
}

func TestDirectoryAndNameHaveOneOwner(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 1, time.Hour)
		_, err := cluster.Open(c.nodes[0].config)
		require.ErrorContains(t, err, "in use by another process")

		duplicate := c.addNode()
		duplicate.config.Name = "n1"
		duplicate.start()
		select {
		case err = <-duplicate.member.Failed():
			require.ErrorContains(t, err, `node name "n1" already exists`)
		case <-time.After(waitTimeout):
			require.Fail(t, "a second node named n1 was not refused")
		}

		duplicate.stop()
		duplicate.config.Name = "n2"
		_, err = cluster.Open(duplicate.config)
		require.ErrorContains(t, err, `belongs to node "n1"`)
	})
}

func TestDeadNodeIsRepairedAndDiscardsItsReplicasOnReturn(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 4, 2*time.Second)
		names := []string{"a", "b", "c", "d"}
		c.createLogs(3, names...)
		for _, name := range names {
			c.appendValues(name, "before")
		}
		oldReplicas := c.nodes[0].member.Node().HostedReplicas()
		require.NotEmpty(t, oldReplicas)
		c.nodes[0].stop()
		c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
			require.Equal(t, []string{"unreachable:n1"}, listCauses(status))
		})
		c.requireVerified()

		c.nodes[0].start()
		c.waitUntilHealthy()
		c.waitUntil(func(t *assert.CollectT) {
			// Balancing may already have given the node new replicas of the same logs.
			for log, replica := range c.nodes[0].member.Node().HostedReplicas() {
				require.NotEqual(t, oldReplicas[log], replica)
			}
		})
		for _, name := range names {
			c.requireValues(name, "before")
		}
	})
}

func TestDrainAndDecommission(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 4, time.Hour)
		c.createLogs(3, "a", "b", "c", "d")
		c.appendValues("a", "before")
		_, err := c.getAdmin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: "n1"})
		require.NoError(t, err)
		c.waitForStatus(func(t *assert.CollectT, status *weirv1.GetStatusResponse) {
			require.Zero(t, status.Nodes[0].LeaderCount)
			require.NotContains(t, []string{"", "n1"}, status.CatalogLeader)
		})

		_, err = c.getAdmin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: "n1"})
		require.NoError(t, err)
		c.waitUntil(func(t *assert.CollectT) {
			require.False(t, c.nodes[0].member.Ready())
			require.Empty(t, c.nodes[0].member.Node().HostedReplicas())
		})
		c.nodes[0].stop()
		c.waitUntilHealthy()
		c.requireValues("a", "before")
		c.requireVerified()
	})
}

func TestLogServesAndRestartsWithoutTheCatalog(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(1, "payments")
		c.appendValues("payments", "a")
		leader := c.describeLog("payments").Leader
		for _, n := range c.nodes {
			n.stop()
		}
		for _, n := range c.nodes {
			if n.config.Name == leader {
				n.start()
			}
		}
		c.appendValues("payments", "b")
		c.requireValues("payments", "a", "b")
	})
}

func TestRecoverAfterLosingTwoOfThreeDisks(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(3, "payments")
		c.appendValues("payments", "a")
		c.requireVerified()
		c.nodes[0].destroy()
		c.nodes[1].destroy()

		preview, err := c.getAdmin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "payments"})
		require.NoError(t, err)
		require.Equal(t, "n3", preview.Node)
		require.EqualValues(t, 1, preview.NextOffset)
		require.False(t, preview.Recovered)
		require.Empty(t, c.describeLog("payments").Leader)

		for _, name := range []string{catalog.CatalogLogName, "payments"} {
			response, err := c.getAdmin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: name, Confirm: true})
			require.NoError(t, err)
			require.True(t, response.Recovered)
		}
		c.appendValues("payments", "b")
		c.nodes[0].start()
		c.nodes[1].start()
		c.waitUntilHealthy()
		c.requireValues("payments", "a", "b")
		c.requireVerified()
	})
}

func TestRecoveredCatalogContinuesFromTheNewestCopy(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		// n3's replica of the catalog hears nothing more, but its copy still follows over gRPC.
		_, err := c.getAdmin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
			Node: "n3", Faults: &weirv1.Faults{DropFrom: []string{"n1", "n2"}},
		})
		require.NoError(t, err)
		c.createLogs(1, "first")
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, c.nodes[2].member.Catalog().LogByName("first")) })
		c.nodes[0].destroy()
		c.nodes[1].destroy()

		_, err = c.getAdmin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: catalog.CatalogLogName, Confirm: true})
		require.NoError(t, err)
		c.createLogs(1, "second")
		require.Greater(t, c.describeLog("second").Id, c.describeLog("first").Id)
	})
}

// loseWAL restarts the node without its WAL, and waits until it has joined again.
func (n *testNode) loseWAL() {
	formerID := n.member.NodeID()
	n.stop()
	walFiles := n.listFiles("node-*/wal/*")
	require.NotEmpty(n.t, walFiles)
	for _, path := range walFiles {
		require.NoError(n.t, n.disk.Files().RemoveAll(filepath.Dir(path)))
	}
	n.start()
	n.cluster.waitUntil(func(t *assert.CollectT) { require.True(t, n.member.NodeID() > formerID && n.member.Ready()) })
}

func TestRecoverKeepsTheRecordsOfASoleReplicaThatLostItsWAL(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(1, "payments")
		leader := c.waitForLeader("payments")
		holder := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.config.Name == leader })]
		var values []string
		for round := range 2 {
			values = append(values, fmt.Sprint("a", round), fmt.Sprint("b", round))
			c.appendValues("payments", values[len(values)-2:]...)
			log := holder.member.Catalog().LogByName("payments").ID
			c.waitUntil(func(t *assert.CollectT) {
				require.Zero(t, holder.member.Node().ReplicaStatuses(log)[0].Backlog.Entries)
			})
			formerIndex := holder.member.Node().ReplicaStatuses(log)[0].CommitIndex
			formerEnd := holder.member.Node().ReplicaStatuses(log)[0].NextOffset
			holder.loseWAL()

			for _, isConfirmed := range []bool{false, true} {
				response, err := c.getAdmin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{
					Log: "payments", Confirm: isConfirmed,
				})
				require.NoError(t, err)
				require.Equal(t, leader, response.Node)
				require.Equal(t, formerEnd, response.NextOffset)
				require.Equal(t, isConfirmed, response.Recovered)
			}
			c.appendValues("payments", values...) // The idempotency keys are kept.
			c.requireValues("payments", values...)
			_, err := holder.member.Node().Append(t.Context(), node.Append{
				Log: log, Records: []*weirv1.Record{{Value: []byte("retry")}},
				Producer: &weirv1.Producer{Id: 1, Sequence: weirv1.FirstSequence, BeginIndex: formerIndex},
			})
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED, err)
			c.waitUntilHealthy()
		}
		holder.stop()
		holder.start()
		c.appendValues("payments", "c")
		replicaCount := uint32(3)
		_, err := c.getAdmin().UpdateLog(t.Context(),
			&weirv1.UpdateLogRequest{Name: "payments", ReplicaCount: &replicaCount, Confirm: true})
		require.NoError(t, err)
		c.waitUntilHealthy()
		c.requireValues("payments", append(values, "c")...)
		c.requireVerified()
	})
}

func TestFormerMajorityThatRestartsFollowsTheRecovery(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 5, time.Hour)
		c.createLogs(5, "payments")
		c.appendValues("payments", "a")
		c.requireVerified()
		// The catalog's first voter, which a node asks first, never answers again.
		state := c.nodes[0].member.Catalog()
		var silent *testNode
		var others []*testNode
		for _, n := range c.nodes {
			if n.member.NodeID() == state.Log(ids.CatalogLog).Voters[0].Node() {
				silent = n
			} else {
				others = append(others, n)
			}
		}
		survivor := others[0]
		formerMajority := others[1:]
		for _, n := range append(formerMajority, silent) {
			n.stop()
		}
		for _, name := range []string{catalog.CatalogLogName, "payments"} {
			_, err := survivor.admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: name, Confirm: true})
			require.NoError(t, err)
		}
		c.appendValues("payments", "b")
		listener, err := c.sockets.Listen(silent.config.Address)
		require.NoError(t, err)
		defer listener.Close()

		for _, n := range formerMajority {
			n.start()
		}
		log := state.LogByName("payments")
		// require.Never could still be reading the nodes when the test stops them.
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			for _, n := range formerMajority {
				if local := n.member.Node(); local != nil && local.Leader(log.ID) != 0 {
					require.NotContains(t, log.Voters, local.HostedReplicas()[log.ID],
						"the former majority elected a leader")
				}
			}
		}
		c.requireValues("payments", "a", "b")
	})
}

func TestRecoverContinuesATrimmedLogThatLostItsWAL(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 3, time.Hour)
		c.createLogs(1, "payments")
		leader := c.waitForLeader("payments")
		holder := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.config.Name == leader })]
		local := holder.member.Node()
		log := holder.member.Catalog().LogByName("payments").ID
		_, err := local.Append(t.Context(), node.Append{Log: log, Records: []*weirv1.Record{{Value: []byte("trimmed")}}})
		require.NoError(t, err)
		require.NoError(t, local.Trim(t.Context(), log, 1))
		c.waitUntil(func(t *assert.CollectT) {
			status := local.ReplicaStatuses(log)[0]
			require.Equal(t, status.CommitIndex, status.AppliedIndex)
		})
		c.appendValues("payments", "a")
		c.waitUntil(func(t *assert.CollectT) {
			require.Zero(t, local.ReplicaStatuses(log)[0].Backlog.Entries)
			require.Empty(t, holder.listFiles(fmt.Sprintf("node-*/store/%x-0-0-*.seg", uint64(log))))
		})
		holder.loseWAL()

		response, err := c.getAdmin().RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: "payments", Confirm: true})
		require.NoError(t, err)
		require.EqualValues(t, 2, response.NextOffset)
		c.appendValues("payments", "b")
		holder.stop()
		holder.start()
		c.requireValues("payments", "a", "b")
		require.EqualValues(t, 1, holder.member.Node().ReplicaStatuses(log)[0].FirstOffset)
		c.requireVerified()
	})
}
