package connlimit

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// Below the default memory limit, a read is smaller than readBufferBytes although more requests wait.
func TestCoalescingWaitsOnlyForAnEmptySocket(t *testing.T) {
	const readBytes, fullReadCount = freeAnonymousBytes, 8
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	_, err = sender.Write(make([]byte, fullReadCount*readBytes))
	require.NoError(t, err)

	reader := newSocketReader(NewListener(nil, 1, 1<<20, nil).newConnection(receiver))
	reader.shouldCoalesce.Store(true)
	for range fullReadCount {
		require.True(t, reader.shouldCoalesce.Load(), "the reader waited although the socket had data")
		count, _, err := reader.read(make([]byte, readBytes))
		require.NoError(t, err)
		if count < readBytes {
			break
		}
	}
}
