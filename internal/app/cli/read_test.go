package cli

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
)

// observedOutput calls beforeWrite with the number of earlier writes.
type observedOutput struct {
	buffer      bytes.Buffer
	writeCount  int
	beforeWrite func(writeCount int)
}

func (o *observedOutput) Write(data []byte) (int, error) {
	o.beforeWrite(o.writeCount)
	o.writeCount++
	return o.buffer.Write(data)
}

func runReadCommand(
	ctx context.Context, cluster *clienttest.Cluster, beforeWrite func(writeCount int), flags ...string,
) (string, error) {
	output := &observedOutput{beforeWrite: beforeWrite}
	root := NewRootCommand()
	root.SetArgs(append([]string{"read", "a", "--servers", strings.Join(cluster.Addresses(), ",")}, flags...))
	root.SetOut(output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(ctx)
	return output.buffer.String(), err
}

func createLogWithLines(t *testing.T, cluster *clienttest.Cluster, lines string) {
	cluster.CreateLogs("a")
	_, err := runAgainstCluster(t, cluster, lines, "append", "a")
	require.NoError(t, err)
}

func TestReadCommandDoesNotContinueInRecreatedLog(t *testing.T) {
	const recordCount = 10_001
	cluster := clienttest.Start(t, 1)
	createLogWithLines(t, cluster, strings.Repeat("old\n", recordCount))
	output, err := runReadCommand(t.Context(), cluster, func(writeCount int) {
		if writeCount == 0 {
			cluster.DeleteLog("a")
			createLogWithLines(t, cluster, strings.Repeat("new\n", recordCount))
		}
	})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotContains(t, output, "new")
}

func TestInterruptedReadCommandStoresItsCursor(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	createLogWithLines(t, cluster, "first\n")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	output, err := runReadCommand(ctx, cluster, func(writeCount int) {
		if writeCount == 0 {
			createLogWithLines(t, cluster, "second\n")
		} else {
			interrupt()
		}
	}, "--cursor", "c", "--follow")
	require.NoError(t, err)
	require.Equal(t, "first\nsecond\n", output)
	offset, err := runAgainstCluster(t, cluster, "", "cursor", "get", "a", "c")
	require.NoError(t, err)
	require.Equal(t, "2\n", offset)
}

func TestFollowingReadCommandRetriesItsCursorAfterATimeout(t *testing.T) {
	t.Parallel()
	const outageDuration = 11 * time.Second // The client's request timeout is 10 s.
	var hasRecovered atomic.Bool
	cluster := clienttest.Start(t, 1, grpc.ChainUnaryInterceptor(func(
		ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
	) (any, error) {
		if info.FullMethod == weirv1.LogService_SetCursor_FullMethodName && !hasRecovered.Load() {
			return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the log has no majority")
		}
		return handler(ctx, request)
	}))
	createLogWithLines(t, cluster, "first\nsecond\n")
	output, err := runReadCommand(t.Context(), cluster, func(writeCount int) {
		if writeCount == 0 {
			time.AfterFunc(outageDuration, func() { hasRecovered.Store(true) })
		}
	}, "--cursor", "c", "--follow", "--limit", "2")
	require.NoError(t, err)
	require.Equal(t, "first\nsecond\n", output)
	offset, err := runAgainstCluster(t, cluster, "", "cursor", "get", "a", "c")
	require.NoError(t, err)
	require.Equal(t, "2\n", offset)
}
