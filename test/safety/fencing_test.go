package safety

// In these tests the two sides of a partition run alternately, which neither side can tell from a partition.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

// switchSides stops the nodes of stopped, and then starts those of started.
func (c *testCluster) switchSides(stopped, started []*devcluster.Node) {
	for _, node := range stopped {
		require.NoError(c.t, node.Signal(os.Interrupt))
	}
	for _, node := range stopped {
		<-node.Exited()
	}
	for _, node := range started {
		require.NoError(c.t, node.Start())
	}
	for _, node := range started {
		require.NoError(c.t, node.WaitUntilReady(c.newAdminContext(callTimeout)))
	}
}

func (c *testCluster) runCommandAt(node *devcluster.Node, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(c.newAdminContext(callTimeout), process.BinaryPath,
		append(arguments, "--servers", node.Address)...)
	command.Stderr = c.t.Output()
	return command.Output()
}

func (c *testCluster) requireCommandAt(node *devcluster.Node, arguments ...string) []byte {
	c.t.Helper()
	output, err := c.runCommandAt(node, arguments...)
	require.NoError(c.t, err, "arguments=%v", arguments)
	return output
}

func (c *testCluster) requireAppendsAt(node *devcluster.Node, log string, values ...string) {
	c.t.Helper()
	for _, value := range values {
		_, err := c.appendValue(node, log, value, callTimeout)
		require.NoError(c.t, err)
	}
}

// waitForArchive waits until the status at node reports an archive of log, on a node that is not in ignoredNames.
func (c *testCluster) waitForArchive(node *devcluster.Node, log string, ignoredNames ...string) (found *weirv1.Archive) {
	c.t.Helper()
	service := c.dialAdminService(node)
	require.Eventually(c.t, func() bool {
		status, _ := service.GetStatus(c.t.Context(), &weirv1.GetStatusRequest{})
		for _, member := range status.GetNodes() {
			for _, archive := range member.Archives {
				if archive.Log == log && !slices.Contains(ignoredNames, archive.Node) {
					found = archive
				}
			}
		}
		return found != nil
	}, 30*time.Second, 50*time.Millisecond, "no node has kept the acknowledged records of log %q", log)
	return found
}

func (c *testCluster) exportArchive(node *devcluster.Node, arguments ...string) (values []string) {
	c.t.Helper()
	for line := range bytes.Lines(c.requireCommandAt(node, append([]string{"archive", "export"}, arguments...)...)) {
		var record struct{ Value []byte }
		require.NoError(c.t, json.Unmarshal(line, &record))
		values = append(values, string(record.Value))
	}
	return values
}

// startReplicatedLog creates the log payments with one record on every replica, and returns the nodes of the replicas.
func (c *testCluster) startReplicatedLog() (replicas []*devcluster.Node) {
	c.createLogs(c.Nodes[0], nil, "payments")
	c.requireAppendsAt(c.Nodes[0], "payments", "shared")
	c.requireCommandAt(c.Nodes[0], "verify")
	for _, replica := range c.describeLog(c.Nodes[0], "payments").Replicas {
		replicas = append(replicas, c.FindNode(replica.Node))
	}
	return replicas
}

func TestDeletionWithoutAMajorityOfTheLogIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 5})
	minority := c.startReplicatedLog()[1:]
	majority := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *devcluster.Node) bool {
		return slices.Contains(minority, node)
	})
	c.switchSides(minority, nil)
	_, err := c.runCommandAt(majority[0], "log", "delete", "payments", "--yes")
	require.Error(t, err, "the deletion succeeded although two of three replicas can still serve the log")

	c.requireCommandAt(majority[0], "log", "delete", "payments", "--yes", "--force")
	c.switchSides(majority, minority)
	c.requireAppendsAt(minority[0], "payments", "late")
	c.switchSides(nil, majority)
	var majorityNames []string
	for _, node := range majority {
		majorityNames = append(majorityNames, node.Name)
	}
	archive := c.waitForArchive(majority[0], "payments", majorityNames...)
	require.Equal(t, []string{"shared", "late"}, c.exportArchive(majority[0], archive.Id))
}

func TestArchiveKeepsCursorsAndNullValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	c.startReplicatedLog()
	node := c.Nodes[0]
	_, err := c.dialLogService(node).Append(c.newAdminContext(callTimeout),
		&weirv1.AppendRequest{Log: "payments", Records: []*weirv1.Record{{NullValue: true}}})
	require.NoError(t, err)
	c.requireCommandAt(node, "read", "payments", "--cursor", "billing", "--limit", "1")
	expectedRecords := string(c.requireCommandAt(node, "read", "payments", "--json"))
	require.Contains(t, expectedRecords, `"null_value":true`)
	c.requireCommandAt(node, "verify")
	c.requireCommandAt(node, "log", "delete", "payments", "--yes", "--force")
	archive := c.waitForArchive(node, "payments")
	requireExport := func(flags ...string) {
		arguments := append([]string{"archive", "export", archive.Id}, flags...)
		require.Equal(t, expectedRecords, string(c.requireCommandAt(node, arguments...)))
		require.JSONEq(t, `{"billing": 1}`, string(c.requireCommandAt(node, append(arguments, "--cursors")...)))
	}
	requireExport()
	c.switchSides(c.Nodes, nil)
	requireExport("--data-dir", c.FindNode(archive.Node).DataDirectory)
}

func TestRecordsOfAFormerMajorityAreKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	c.startReplicatedLog()
	survivor := c.Nodes[0]
	formerMajority := c.Nodes[1:]
	c.switchSides(formerMajority, nil)
	c.requireCommandAt(survivor, "log", "recover", "_catalog", "--yes")
	c.requireCommandAt(survivor, "log", "recover", "payments", "--yes")
	c.requireAppendsAt(survivor, "payments", "new 1", "new 2")
	c.switchSides(c.Nodes[:1], formerMajority)
	c.requireAppendsAt(formerMajority[0], "payments", "former")
	c.createLogs(formerMajority[0], nil, "refunds")
	c.requireAppendsAt(formerMajority[0], "refunds", "refund")
	c.switchSides(nil, c.Nodes[:1])

	_, err := survivor.FetchHTTP(t.Context(), "/v1/logs/payments/records?from=2&recoveryGeneration=0")
	assert.ErrorContains(t, err, "OFFSET_OUT_OF_RANGE", "a reader of the former history continues in the new one")
	_, err = c.runCommandAt(survivor, "read", "payments", "--from", "2", "--recovery-generation", "0")
	require.Error(t, err)
	payments := c.waitForArchive(survivor, "payments")
	refunds := c.waitForArchive(survivor, "refunds")
	require.Equal(t, []string{"former"}, c.exportArchive(survivor, payments.Id))
	require.Equal(t, []string{"shared", "new 1", "new 2"}, c.readValues(c.FindNode(payments.Node), "payments"))
	page, err := c.dialLogService(survivor).Read(c.newAdminContext(callTimeout), &weirv1.ReadRequest{Log: "payments"})
	require.NoError(t, err)
	generation := fmt.Sprint(page.RecoveryGeneration)
	output := c.requireCommandAt(survivor, "read", "payments", "--from", fmt.Sprint(page.Records[2].Offset),
		"--recovery-generation", generation)
	require.Equal(t, "new 2\n", string(output))
	require.Equal(t, "shared\nnew 1\nnew 2\n", string(c.requireCommandAt(survivor, "read", "payments")))
	_, err = c.runCommandAt(survivor, "read", "payments", "--from", "2")
	require.Error(t, err)

	_, err = c.runCommandAt(survivor, "archive", "delete", payments.Id)
	require.Error(t, err)
	require.Contains(t, string(c.requireCommandAt(survivor, "archive", "list")), payments.Id)
	c.requireCommandAt(survivor, "archive", "delete", payments.Id, "--yes")
	require.NotContains(t, string(c.requireCommandAt(survivor, "archive", "list")), payments.Id)

	holder := c.FindNode(refunds.Node)
	require.Equal(t, []string{"refund"}, c.exportArchive(survivor, refunds.Id))
	c.switchSides(c.Nodes, nil)
	require.Equal(t, []string{"refund"}, c.exportArchive(holder, refunds.Id, "--data-dir", holder.DataDirectory))
}

func TestRecoveryPrefersALongerStoreToALaggingReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 5})
	replicas := c.startReplicatedLog()
	lagging := replicas[0]
	holders := replicas[1:]
	c.switchSides(replicas[:1], nil)
	// A store writes its records to disk once it has buffered 1 MiB.
	values := slices.Repeat([]string{string(make([]byte, 512<<10))}, 8)
	c.requireAppendsAt(holders[0], "payments", values...)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(holders[0].DataDirectory, "node-*", "store", "*.seg"))
		return slices.ContainsFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 1<<20
		})
	}, callTimeout, 20*time.Millisecond)
	c.switchSides(holders, nil)
	for _, node := range holders {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "node-*", "wal"))
		require.NoError(t, os.RemoveAll(paths[0]))
	}
	c.switchSides(nil, replicas)

	c.requireCommandAt(lagging, "log", "recover", "payments", "--yes")
	require.Greater(t, len(c.readValues(lagging, "payments")), 2)
}

func TestCreationDoesNotWaitForDeletedLogs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	var group errgroup.Group
	for index := range 16 {
		service := c.dialAdminService(c.Nodes[index%3])
		name := fmt.Sprint("job-", index)
		group.Go(func() error {
			for range 12 {
				// The server gives up its wait for a leader after 10 s.
				_, err := service.CreateLogs(c.newAdminContext(9*time.Second), &weirv1.CreateLogsRequest{Names: []string{name}})
				if err == nil {
					_, err = service.DeleteLog(c.newAdminContext(callTimeout), &weirv1.DeleteLogRequest{Name: name})
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
