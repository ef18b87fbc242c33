package tunnel

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// refuseStreams answers the data of each stream with REFUSED_STREAM, which makes gRPC retry a call transparently.
func refuseStreams(listener net.Listener, streamCount *atomic.Int32) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	framer := http2.NewFramer(connection, connection)
	_, err = io.ReadFull(connection, make([]byte, len(http2.ClientPreface)))
	if err == nil {
		err = framer.WriteSettings()
	}
	for err == nil {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			streamCount.Add(1)
		case *http2.DataFrame:
			err = framer.WriteRSTStream(frame.StreamID, http2.ErrCodeRefusedStream)
		}
	}
}

func TestRefusedTunnelEndsWithoutATransparentRetry(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var streamCount atomic.Int32
	go refuseStreams(listener, &streamCount)
	relay, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer relay.Close()

	connection, err := Open(t.Context(), weirv1.NewLogServiceClient(relay), "n1:7400")
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 1, streamCount.Load())
}
