package sweep

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

var stride = flag.Int("stride", 211, "run one case in this many; 1 runs all")

const (
	testLog = "payments"
	// checkpointDelay outlasts the time after which the applied records are durable in the store.
	checkpointDelay = 12 * time.Second
	// recoveryTimeout is how long a log with an intact majority may be unavailable.
	recoveryTimeout = 30 * time.Second
)

// scenario is a cluster with testLog, and the appends that the log has acknowledged.
type scenario struct {
	*virtual.Cluster
	t *testing.T
	// leader, target and third host the replicas at the start. A fault is injected on target.
	leader, target, third *virtual.Node
	attemptCount          int
	// acknowledged maps an offset to its record's value, which is also its key and its idempotency key.
	acknowledged map[uint64]string
}

func runScenario(t *testing.T, options virtual.Options, test func(*scenario)) {
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		replicas := c.FindReplicas(testLog)
		test(newScenario(t, c, replicas[0], replicas[1], replicas[2]))
	})
}

// newScenario appends the first records.
func newScenario(t *testing.T, c *virtual.Cluster, leader, target, third *virtual.Node) *scenario {
	s := &scenario{Cluster: c, t: t, leader: leader, target: target, third: third, acknowledged: map[uint64]string{}}
	s.appendRecords(leader, 3)
	return s
}

func newAppendRequest(value string) *weirv1.AppendRequest {
	record := &weirv1.Record{Key: []byte(value), Value: []byte(value)}
	return &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{record}, IdempotencyKey: value}
}

// tryAppend repeats one append through node until it is acknowledged or timeout has passed.
func (s *scenario) tryAppend(node *virtual.Node, timeout time.Duration) error {
	s.attemptCount++
	value := fmt.Sprint("payment-", s.attemptCount)
	return virtual.Retry(s.t.Context(), timeout, func(ctx context.Context) error {
		response, err := node.Logs.Append(ctx, newAppendRequest(value))
		if err == nil {
			require.NotContains(s.t, s.acknowledged, response.Offset, "an acknowledged offset was assigned again")
			s.acknowledged[response.Offset] = value
		}
		return err
	})
}

func (s *scenario) appendRecords(node *virtual.Node, count int) {
	s.t.Helper()
	for range count {
		require.NoError(s.t, s.tryAppend(node, recoveryTimeout))
	}
}

// requireComplete reads the log through node.
func (s *scenario) requireComplete(node *virtual.Node) {
	s.t.Helper()
	actual := map[uint64]string{}
	s.WaitUntil("the log is readable", func(ctx context.Context) error {
		response, err := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: testLog, Limit: 1000})
		for _, record := range response.GetRecords() {
			actual[record.Offset] = string(record.Value)
		}
		return err
	})
	require.Subset(s.t, actual, s.acknowledged)
}

// requireRecovery checks that the cluster repairs itself, and that target then counts towards a majority.
func (s *scenario) requireRecovery() {
	s.t.Helper()
	s.appendRecords(s.target, 1)
	s.requireComplete(s.target)
	// A verification reads every record, and so starts the repair of damage that nothing has read yet.
	s.WaitUntil("the replicas are equal", func(ctx context.Context) error {
		response, err := s.Admin().Verify(ctx, &weirv1.VerifyRequest{})
		if err == nil && len(response.Failures) > 0 {
			return fmt.Errorf("failures=%v", response.Failures)
		}
		return err
	})
	s.WaitUntilHealthy()
	for _, node := range s.Nodes {
		require.True(s.t, node.IsRunning(), "%s has exited: %v", node.Name, node.ExitError())
	}
	s.leader.Kill()
	s.appendRecords(s.target, 1)
	s.requireComplete(s.target)
}
