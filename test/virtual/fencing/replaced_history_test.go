package fencing

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func (f fixture) requireRetention(expected time.Duration) {
	f.t.Helper()
	response, err := f.Admin().ListLogs(f.newContext(callTimeout), &weirv1.ListLogsRequest{Prefix: testLog})
	require.NoError(f.t, err)
	require.EqualValues(f.t, expected.Milliseconds(), response.Logs[0].Settings.RetentionMs)
}

func TestRevocationOfTheReplacedCatalogStays(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{IsSecure: true}, func(t *testing.T, f fixture) {
		request := &weirv1.CreateTokenRequest{Name: "former", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}}}
		token, err := f.Admin().CreateToken(f.newContext(callTimeout), request)
		require.NoError(t, err)
		f.isolateAndRecover(f.Nodes[0], catalogLog)
		_, err = f.Nodes[1].Admin.RevokeToken(f.newContext(time.Minute), &weirv1.RevokeTokenRequest{Name: "former"})
		require.NoError(t, err)
		f.Nodes[1].LosePower()
		f.Nodes[2].LosePower()
		f.Network.Heal()
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		time.Sleep(healTime)
		for _, node := range f.Nodes {
			service := weirv1.NewLogServiceClient(node.Connect(virtual.OperatorHost))
			ctx := virtual.WithToken(f.newContext(callTimeout), token.Secret)
			_, err := service.Read(ctx, &weirv1.ReadRequest{Log: testLog})
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
		}
	})
}

func TestRaisedRetentionOfTheReplacedCatalogStays(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		time.Sleep(130 * time.Second) // The first record's idempotency key expires.
		f.setRetention(f.Nodes[0], 30*time.Second)
		f.isolateAndRecover(f.Nodes[0], catalogLog)
		f.setRetention(f.Nodes[1], time.Hour)
		f.appendWithoutKey("a")
		time.Sleep(time.Minute)
		f.healPartition()
		values, err := f.readValues(f.Nodes[1], testLog)
		require.NoError(t, err)
		require.Contains(t, values, "a")
		f.requireRetention(time.Hour)
	})
}

func TestNodeThatMissedACatalogRecoveryDoesNotRaiseRetention(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.setRetention(f.Nodes[0], 2*time.Hour)
		f.createLog(f.Nodes[0], "orders", 3)
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		f.waitForReplicas(f.Nodes[0], f.Nodes[0])
		f.setRetention(f.Nodes[0], time.Hour)
		f.healPartition()
		f.requireRetention(time.Hour)
	})
}

// refuseCallsTo ends all partitions, except that the other nodes cannot call the gRPC port of survivor.
func (f fixture) refuseCallsTo(survivor *virtual.Node) {
	for _, other := range f.ListOthers(survivor) {
		f.Network.ResetConnections(other.Name, survivor.Name)
		f.Network.SetLink(other.Name, survivor.Name, network.Conditions{RefusedPort: strconv.Itoa(config.DefaultBasePort)})
		f.Network.SetLink(survivor.Name, other.Name, network.Conditions{})
	}
	time.Sleep(2 * healTime)
}

func TestRevokedTokenIsRefusedBeforeItsCarryOver(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{IsSecure: true}, func(t *testing.T, f fixture) {
		former, survivor := f.Nodes[0], f.Nodes[2]
		request := &weirv1.CreateTokenRequest{Name: "leaked", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_READ}}}
		token, err := former.Admin.CreateToken(t.Context(), request)
		require.NoError(t, err)
		f.isolateAndRecover(survivor, catalogLog)
		_, err = former.Admin.RevokeToken(f.newContext(time.Minute), &weirv1.RevokeTokenRequest{Name: "leaked"})
		require.NoError(t, err)
		f.refuseCallsTo(survivor)
		_, err = former.Logs.Read(virtual.WithToken(f.newContext(callTimeout), token.Secret), &weirv1.ReadRequest{Log: testLog})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
	})
}

func TestLeaderDoesNotTrimBeforeARaisedRetentionIsCarriedOver(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		former, survivor := f.Nodes[0], f.Nodes[2]
		f.setRetention(former, time.Minute)
		f.isolateAndRecover(survivor, catalogLog)
		f.setRetention(former, time.Hour)
		time.Sleep(5 * time.Minute) // The record and its idempotency key pass the former retention.
		f.refuseCallsTo(survivor)
		request := &weirv1.TransferLeaderRequest{Log: testLog, ToNode: survivor.Name}
		_, err := survivor.Admin.TransferLeader(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		f.healPartition()
		f.requireRetention(time.Hour)
		f.requireValues(testLog, "shared")
	})
}

func TestNodeWithAPendingCarryOverRestartsItsReplicas(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		former, survivor := f.Nodes[0], f.Nodes[2]
		f.setRetention(former, time.Minute)
		f.isolateAndRecover(survivor, catalogLog)
		f.setRetention(former, time.Hour)
		f.refuseCallsTo(survivor)
		for _, node := range f.ListOthers(survivor) {
			node.Stop()
			node.Start()
			time.Sleep(2 * healTime)
		}
		f.appendValues(survivor, testLog, "restarted")
		f.healPartition()
		f.requireRetention(time.Hour)
	})
}
