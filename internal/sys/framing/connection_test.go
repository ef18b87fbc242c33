package framing

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
)

const testMessageLimitBytes = 16 << 20

// connectPair returns both ends of a TLS connection over the kernel's TCP.
func connectPair(t *testing.T) (client, server *Connection) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	transport := &Credentials{
		TransportCredentials: credentials.NewTLS(&tls.Config{
			Certificates: certificateSource.TLS.Certificates,
			RootCAs:      certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs,
		}),
		Pool: mem.DefaultBufferPool(), MaxMessageBytes: testMessageLimitBytes, OnConnect: func(net.Conn, *Connection) {},
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	var handshakes errgroup.Group
	handshakes.Go(func() (err error) {
		dialed, _, err = transport.ClientHandshake(context.Background(), listener.Addr().String(), dialed)
		return err
	})
	accepted, _, err = transport.ServerHandshake(accepted)
	require.NoError(t, err)
	require.NoError(t, handshakes.Wait())
	t.Cleanup(func() {
		_ = dialed.Close()
		_ = accepted.Close()
	})
	return dialed.(*Connection), accepted.(*Connection)
}

func newMessage(payload []byte) *[]byte { return new(append(make([]byte, HeaderBytes), payload...)) }

func TestMessagesAndFramesArriveIntactHoweverTheFramesAreSplit(t *testing.T) {
	client, server := connectPair(t)
	random := rand.New(rand.NewPCG(1, 1))
	expectedFrames := make([]byte, prefaceBytes)
	var expectedMessages, messages []string
	for range 300 {
		// Payloads of this content look like the headers of messages.
		payload := bytes.Repeat([]byte{0, 0, 0, frameType}, random.IntN(1<<random.IntN(14)))
		expectedFrames = binary.BigEndian.AppendUint32(expectedFrames, uint32(len(payload))<<8)
		expectedFrames = append(append(expectedFrames, 0, 0, 0, 0, 1), payload...)
		expectedMessages = append(expectedMessages, string(payload))
	}
	require.True(t, server.AddHandler(func(payload mem.BufferSlice) {
		messages = append(messages, string(payload.Materialize()))
	}))
	require.False(t, server.AddHandler(func(mem.BufferSlice) {}))
	var writers errgroup.Group
	writers.Go(func() (err error) {
		for unsent := expectedFrames; len(unsent) > 0 && err == nil; {
			var count int
			count, err = client.Write(unsent[:min(1+random.IntN(1<<random.IntN(16)), len(unsent))])
			unsent = unsent[count:]
		}
		return err
	})
	writers.Go(func() error {
		for index, payload := range expectedMessages {
			isLocked := index%2 == 0 && client.TryLock()
			if isLocked {
				client.SendAndUnlock(newMessage([]byte(payload)))
			} else if err := client.Send(newMessage([]byte(payload))); err != nil {
				return err
			}
		}
		return nil
	})
	go func() {
		_ = writers.Wait()
		_ = client.waitForLock()
		_ = client.Close()
	}()
	frames, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, writers.Wait())
	require.True(t, bytes.Equal(expectedFrames, frames))
	require.True(t, slices.Equal(expectedMessages, messages))
}

func TestSendAndUnlockDoesNotWaitForAPeerThatDoesNotRead(t *testing.T) {
	_, server := connectPair(t)
	require.True(t, server.TryLock())
	server.SendAndUnlock(newMessage(make([]byte, testMessageLimitBytes)))
	require.False(t, server.TryLock())
	go server.Close()
	require.Error(t, server.Send(newMessage(nil)))
}

func TestUnknownVersionOrOversizedMessageIsAnError(t *testing.T) {
	for _, header := range [][]byte{
		{0, 0, 0, frameType, Version + 1, 0, 0, 0, 0},
		binary.BigEndian.AppendUint32([]byte{0, 0, 0, frameType, Version}, testMessageLimitBytes+1),
	} {
		client, server := connectPair(t)
		_, err := server.Conn.Write(header)
		require.NoError(t, err)
		_, err = io.ReadAll(client)
		require.ErrorContains(t, err, "expected version 1 and at most 16777216 bytes")
	}
}

// countingPool counts the bytes that were requested from it.
type countingPool struct {
	mem.NopBufferPool
	requestedBytes int
}

func (p *countingPool) Get(sizeBytes int) *[]byte {
	p.requestedBytes += sizeBytes
	return p.NopBufferPool.Get(sizeBytes)
}

// A server adds its handler only after authentication.
func TestMessageWithoutAHandlerIsNotBuffered(t *testing.T) {
	client, server := connectPair(t)
	pool := &countingPool{}
	server.config = &Credentials{Pool: pool, MaxMessageBytes: testMessageLimitBytes}
	go func() {
		_, _ = client.Write(make([]byte, prefaceBytes))
		_ = client.Send(newMessage(make([]byte, 1<<20)))
		_, _ = client.Write(make([]byte, HeaderBytes))
		_ = client.Close()
	}()
	frames, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Len(t, frames, prefaceBytes+HeaderBytes)
	require.Zero(t, pool.requestedBytes)
}
