package safety

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// fillRetainedShares offers more idempotency keys and producers than the node has memory for. It returns the number of
// results, because the node may refuse a stream or close its connection.
func (n *smallNode) fillRetainedShares(firstLogID uint64, logCount int) (resultCount int) {
	const appendCount, streamAppendCount = 800_000, 2000
	for index := 0; index < appendCount; {
		request := &weirv1.AppendStreamRequest{}
		for ; len(request.Appends) < streamAppendCount; index++ {
			next := &weirv1.StreamAppend{LogId: firstLogID + uint64(index%logCount), Records: createEmptyRecords(1)}
			if index%7 == 0 {
				next.Producer = &weirv1.Producer{Id: uint64(1 + index)}
			} else {
				next.IdempotencyKey = strconv.Itoa(index)
			}
			request.Appends = append(request.Appends, next)
		}
		stream, err := n.logs.AppendStream(n.newAdminContext(callTimeout), fastCodec)
		if err == nil {
			err = errors.Join(stream.Send(request), stream.CloseSend())
		}
		for err == nil {
			var response *weirv1.AppendStreamResponse
			response, err = stream.Recv()
			resultCount += len(response.GetResults())
		}
	}
	return resultCount
}

// openWaitingClients opens nearly the documented numbers of connections and calls, which wait until ctx ends. The node
// may refuse or close any of them.
func (n *smallNode) openWaitingClients(ctx context.Context) {
	const connectionCount, tailsPerConnection = 400, 9
	requests := map[string][]byte{
		n.node.KafkaAddress: encodeFetchRequest(100, 0),
		n.node.HTTPAddress:  []byte("GET /v1/logs HTTP/1.1\r\nHost: " + n.node.HTTPAddress + "\r\n\r\n"),
	}
	for range connectionCount {
		connection := n.dialNode(n.node)
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		for range tailsPerConnection {
			_, _ = weirv1.NewLogServiceClient(connection).Tail(ctx, &weirv1.TailRequest{Log: "payments"})
		}
		for address, request := range requests {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			require.NoError(n.t, err)
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			_, _ = socket.Write(request)
		}
	}
}

func TestSeveralFullSharesKeepTheMemoryLimit(t *testing.T) {
	for name, areClientsFirst := range map[string]bool{"clients first": true, "keys first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSmallNode(t, false)
			names := createLogNames(20)
			n.createLogs(n.node, nil, names...)
			firstLogID := n.describeLog(n.node, names[0]).Id
			require.NoError(t, n.appendBytes(n.logs, names[0], 1))
			ctx, closeClients := context.WithCancel(t.Context())
			defer closeClients()
			if areClientsFirst {
				n.openWaitingClients(ctx)
			}
			resultCount := n.fillRetainedShares(firstLogID, len(names))
			t.Logf("resultCount=%d", resultCount)
			require.Positive(t, resultCount)
			if !areClientsFirst {
				n.openWaitingClients(ctx)
			}
			time.Sleep(time.Second)
		})
	}
}
