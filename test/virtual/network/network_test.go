package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

const serverAddress = "b:1"

// fixture is a connection from host a to host b.
type fixture struct {
	*Network
	t                *testing.T
	client, server   *Process
	listener         net.Listener
	dialed, accepted net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Network: New(1), t: t}
		f.client = f.StartProcess("a")
		f.server = f.StartProcess("b")
		var err error
		f.listener, err = f.server.Listen(serverAddress)
		require.NoError(t, err)
		f.dialed, f.accepted = f.connect(f.client)
		test(t, f)
	})
}

func (f *fixture) connect(client *Process) (dialed, accepted net.Conn) {
	dialed, err := client.Dial(f.t.Context(), serverAddress)
	require.NoError(f.t, err)
	accepted, err = f.listener.Accept()
	require.NoError(f.t, err)
	return dialed, accepted
}

// measureTransfer returns how long sizeBytes take, and checks their contents.
func (f *fixture) measureTransfer(from, to net.Conn, sizeBytes int) time.Duration {
	startTime := time.Now()
	sent := make([]byte, sizeBytes)
	_, _ = rand.Read(sent)
	go func() {
		_, err := from.Write(sent)
		assert.NoError(f.t, err)
	}()
	received := make([]byte, sizeBytes)
	_, err := io.ReadFull(to, received)
	assert.NoError(f.t, err)
	assert.True(f.t, bytes.Equal(sent, received))
	return time.Since(startTime)
}

func (f *fixture) writeText(c net.Conn, text string) {
	_, err := io.WriteString(c, text)
	require.NoError(f.t, err)
}

// requireStream reads from c for at most timeout. A nil expectedErr stands for the end of the stream.
func (f *fixture) requireStream(c net.Conn, timeout time.Duration, expectedText string, expectedErr error) {
	f.t.Helper()
	require.NoError(f.t, c.SetReadDeadline(time.Now().Add(timeout)))
	data, err := io.ReadAll(c)
	require.ErrorIs(f.t, err, expectedErr)
	require.Equal(f.t, expectedText, string(data))
}

func TestDelaysAddUpInOneDirection(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.SetLink("a", "b", Conditions{Delay: time.Second})
		f.SetInterface("b", Conditions{}, Conditions{Delay: 2 * time.Second})
		require.Equal(t, f.BaseDelay+3*time.Second, f.measureTransfer(f.dialed, f.accepted, 100_000))
		require.Equal(t, f.BaseDelay, f.measureTransfer(f.accepted, f.dialed, 100_000))
	})
}

func TestConnectionsTakeTurnsAtASharedRate(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		dialed, accepted := f.connect(f.StartProcess("c"))
		f.SetInterface("b", Conditions{}, Conditions{BytesPerSecond: 1e6})
		var bulk sync.WaitGroup
		bulk.Go(func() { assert.InDelta(t, 11, f.measureTransfer(f.dialed, f.accepted, 10e6).Seconds(), 0.05) })
		require.InDelta(t, 2, f.measureTransfer(dialed, accepted, 1e6).Seconds(), 0.05)
		bulk.Wait()
	})
}

func TestLossDelaysBytesAndCountsRetransmissions(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.SetLink("a", "b", Conditions{LossPercent: 20, Jitter: time.Millisecond})
		require.Greater(t, f.measureTransfer(f.dialed, f.accepted, 2e6), minRetransmissionTimeout)
		info, found := socket.ReadTCPInfo(f.dialed)
		require.True(t, found)
		require.InDelta(t, 0.2, float64(info.RetransmittedCount)/float64(info.SentCount), 0.03)
	})
}

func TestWriteBlocksOnAFullBuffer(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.dialed.SetDeadline(time.Now().Add(time.Second)))
		count, err := f.dialed.Write(make([]byte, 2*f.BufferBytes))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, f.BufferBytes, count)
	})
}

func TestDroppedBytesWaitForTheirRetransmission(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.SetLink("a", "b", Conditions{IsDropping: true})
		time.AfterFunc(2*time.Second, f.Heal)
		const retransmissionTime = (1 + 2 + 4 + 8) * minRetransmissionTimeout
		require.Equal(t, retransmissionTime+f.BaseDelay, f.measureTransfer(f.dialed, f.accepted, 1))
	})
}

func TestOnlyHeldBytesOutliveTheirSendersPower(t *testing.T) {
	for expected, conditions := range map[string]Conditions{"late": {IsHolding: true}, "": {IsDropping: true}} {
		runWithConnection(t, func(t *testing.T, f *fixture) {
			f.SetLink("a", "b", conditions)
			f.writeText(f.dialed, "late")
			f.client.LosePower()
			f.requireStream(f.accepted, time.Hour, "", os.ErrDeadlineExceeded)
			f.StartProcess("a")
			f.Heal()
			f.requireStream(f.accepted, time.Hour, expected, syscall.ECONNRESET)
		})
	}
}

func TestExitDeliversWrittenBytesAndResetsLaterOnes(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.writeText(f.accepted, "last")
		f.server.Exit()
		f.requireStream(f.dialed, time.Second, "last", nil)
		f.writeText(f.dialed, "unread")
		time.Sleep(2 * f.BaseDelay)
		_, err := io.WriteString(f.dialed, "refused")
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = f.client.Dial(t.Context(), serverAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestResetFailsBothEnds(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.ResetConnections("b", "a")
		f.requireStream(f.dialed, time.Second, "", syscall.ECONNRESET)
		f.requireStream(f.accepted, time.Second, "", syscall.ECONNRESET)
	})
}

func TestDialNeedsBothDirections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.SetLink("a", "b", Conditions{IsRefusing: true})
		_, err := f.client.Dial(ctx, serverAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		f.SetLink("b", "a", Conditions{IsDropping: true})
		_, err = f.client.Dial(ctx, serverAddress)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestFrozenProcessNeitherReadsNorSends(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.server.SetFrozen(true)
		f.writeText(f.dialed, "request")
		f.writeText(f.accepted, "heartbeat")
		f.requireStream(f.accepted, time.Minute, "", os.ErrDeadlineExceeded)
		f.requireStream(f.dialed, time.Minute, "", os.ErrDeadlineExceeded)
		f.server.SetFrozen(false)
		f.requireStream(f.accepted, time.Millisecond, "request", os.ErrDeadlineExceeded)
		f.requireStream(f.dialed, time.Millisecond, "heartbeat", os.ErrDeadlineExceeded)
	})
}
