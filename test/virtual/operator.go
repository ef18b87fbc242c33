package virtual

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Admin returns the administration API of the first running node.
func (c *Cluster) Admin() weirv1.AdminServiceClient {
	index := slices.IndexFunc(c.Nodes, (*Node).IsRunning)
	require.NotEqual(c.t, -1, index, "no node is running")
	return c.Nodes[index].Admin
}

// CreateLogs creates the logs that do not exist.
func (c *Cluster) CreateLogs(replicaCount int, names ...string) {
	c.t.Helper()
	request := &weirv1.CreateLogsRequest{Names: names, ReplicaCount: uint32(replicaCount), IfAbsent: true}
	c.WaitUntil("the logs are created", func(ctx context.Context) error {
		_, err := c.Admin().CreateLogs(ctx, request)
		return err
	})
}

// FindReplicas waits until log has a leader, and returns the nodes of its replicas with the leader first.
func (c *Cluster) FindReplicas(log string) (nodes []*Node) {
	c.t.Helper()
	c.WaitUntil("log "+log+" has a leader", func(ctx context.Context) error {
		description, err := c.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
		if err != nil {
			return err
		}
		if description.Leader == "" {
			return errors.New(description.Problem)
		}
		nodes = c.ListReplicas(description)
		return nil
	})
	return nodes
}

// ListReplicas returns the nodes that description names, with the leader first if there is one.
func (c *Cluster) ListReplicas(description *weirv1.DescribeLogResponse) (nodes []*Node) {
	names := []string{description.Leader}
	for _, replica := range description.Replicas {
		names = append(names, replica.Node)
	}
	for _, name := range names {
		if node := c.FindNode(name); node != nil && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// FindLeader waits until log has a leader.
func (c *Cluster) FindLeader(log string) *Node {
	c.t.Helper()
	return c.FindReplicas(log)[0]
}

// WaitUntilHealthy waits until the status of the cluster is healthy.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitUntil("the cluster is healthy", func(ctx context.Context) error {
		status, err := c.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err == nil && status.Health != "healthy" {
			return fmt.Errorf("health=%s problems=%v", status.Health, status.Problems)
		}
		return err
	})
}

// VerifyReplicas fails the test unless "weir verify" would pass.
func (c *Cluster) VerifyReplicas() {
	c.t.Helper()
	require.NoError(c.t, c.CompareReplicas(c.t.Context()))
}

// CompareReplicas returns an error unless "weir verify" would pass.
func (c *Cluster) CompareReplicas(ctx context.Context) error {
	response, err := c.Admin().Verify(ctx, &weirv1.VerifyRequest{})
	if len(response.GetFailures()) > 0 {
		return fmt.Errorf("the replicas differ: %v", response.Failures)
	}
	return err
}
