package fencing

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/test/virtual"
)

var stride = flag.Int("stride", 11, "lose power before one write in this many; 1 runs all cases")

const (
	testLog     = "payments"
	catalogLog  = "_catalog"
	callTimeout = 8 * time.Second
	// healTime is the time after the end of a partition by which the replaced side must have stopped.
	healTime = 10 * time.Second
	// checkpointTime is the time within which an idle replica makes its stored records durable.
	checkpointTime = 15 * time.Second
)

func enableLoans(settings *config.Node) { settings.LendAfter = controller.DefaultLendAfter }

type fixture struct {
	*virtual.Cluster
	t *testing.T
}

// runFixture calls test with a cluster whose testLog has the record "shared" on each of three replicas.
// An absent node stays a voter, as it does where no other node has room, unless options.Configure calls enableLoans.
func runFixture(t *testing.T, options virtual.Options, test func(*testing.T, fixture)) {
	configure := options.Configure
	options.Configure = func(settings *config.Node) {
		settings.LendAfter = settings.RepairAfter
		if configure != nil {
			configure(settings)
		}
	}
	runFixtureWithSettings(t, options, nil, test)
}

func runFixtureWithSettings(t *testing.T, options virtual.Options, settings *weirv1.LogSettings, test func(*testing.T, fixture)) {
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		c.WaitUntil("the log is created", func(ctx context.Context) error {
			request := &weirv1.CreateLogsRequest{Names: []string{testLog}, ReplicaCount: 3, Settings: settings, IfAbsent: true}
			_, err := c.Admin().CreateLogs(ctx, request)
			return err
		})
		f.appendValues(c.Nodes[0], testLog, "shared")
		c.VerifyReplicas()
		test(t, f)
	})
}

// sweepPowerLosses calls test with every stride-th write number from 1, until it reports that no power loss occurred.
func sweepPowerLosses(t *testing.T, nodeCount int, test func(t *testing.T, f fixture, writeNumber int) bool) {
	sweepPowerLossesWith(t, func(seed uint64) virtual.Options { return virtual.Options{NodeCount: nodeCount, Seed: seed} }, test)
}

func sweepPowerLossesWith(t *testing.T, newOptions func(seed uint64) virtual.Options, test func(t *testing.T, f fixture, writeNumber int) bool) {
	hasLostPower := true
	for number := 1; hasLostPower; number += *stride {
		hasLostPower = false
		t.Run(fmt.Sprint("write ", number), func(t *testing.T) {
			runFixture(t, newOptions(uint64(number)), func(t *testing.T, f fixture) {
				hasLostPower = test(t, f, number)
				require.True(t, hasLostPower || number > 1)
			})
		})
	}
}

// restartAfterPowerLoss cancels a scheduled power loss of node, and reports whether it has occurred.
func restartAfterPowerLoss(node *virtual.Node) bool {
	node.LosePowerBeforeWrite(0)
	hasLostPower := !node.IsRunning()
	node.Start()
	return hasLostPower
}

func (f fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f fixture) tryAppend(node *virtual.Node, log, value string) error {
	request := &weirv1.AppendRequest{Log: log, IdempotencyKey: value, Records: []*weirv1.Record{{Value: []byte(value)}}}
	_, err := node.Logs.Append(f.newContext(callTimeout), request)
	return err
}

func (f fixture) appendValues(node *virtual.Node, log string, values ...string) {
	for _, value := range values {
		f.WaitUntil("the append of "+value, func(context.Context) error { return f.tryAppend(node, log, value) })
	}
}

func listValues(records []*weirv1.StoredRecord) (values []string) {
	for _, record := range records {
		values = append(values, string(record.Value))
	}
	return values
}

func (f fixture) readValues(node *virtual.Node, log string) ([]string, error) {
	// A power loss may have left the node's usual connection broken.
	service := weirv1.NewLogServiceClient(node.Connect(virtual.OperatorHost))
	response, err := service.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: log})
	return listValues(response.GetRecords()), err
}

