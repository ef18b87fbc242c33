package safety

// These tests follow "Copy and restore" in docs/recovery.md.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// restoreScenario has three nodes, the log "payments" on all of them, and a log of one replica on each.
type restoreScenario struct {
	*testCluster
	logs []string
}

func startRestoreScenario(t *testing.T) restoreScenario {
	s := restoreScenario{testCluster: startCluster(t, devcluster.Options{NodeCount: 3})}
	s.logs = []string{"payments", "single-0", "single-1", "single-2"}
	node := s.Nodes[0]
	s.requireCommandAt(node, "log", "create", "payments", "--idempotency-window", "1h")
	s.requireCommandAt(node, append([]string{"log", "create", "--replicas", "1", "--idempotency-window", "1h"}, s.logs[1:]...)...)
	_, err := s.dialAdminService(node).CreateToken(s.newAdminContext(callTimeout), &weirv1.CreateTokenRequest{
		Name: "ledger", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}},
	})
	require.NoError(t, err)
	for _, log := range s.logs {
		require.False(t, s.appendKeyedValue(log).Duplicate)
		s.requireCommandAt(node, "cursor", "set", log, "ledger", "1")
	}
	s.requireCommandAt(node, "verify")
	return s
}

func (s restoreScenario) appendKeyedValue(log string) *weirv1.AppendResponse {
	request := &weirv1.AppendRequest{Log: log, IdempotencyKey: "key", Records: []*weirv1.Record{{Value: []byte("copied")}}}
	response, err := s.dialLogService(s.Nodes[0]).Append(s.newAdminContext(callTimeout), request)
	require.NoError(s.t, err)
	return response
}

// waitForStatus waits until the output of "weir status" at node contains expected.
func (s restoreScenario) waitForStatus(node *devcluster.Node, expected string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		output, _ := s.runCommand("status", "--servers", node.Address)
		require.Contains(t, output, expected)
	}, callTimeout, 200*time.Millisecond)
}

func (s restoreScenario) copyNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		runDirectoryScript(s.t, node, `cp -a "$DATA" "$DATA.copy"`)
		require.NoError(s.t, node.Start())
	}
	s.waitForStatus(nodes[0], " is healthy")
}

// restoreNodes requires that nodes do not run.
func (s restoreScenario) restoreNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		runDirectoryScript(s.t, node, `mv "$DATA" "$DATA.replaced"; cp -a "$DATA.copy" "$DATA"`)
		require.NoError(s.t, node.Start())
	}
}

func (s restoreScenario) killAllNodes() {
	for _, node := range s.Nodes {
		node.Kill()
	}
}

// requireCopiedState requires that each of logs has its record, key and cursor, and that the token exists.
func (s restoreScenario) requireCopiedState(logs ...string) {
	node := s.Nodes[0]
	for _, log := range logs {
		require.Equal(s.t, "copied", s.readValues(node, log)[0], log)
		require.True(s.t, s.appendKeyedValue(log).Duplicate, log)
		cursors, err := s.newClient().ListCursors(s.newAdminContext(callTimeout), log)
		require.NoError(s.t, err)
		require.Len(s.t, cursors, 1, log)
		require.EqualValues(s.t, 1, cursors[0].Offset, log)
		s.requireAppendsAt(node, log, "restored")
	}
	require.Contains(s.t, string(s.requireCommandAt(node, "token", "list")), "ledger")
}

func (s restoreScenario) waitUntilVerified() {
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		output, err := s.runCommand("verify")
		require.NoError(t, err, output)
	}, 2*callTimeout, 200*time.Millisecond)
}

func TestClusterIsRestoredAsDocumented(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct{ isStaggered, hasNewAddresses bool }{{false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			s := startRestoreScenario(t)
			groupSize := len(s.Nodes)
			if variant.isStaggered {
				groupSize = 1
			}
			for group := range slices.Chunk(s.Nodes, groupSize) {
				s.copyNodes(group...)
				s.requireAppendsAt(group[0], "payments", "after the copy of "+group[0].Name)
			}
			s.killAllNodes()
			if variant.hasNewAddresses {
				for _, node := range s.Nodes {
					node.Address = strings.ReplaceAll(node.Address, "127.0.0.1", "127.0.0.2")
					for index, argument := range node.Command {
						node.Command[index] = strings.ReplaceAll(argument, "127.0.0.1", "127.0.0.2")
					}
				}
			}
			s.restoreNodes(s.Nodes...)
			s.waitForStatus(s.Nodes[0], "the catalog is waiting for an operator")
			s.requireCommandAt(s.Nodes[0], "log", "recover", "--possible-loss", "--yes")
			s.requireCopiedState(s.logs...)
			s.waitUntilVerified()
		})
	}
}

func TestOneNodeIsRestoredAsDocumented(t *testing.T) {
	t.Parallel()
	s := startRestoreScenario(t)
	node := s.Nodes[1]
	s.copyNodes(node)
	s.requireAppendsAt(node, "payments", "after the copy")
	node.Kill()
	s.restoreNodes(node)
	s.waitForStatus(s.Nodes[0], "1 of 4 logs are waiting for an operator")
	output := s.requireCommandAt(s.Nodes[0], "log", "recover", "--possible-loss", "--yes")
	require.Equal(t, 1, strings.Count(string(output), "recovered log single-"), "%s", output)
	require.NotContains(t, string(output), "payments")
	s.requireCopiedState(s.logs...)
	require.Equal(t, []string{"copied", "after the copy", "restored"}, s.readValues(node, "payments"))
	s.waitUntilVerified()
}

func TestLostNodesReturnAfterADocumentedRestore(t *testing.T) {
	t.Parallel()
	s := startRestoreScenario(t)
	survivor := s.Nodes[0]
	survivingLogs := slices.DeleteFunc(slices.Clone(s.logs), func(log string) bool {
		return log != "payments" && s.describeLog(survivor, log).Leader != survivor.Name
	})
	s.copyNodes(survivor)
	s.requireAppendsAt(survivor, "payments", "after the copy")
	s.killAllNodes()
	s.restoreNodes(survivor)
	s.waitForStatus(survivor, "may be an old copy, and holds the only voter")
	for _, log := range append([]string{"_catalog"}, survivingLogs...) {
		s.requireCommandAt(survivor, "log", "recover", log, "--yes")
	}
	s.requireCopiedState(survivingLogs...)
	for _, node := range s.Nodes[1:] {
		require.NoError(t, node.Start())
	}
	require.Equal(t, uint64(2), s.waitForArchive(survivor, "payments").NextOffset)
	s.waitUntilVerified()
	require.Equal(t, []string{"copied", "restored"}, s.readValues(s.Nodes[2], "payments"))
	s.requireCopiedState(s.logs...)
}
