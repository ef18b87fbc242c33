package guards

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestStuckReadersGiveTheirShareBack(t *testing.T) {
	for name, startRead := range map[string]func(*rawClient){
		"Read": func(r *rawClient) {
			r.sendCall(weirv1.LogService_Read_FullMethodName, &weirv1.ReadRequest{Log: logName})
		},
		"Tail": func(r *rawClient) {
			r.sendCall(weirv1.LogService_Tail_FullMethodName, &weirv1.TailRequest{Log: logName})
		},
		"HTTP": func(r *rawClient) { r.openStream("GET", "/v1/logs/"+logName+"/records") },
	} {
		t.Run(name, func(t *testing.T) {
			runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
				_, err := n.Logs.Append(t.Context(), newAppend(400_000))
				require.NoError(t, err)
				address := n.Settings.Address
				if name == "HTTP" {
					address = n.Settings.HTTPAddress
				}
				secret := createToken(t, c, "reader", weirv1.Right_RIGHT_READ)
				slow := connectRaw(c, address, secret, 0)
				startRead(slow)
				time.Sleep(15 * time.Second)
				require.False(t, slow.isClosed.Load(), "a stuck reader stays while no other is refused")

				stuck := connectRaw(c, address, secret, 0)
				for range 40 {
					startRead(stuck)
					time.Sleep(10 * time.Millisecond)
				}
				_, err = n.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: logName})
				require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode())
				time.Sleep(7 * time.Second)
				_, err = n.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: logName})
				require.NoError(t, err)
			})
		})
	}
}

// The budget of received requests is 8 MiB, and two connections have no exemption for one large message.
func TestFinishedCallsDoNotReleaseTheBytesOfOthers(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "publisher", weirv1.Right_RIGHT_APPEND)
		holder := connectRaw(c, n.Settings.Address, secret, largeWindow)
		holder.beginMessage(weirv1.LogService_Append_FullMethodName, 4<<20)
		time.Sleep(time.Second)
		for index := range 2500 {
			holder.sendCall(weirv1.LogService_GetRoutes_FullMethodName, &weirv1.GetRoutesRequest{})
			if index%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		other := connectRaw(c, n.Settings.Address, secret, largeWindow)
		go other.beginMessage(weirv1.LogService_Append_FullMethodName, 4<<20+256<<10)
		time.Sleep(3 * time.Second)
		require.NotEqual(t, holder.isClosed.Load(), other.isClosed.Load())
	})
}

func TestCanceledCallsReleaseTheirBytes(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "publisher", weirv1.Right_RIGHT_APPEND)
		clients := []*rawClient{
			connectRaw(c, n.Settings.Address, secret, largeWindow), connectRaw(c, n.Settings.Address, secret, largeWindow),
		}
		for range 8 {
			for _, client := range clients {
				_ = client.framer.WriteRSTStream(client.beginMessage(weirv1.LogService_Append_FullMethodName, 1<<20), 0)
				time.Sleep(100 * time.Millisecond)
			}
		}
		time.Sleep(3 * time.Second)
		require.False(t, clients[0].isClosed.Load() || clients[1].isClosed.Load())
	})
}

func TestErrorsDoNotQuoteALongName(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		name := strings.Repeat("\x01", 1<<20)
		monitor := virtual.WithToken(t.Context(), createToken(t, c, "monitor", weirv1.Right_RIGHT_MONITOR))
		requireRefusal := func(_ any, err error) {
			t.Helper()
			require.Error(t, err)
			require.Less(t, len(err.Error()), 512)
			require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ExtractError(err).GetCode())
		}
		requireRefusal(n.Logs.Read(monitor, &weirv1.ReadRequest{Log: name}))
		requireRefusal(n.Logs.Append(monitor, &weirv1.AppendRequest{Log: name}))
		requireRefusal(n.Admin.Verify(monitor, &weirv1.VerifyRequest{Logs: []string{name}}))
		requireRefusal(n.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: logName, Name: name}))
		requireRefusal(n.Admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: name}))
		requireRefusal(n.Admin.DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: name}))
		routes, err := n.Logs.GetRoutes(monitor, &weirv1.GetRoutesRequest{Logs: []string{name}})
		require.NoError(t, err)
		requireRefusal(nil, routes.Routes[0].Error)
	})
}
