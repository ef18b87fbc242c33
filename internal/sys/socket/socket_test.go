package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// overflowBytes exceeds the buffers of a loopback connection.
const overflowBytes = 32 << 20

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = dialed.Close()
		_ = accepted.Close()
	})
	return Wrap(dialed), Wrap(accepted)
}

func TestStreamArrivesIntactAndEndsWithEOF(t *testing.T) {
	expected := make([]byte, overflowBytes)
	_, _ = rand.Read(expected)
	for _, chunkBytes := range []int{10_000, overflowBytes} {
		writer, reader := connectPair(t)
		go func() {
			for chunk := range slices.Chunk(expected, chunkBytes) {
				count, err := writer.Write(chunk)
				assert.NoError(t, err)
				assert.Len(t, chunk, count)
			}
			_ = writer.Close()
		}()
		count, err := reader.Read(nil)
		require.NoError(t, err)
		require.Zero(t, count)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

func TestDeadlineEndsAWaitAndReportsThePartialWrite(t *testing.T) {
	writer, reader := connectPair(t)
	require.NoError(t, writer.SetDeadline(time.Now().Add(200*time.Millisecond)))
	writtenCount, err := writer.Write(make([]byte, overflowBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = writer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, writer.Close())
	received, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, writtenCount, len(received))
}

func TestCloseEndsARead(t *testing.T) {
	reader, _ := connectPair(t)
	time.AfterFunc(10*time.Millisecond, func() { _ = reader.Close() })
	_, err := reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestResetFailsReadsAndWrites(t *testing.T) {
	local, remote := connectPair(t)
	require.NoError(t, remote.(*connection).SetLinger(0))
	require.NoError(t, remote.Close())
	_, err := local.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = local.Write(make([]byte, 1))
	require.ErrorIs(t, err, syscall.EPIPE)
}
