package virtual

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// framedPrefix begins each framed message.
var framedPrefix = []byte{0, 0, 0, 0xf7, 1}

// observedSocket counts a client's framed messages. With hidesOffers, it acts as an HTTP/2 proxy.
type observedSocket struct {
	net.Conn
	framedCount *atomic.Int64
	hidesOffers bool
}

func (s observedSocket) Write(data []byte) (int, error) {
	s.framedCount.Add(int64(bytes.Count(data, framedPrefix)))
	return s.Conn.Write(data)
}

func (s observedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if index := bytes.Index(buffer[:count], framedPrefix); index >= 0 && s.hidesOffers {
		buffer[index+3]++ // gRPC ignores a frame of this type.
	}
	return count, err
}

func TestClientFramesItsAppendsOnlyAfterAnOffer(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, "payments")
		process := c.Network.StartProcess("publisher")
		for _, hidesOffers := range []bool{false, true} {
			var framedCount atomic.Int64
			dial := func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := process.Dial(ctx, address)
				return observedSocket{Conn: connection, framedCount: &framedCount, hidesOffers: hidesOffers}, err
			}
			publisher := c.NewClient("publisher", client.WithDialer(dial))
			for _, sizeBytes := range []int{1, 20 << 10, 900 << 10} {
				value := bytes.Repeat([]byte("v"), sizeBytes)
				result, err := publisher.Append(t.Context(), "payments", client.Record{Value: value})
				require.NoError(t, err)
				page, err := publisher.Read(t.Context(), "payments", client.AtOffset(result.Offset), 1)
				require.NoError(t, err)
				require.Equal(t, value, page.Records[0].Value)
			}
			require.Equal(t, hidesOffers, framedCount.Load() == 0)
		}
	})
}

func TestRevocationEndsAFramedStream(t *testing.T) {
	Run(t, Options{IsSecure: true}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, "payments")
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "publisher", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_APPEND}},
		})
		require.NoError(t, err)
		publisher := c.NewClient("publisher", client.WithToken(token.Secret))
		_, err = publisher.Append(t.Context(), "payments", client.Record{})
		require.NoError(t, err)
		_, err = c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "publisher"})
		require.NoError(t, err)
		_, err = publisher.Append(t.Context(), "payments", client.Record{})
		require.Error(t, err)
		time.Sleep(time.Second)
		_, err = publisher.Append(t.Context(), "payments", client.Record{})
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		page, err := c.Client.Read(t.Context(), "payments", client.Position{}, 0)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
	})
}
