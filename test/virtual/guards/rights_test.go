package guards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The client frames its appends. It reaches the logs' only node through a tunnel, because its own link is down.
func TestRightsAndRevocationApplyInsideATunnel(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, logName)
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "publisher", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_APPEND, LogPrefix: logName}},
		})
		require.NoError(t, err)
		reader := c.NewClient("remote", client.WithToken(createToken(t, c, "reader", weirv1.Right_RIGHT_READ)))
		publisher := c.NewClient("remote", client.WithToken(token.Secret))
		c.Network.SetLinks([]string{"remote"}, virtual.ListNames(c.FindLeader(logName)), network.Conditions{IsRefusing: true})
		c.Network.ResetConnections("remote", c.FindLeader(logName).Name)

		_, err = publisher.Append(t.Context(), logName, client.Record{})
		require.NoError(t, err)
		_, err = publisher.Read(t.Context(), logName, client.Position{}, 0)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		_, err = reader.Append(t.Context(), logName, client.Record{})
		require.ErrorIs(t, err, client.ErrPermissionDenied)

		_, err = c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "publisher"})
		require.NoError(t, err)
		_, err = publisher.Append(t.Context(), logName, client.Record{})
		require.Error(t, err)
		page, err := reader.Read(t.Context(), logName, client.Position{}, 0)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
	})
}

func TestCutOffNodeRefusesARevokedToken(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, logName)
		ctx := virtual.WithToken(t.Context(), createToken(t, c, "leaked", weirv1.Right_RIGHT_READ))
		holder := c.FindLeader(logName)
		request := &weirv1.ReadRequest{Log: logName}
		_, err := holder.Logs.Read(ctx, request)
		require.NoError(t, err)
		others := c.ListOthers(holder)
		c.Network.SetLinks(virtual.ListNames(holder), virtual.ListNames(others...), network.Conditions{IsDropping: true})
		time.Sleep(10 * time.Second)
		revocation, err := others[0].Admin.RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "leaked"})
		require.NoError(t, err)
		require.Equal(t, []string{holder.Name}, revocation.UnconfirmedNodes)
		time.Sleep(time.Minute)
		_, err = holder.Logs.Read(ctx, request)
		knownbug.ExpectFailure(t, "journal-25", func(t require.TestingT) { require.Error(t, err) })
	})
}
