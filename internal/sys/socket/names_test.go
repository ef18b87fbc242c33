package socket

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type nameAnswer struct {
	hosts []string
	err   error
	delay time.Duration
}

// recordingNetwork refuses every connection but one to acceptingAddress, and never answers one to silentAddress.
type recordingNetwork struct {
	Network
	acceptingAddress, silentAddress string
}

func (n recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	switch address {
	case n.acceptingAddress:
		return nil, nil
	case n.silentAddress:
		<-ctx.Done()
	}
	return nil, errors.New("no connection to " + address)
}

func TestNamesSurviveSlowAndFailedLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Pointer[nameAnswer]
		network := NewResolvingNetwork(nil, func(context.Context, string) ([]string, error) {
			current := answer.Load()
			time.Sleep(current.delay)
			return current.hosts, current.err
		})
		lookUp := func(next nameAnswer) ([]string, error) {
			answer.Store(&next)
			defer time.Sleep(next.delay)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return network.LookupHost(ctx, "n1.test")
		}
		requireHost := func(expected string, next nameAnswer) {
			t.Helper()
			hosts, err := lookUp(next)
			require.NoError(t, err)
			require.Equal(t, []string{expected}, hosts)
		}
		slow := nameAnswer{hosts: []string{"192.0.2.1"}, delay: 5 * time.Second}
		_, err := lookUp(slow)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireHost("192.0.2.1", slow)
		requireHost("192.0.2.1", nameAnswer{err: &net.DNSError{IsTimeout: true}, delay: 10 * time.Second})
		requireHost("192.0.2.1", nameAnswer{err: &net.DNSError{IsTemporary: true}})
		requireHost("192.0.2.2", nameAnswer{hosts: []string{"192.0.2.2"}, delay: time.Millisecond})

		notFound := &net.DNSError{IsNotFound: true}
		_, err = lookUp(nameAnswer{err: notFound})
		require.ErrorIs(t, err, notFound)
	})
}

func TestDialPassesASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewResolvingNetwork(recordingNetwork{silentAddress: "192.0.2.1:1", acceptingAddress: "192.0.2.3:1"},
			func(context.Context, string) ([]string, error) {
				return []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}, nil
			})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := network.Dial(ctx, "n1.test:1")
		require.NoError(t, err)
		require.NoError(t, ctx.Err())
		_, err = network.Dial(ctx, "n1.test:2")
		require.ErrorContains(t, err, "192.0.2.3:2")
	})
}
