package guards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestReaderOnASlowLinkIsClosedOnlyIfItReceivesNothing(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		_, err := n.Logs.Append(t.Context(), newAppend(400_000))
		require.NoError(t, err)
		secret := createToken(t, c, "reader", weirv1.Right_RIGHT_READ)
		slow := connectRawFrom(c, "consumer", n.Settings.Address, secret, largeWindow)
		c.Network.SetLink(n.Name, "consumer", network.Conditions{BytesPerSecond: 20_000})
		for range 80 {
			slow.sendCall(weirv1.LogService_Read_FullMethodName, &weirv1.ReadRequest{Log: logName})
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		_, err = n.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: logName})
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode(),
			"the responses of the slow reader are kept")

		c.Network.SetLink(n.Name, "consumer", network.Conditions{IsDropping: true})
		time.Sleep(7 * time.Second)
		_, err = n.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: logName})
		require.NoError(t, err)
	})
}

func TestSmallResponsesDoNotHideStuckOnes(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		_, err := n.Logs.Append(t.Context(), newAppend(400_000))
		require.NoError(t, err)
		stuck := connectRaw(c, n.Settings.Address, createToken(t, c, "reader", weirv1.Right_RIGHT_READ), 1000)
		for range 40 {
			stuck.sendCall(weirv1.LogService_Read_FullMethodName, &weirv1.ReadRequest{Log: logName})
			time.Sleep(10 * time.Millisecond)
		}
		for range 70 {
			stuck.sendCall(weirv1.LogService_GetRoutes_FullMethodName, &weirv1.GetRoutesRequest{})
			time.Sleep(100 * time.Millisecond)
		}
		require.True(t, stuck.isClosed.Load())
	})
}
