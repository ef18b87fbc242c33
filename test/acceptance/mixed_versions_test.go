//go:build acceptance

package acceptance

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/process"
)

// mixedCluster has three nodes and one log. The first nodes run a released version.
type mixedCluster struct {
	*devcluster.Cluster
	t          *testing.T
	client     *client.Client
	verify     func()
	nextOffset uint64
}

func startMixedCluster(t *testing.T, releasedBinary string, releasedCount int) *mixedCluster {
	cluster, environment := startClusterOf(t, devcluster.Options{Binary: releasedBinary, NodeCount: 3, Secure: true})
	runner := newRepositoryRunner(t, ".", environment...)
	runner.requireSuccess(releasedBinary, "log", "create", "payments")
	publisher, err := client.New(cluster.Addresses(), cluster.ClientOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = publisher.Close() })
	c := &mixedCluster{Cluster: cluster, t: t, client: publisher}
	// The last node is upgraded. One of v0.3.0 fails a verification during its backoff toward a node that has just returned.
	c.verify = func() { runner.requireSuccess(process.BinaryPath, "verify", "--servers", cluster.Addresses()[2]) }
	for _, node := range cluster.Nodes[releasedCount:] {
		node.Stop()
		node.Command[0] = process.BinaryPath
		c.startNodes(node)
	}
	c.appendRecord()
	return c
}

func (c *mixedCluster) startNodes(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(c.t, node.Start())
	}
}

// appendRecord requires the next offset, which shows that no acknowledged append is lost or stored twice.
func (c *mixedCluster) appendRecord() {
	c.t.Helper()
	value := fmt.Sprint("payment-", c.nextOffset)
	batch := client.Batch{IdempotencyKey: value, Records: []client.Record{{Value: []byte(value)}}}
	var result client.AppendResult
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		var err error
		result, err = c.client.AppendBatch(c.t.Context(), "payments", batch)
		assert.NoError(collector, err)
	}, 30*time.Second, 10*time.Millisecond)
	require.Equal(c.t, c.nextOffset, result.Offset)
	c.nextOffset++
}

func (c *mixedCluster) requireAllRecords() {
	page, err := c.client.Read(c.t.Context(), "payments", client.Position{}, 0)
	require.NoError(c.t, err)
	require.Len(c.t, page.Records, int(c.nextOffset))
	for offset, record := range page.Records {
		require.Equal(c.t, fmt.Sprint("payment-", offset), string(record.Value))
	}
}

// connectAdmin returns a client whose only server is node.
func (c *mixedCluster) connectAdmin(node *devcluster.Node) weirv1.AdminServiceClient {
	operator, err := client.New([]string{node.Address}, c.ClientOptions()...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = operator.Close() })
	return operator.Admin()
}

func TestMixedVersionsSurviveTheCrashOfEachMajority(t *testing.T) {
	releasedBinary := buildCommit(t, formerCommit)
	for releasedCount := 1; releasedCount <= 2; releasedCount++ {
		c := startMixedCluster(t, releasedBinary, releasedCount)
		for index, lagging := range c.Nodes {
			holder := c.Nodes[(index+1)%3]
			late := c.Nodes[(index+2)%3]
			lagging.Kill()
			c.appendRecord()
			holder.Kill()
			late.Kill()
			c.startNodes(lagging, holder)
			c.appendRecord()
			c.startNodes(late)
			require.NoError(t, late.WaitUntilReady(t.Context()))
		}
		c.verify()
		c.requireAllRecords()
	}
}

func TestForcedDeletionThroughAReleasedNodeLeavesAnArchive(t *testing.T) {
	c := startMixedCluster(t, buildCommit(t, formerCommit), 1)
	released, upgraded := c.Nodes[0], c.Nodes[1]
	runner := newRepositoryRunner(t, ".", "WEIR_CA_CERT="+c.AuthorityPath, "WEIR_TOKEN_FILE="+c.TokenPath, "WEIR_TOKEN=")
	runThrough := func(node *devcluster.Node, arguments ...string) string {
		return runner.requireSuccess(node.Command[0], append(arguments, "--servers", node.Address)...)
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
	runThrough(upgraded, "log", "create", "refunds")
	_, err := c.client.AppendBatch(t.Context(), "refunds", client.Batch{Records: []client.Record{{Value: []byte("a")}}})
	require.NoError(t, err)
	c.verify()

	runThrough(released, "log", "delete", "payments", "--force", "--yes")
	// The archive of this later deletion shows that the released node has applied both, and reports its archives.
	runThrough(upgraded, "log", "delete", "refunds", "--force", "--yes")
	archives := runThrough(released, "archive", "list")
	require.Regexp(t, released.Name+" +refunds +forced-deletion", archives)
	require.Regexp(t, released.Name+" +payments +forced-deletion", archives)
}

func TestFlagsThatAReleasedNodeWouldIgnoreAreRefused(t *testing.T) {
	c := startMixedCluster(t, buildCommit(t, formerCommit), 1)
	for _, node := range c.Nodes[:2] {
		require.NoError(t, node.WaitUntilReady(t.Context()))
		for _, arguments := range []string{
			"log create refunds --protected", "log update payments --protected", "token create brief --grant read --expires-in 1h",
		} {
			command := exec.CommandContext(t.Context(), process.BinaryPath, strings.Fields(arguments)...)
			command.Args = append(command.Args, "--servers", node.Address, "--ca-cert", c.AuthorityPath, "--token-file", c.TokenPath)
			output, err := command.CombinedOutput()
			require.Error(t, err, "%s through %s: %s", arguments, node.Name, output)
			require.Contains(t, string(output), "cluster version")
		}
	}
}

func TestReleasedNodeRefusesAProtectionThatItCannotStore(t *testing.T) {
	c := startMixedCluster(t, buildCommit(t, formerCommit), 1)
	released, err := client.New(c.Addresses()[:1], c.ClientOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = released.Close() })
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := released.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments", ReplicaCount: new(uint32(3))})
		assert.NoError(collector, err)
	}, 30*time.Second, 100*time.Millisecond)

	_, err = released.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: "payments", Protected: new(true)})
	knownbug.ExpectFailure(t, "upgrade-fields", func(t require.TestingT) { require.Error(t, err) })
}
