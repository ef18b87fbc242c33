package fencing

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/test/virtual"
)

// A log of one replica has no source for a repair.
func TestStatusReportsDamageAfterAFailedRepair(t *testing.T) {
	t.Parallel()
	const value = "damaged on the sole replica"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.appendValues(holder, unreplicatedLog, value)
		time.Sleep(checkpointTime)
		holder.Stop()
		holder.Start()
		time.Sleep(healTime)
		f.WaitUntilHealthy()

		require.NoError(t, holder.Disk.FlipBit(f.findSegmentValue(holder, value)))
		require.ErrorContains(t, f.CompareReplicas(f.newContext(time.Minute)), "corrupt")
		_, err := holder.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: unreplicatedLog, From: new(uint64(1))})
		require.ErrorContains(t, err, "repaired")
		time.Sleep(healTime)
		status := f.fetchStatus()
		require.Equal(t, "degraded", status.Health, "problems=%v", status.Problems)
		require.Equal(t, map[string][]string{holder.Name: {unreplicatedLog}}, f.listDamagedLogsByNode())
		require.EqualValues(t, 1, status.DegradedLogCount)
		require.Len(t, status.Logs, 1)
		require.Equal(t, "degraded", status.Logs[0].Health)
		description, err := f.Admin().DescribeLog(f.newContext(callTimeout), &weirv1.DescribeLogRequest{Name: unreplicatedLog})
		require.NoError(t, err)
		require.Contains(t, description.Problem, "the replica on "+holder.Name+" has damaged records")

		f.appendRepeatedly(unreplicatedLog, 3*keptValueCount, smallValueBytes)
		require.NotEmpty(t, f.listDamagedLogsByNode())
		f.lowerSizeLimit(unreplicatedLog)
		time.Sleep(replica.DefaultKeyWindow + checkpointTime)
		require.Empty(t, f.fetchStatus().Problems, "the damaged record has expired")
	})
}

func (f fixture) listDamagedLogsByNode() map[string][]string {
	logsByNode := map[string][]string{}
	for _, problem := range f.fetchStatus().Problems {
		if problem.Cause == "damaged-records" {
			logsByNode[problem.Node] = problem.Logs
		}
	}
	return logsByNode
}

// fetchMetricSample returns the exposition line of the metric called name, which has no labels.
func (f fixture) fetchMetricSample(node *virtual.Node, name string) string {
	request, err := http.NewRequestWithContext(f.newContext(callTimeout), http.MethodGet, "http://"+node.Settings.HTTPAddress+"/metrics", nil)
	require.NoError(f.t, err)
	request.Close = true
	response, err := f.NewHTTPClient(virtual.OperatorHost).Do(request)
	require.NoError(f.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, errors.Join(err, response.Body.Close()))
	sample := regexp.MustCompile("(?m)^" + name + " .*$").Find(body)
	require.NotEmpty(f.t, sample, "node=%s has no metric %s", node.Name, name)
	return string(sample)
}

// The node with the only intact copy is down when the damage is found. No read follows its return.
func TestFailedRepairIsRetriedWhenAnIntactReplicaReturns(t *testing.T) {
	t.Parallel()
	values := []string{"first damaged value", "second damaged value"}
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		for _, value := range values {
			f.appendWithoutKey(value)
			f.appendRepeatedly(testLog, 10, smallValueBytes)
		}
		time.Sleep(checkpointTime)
		intact := f.Nodes[2]
		intact.Stop()
		time.Sleep(healTime)
		expected := map[string][]string{}
		for _, node := range f.ListOthers(intact) {
			expected[node.Name] = []string{testLog}
			for _, value := range values {
				require.NoError(t, node.Disk.FlipBit(f.findSegmentValue(node, value)))
			}
		}
		_, err := f.FindLeader(testLog).Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: testLog, From: new(uint64(1))})
		require.Error(t, err)
		time.Sleep(healTime)
		failureSample := f.fetchMetricSample(f.Nodes[0], "weir_store_scrub_failures_total")
		time.Sleep(time.Minute)
		require.Equal(t, expected, f.listDamagedLogsByNode())
		require.Equal(t, failureSample, f.fetchMetricSample(f.Nodes[0], "weir_store_scrub_failures_total"),
			"a failed retry must not start a scrub on either node")

		intact.Start()
		time.Sleep(2 * healTime)
		require.Empty(t, f.fetchStatus().Problems)
		f.VerifyReplicas()
	})
}