// requireValues reads log through every node.
func (f fixture) requireValues(log string, expected ...string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		values, err := f.readValues(node, log)
		require.NoError(f.t, err, "node=%s", node.Name)
		require.Equal(f.t, expected, values, "node=%s", node.Name)
	}
}

func (f fixture) createLog(node *virtual.Node, log string, replicaCount uint32) {
	f.WaitUntil("the creation of "+log, func(context.Context) error {
		request := &weirv1.CreateLogsRequest{Names: []string{log}, ReplicaCount: replicaCount, IfAbsent: true}
		_, err := node.Admin.CreateLogs(f.newContext(time.Minute), request)
		return err
	})
}

func (f fixture) tryRecovery(node *virtual.Node, log string) error {
	_, err := node.Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
	return err
}

// isolateAndRecover cuts survivor off from the other nodes, and recovers logs on it.
func (f fixture) isolateAndRecover(survivor *virtual.Node, logs ...string) {
	f.Isolate(survivor)
	time.Sleep(5 * time.Second)
	for _, log := range logs {
		require.NoError(f.t, f.tryRecovery(survivor, log))
	}
}

func (f fixture) healPartition() {
	f.Network.Heal()
	time.Sleep(healTime)
}

func (f fixture) fetchStatus() *weirv1.GetStatusResponse {
	status, err := f.Admin().GetStatus(f.newContext(callTimeout), &weirv1.GetStatusRequest{})
	require.NoError(f.t, err)
	return status
}

func (f fixture) listArchives() (archives []*weirv1.Archive) {
	for _, node := range f.fetchStatus().Nodes {
		archives = append(archives, node.Archives...)
	}
	return archives
}

// exportArchives returns the values in each archive of log.
func (f fixture) exportArchives(log string) [][]string { return f.readArchives(log, false) }

func (f fixture) readArchives(log string, includesUnverified bool) (exports [][]string) {
	for _, archive := range f.listArchives() {
		if archive.Log != log {
			continue
		}
		var values []string
		for request := (&weirv1.ReadArchiveRequest{
			Node: archive.Node, Id: archive.Id, IncludeUnverified: includesUnverified,
		}); request.From < archive.NextOffset; {
			response, err := f.Admin().ReadArchive(f.newContext(callTimeout), request)
			require.NoError(f.t, err)
			require.NotEmpty(f.t, response.Records)
			values = append(values, listValues(response.Records)...)
			request.From = response.Records[len(response.Records)-1].Offset + 1
		}
		exports = append(exports, values)
	}
	return exports
}

// deleteArchives requires that the status reports the archives, and that the cluster is healthy without them.
func (f fixture) deleteArchives() {
	f.t.Helper()
	require.True(f.t, slices.ContainsFunc(f.fetchStatus().Problems, func(problem *weirv1.Problem) bool {
		return problem.Cause == "archived-records"
	}))
	for _, archive := range f.listArchives() {
		request := &weirv1.DeleteArchiveRequest{Node: archive.Node, Id: archive.Id}
		_, err := f.Admin().DeleteArchive(f.newContext(callTimeout), request)
		require.NoError(f.t, err)
	}
	f.WaitUntilHealthy()
	f.VerifyReplicas()
}

// waitForReplicas waits until node sees the replicas of testLog on exactly the nodes of expected.
func (f fixture) waitForReplicas(node *virtual.Node, expected ...*virtual.Node) {
	f.WaitUntil("the end of the move", func(ctx context.Context) error {
		description, err := node.Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: testLog})
		if err != nil {
			return err
		}
		if !slices.Equal(f.ListOthers(f.ListReplicas(description)...), f.ListOthers(expected...)) {
			return errors.New(description.String())
		}
		return nil
	})
}

func requireErrorCode(t *testing.T, expected weirv1.ErrorCode, err error) {
	t.Helper()
	require.Equal(t, expected, weirv1.ExtractError(err).GetCode(), "err=%v", err)
}
