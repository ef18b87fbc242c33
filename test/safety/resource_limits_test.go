package safety

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

const smallestMemoryLimitMiB = 128

var fastCodec = grpc.ForceCodecV2(weirv1.Codec{})

// smallNode is a cluster of one node that has the smallest memory limit, and the log "payments".
type smallNode struct {
	*testCluster
	node  *devcluster.Node
	logs  weirv1.LogServiceClient
	admin weirv1.AdminServiceClient
}

// startSmallNode also checks, when the test ends, that the node has kept its memory limit.
func startSmallNode(t *testing.T, isSecure bool) *smallNode {
	if runtime.GOOS != "linux" {
		t.Skip("the peak memory of a process is read from /proc")
	}
	c := startCluster(t, devcluster.Options{NodeCount: 1, Secure: isSecure, Kafka: true, NodeArguments: []string{
		fmt.Sprintf("--memory-limit=%dMiB", smallestMemoryLimitMiB), "--max-append-bytes=512KiB",
	}})
	node := c.Nodes[0]
	c.createLogs(node, nil, "payments")
	t.Cleanup(func() {
		process, err := procfs.NewProc(node.PID())
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		t.Logf("peak resident memory: %d MiB", status.VmHWM>>20)
		require.LessOrEqual(t, int(status.VmHWM>>20), smallestMemoryLimitMiB)
	})
	return &smallNode{testCluster: c, node: node, logs: c.dialLogService(node), admin: c.dialAdminService(node)}
}

func (n *smallNode) requireWritable() {
	_, err := n.appendValue(n.node, "payments", "value", callTimeout)
	require.NoError(n.t, err)
}

// streamAppends sends appendCount appends on one stream, and counts their results by code.
func (n *smallNode) streamAppends(
	appendCount int, buildAppend func(index int) *weirv1.StreamAppend,
) (counts map[weirv1.ErrorCode]int) {
	const requestAppendCount = 1000
	stream, err := n.logs.AppendStream(n.newAdminContext(3*callTimeout), fastCodec)
	require.NoError(n.t, err)
	counts = map[weirv1.ErrorCode]int{}
	for sentCount, resultCount := 0, 0; sentCount < appendCount; {
		request := &weirv1.AppendStreamRequest{}
		for ; sentCount < appendCount && len(request.Appends) < requestAppendCount; sentCount++ {
			request.Appends = append(request.Appends, buildAppend(sentCount))
		}
		require.NoError(n.t, stream.Send(request))
		for resultCount < sentCount {
			response, err := stream.Recv()
			require.NoError(n.t, err)
			resultCount += len(response.Results)
			for _, result := range response.Results {
				counts[result.Error.GetCode()]++
			}
		}
	}
	return counts
}

func createEmptyRecords(count int) []*weirv1.Record {
	return slices.Repeat([]*weirv1.Record{{}}, count)
}

func createLogNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("log-", index))
	}
	return names
}

func TestRequestOfManyElementsIsRefusedBeforeDecoding(t *testing.T) {
	const elementCount = 2 << 20
	for name, sendRequest := range map[string]func(*smallNode) error{
		"GetNodeStatus": func(n *smallNode) error {
			logIDs := slices.Repeat([]uint64{n.describeLog(n.node, "payments").Id}, elementCount/4)
			request := &weirv1.GetNodeStatusRequest{LogIds: logIDs, OmitReplicas: true}
			_, err := n.admin.GetNodeStatus(n.newAdminContext(callTimeout), request)
			return err
		},
		"Verify": func(n *smallNode) error {
			request := &weirv1.VerifyRequest{Logs: slices.Repeat([]string{"payments"}, elementCount/8)}
			_, err := n.admin.Verify(n.newAdminContext(callTimeout), request)
			return err
		},
		"GetRoutes": func(n *smallNode) error {
			request := &weirv1.GetRoutesRequest{Logs: make([]string, elementCount)}
			_, err := n.logs.GetRoutes(n.newAdminContext(callTimeout), request, fastCodec)
			return err
		},
		"Append": func(n *smallNode) error {
			request := &weirv1.AppendRequest{Log: "payments", Records: createEmptyRecords(elementCount)}
			_, err := n.logs.Append(n.newAdminContext(callTimeout), request, fastCodec)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSmallNode(t, false)
			require.ErrorContains(t, sendRequest(n), "list elements")
			n.requireWritable()
		})
	}
}

func TestStreamContinuesAfterAnAppendOfManyElements(t *testing.T) {
	n := startSmallNode(t, false)
	logID := n.describeLog(n.node, "payments").Id
	counts := n.streamAppends(3, func(index int) *weirv1.StreamAppend {
		return &weirv1.StreamAppend{LogId: logID, Records: createEmptyRecords([]int{1, 2 << 20, 1}[index])}
	})
	require.Equal(t, map[weirv1.ErrorCode]int{0: 2, weirv1.ErrorCode_ERROR_CODE_INVALID: 1}, counts)
}

func TestRepeatedLogIDsAreReportedOnce(t *testing.T) {
	n := startSmallNode(t, false)
	logIDs := slices.Repeat([]uint64{n.describeLog(n.node, "payments").Id}, 1000)
	response, err := n.admin.GetNodeStatus(n.newAdminContext(callTimeout), &weirv1.GetNodeStatusRequest{LogIds: logIDs})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Status.Node.ReplicaCount)
}

// callConcurrently requires that one of 64 concurrent calls succeeds, and that the others succeed or get BUSY.
func callConcurrently(t *testing.T, call func() error) {
	var calls sync.WaitGroup
	var successCount atomic.Int32
	for range 64 {
		calls.Go(func() {
			if err := call(); err != nil {
				assert.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode(), "%v", err)
			} else {
				successCount.Add(1)
			}
		})
	}
	calls.Wait()
	require.Positive(t, successCount.Load())
}

func TestConcurrentCallsWithManyHeadersKeepTheMemoryLimit(t *testing.T) {
	n := startSmallNode(t, false)
	ctx := n.newAdminContext(callTimeout)
	records := []*weirv1.Record{{Headers: slices.Repeat([]*weirv1.Header{{}}, 60_000)}}
	callConcurrently(t, func() error {
		_, err := n.logs.Append(ctx, &weirv1.AppendRequest{Log: "payments", Records: records}, fastCodec)
		return err
	})
	callConcurrently(t, func() error {
		response, err := n.logs.Read(ctx, &weirv1.ReadRequest{Log: "payments", Limit: 2}, fastCodec)
		if err == nil && len(response.Records[0].Headers) != len(records[0].Headers) {
			return fmt.Errorf("the record has %d headers", len(response.Records[0].Headers))
		}
		return err
	})
}

func TestCallsWithoutATokenLeaveRoomForOthers(t *testing.T) {
	n := startSmallNode(t, true)
	connection := n.dialNode(n.node)
	for range 20_000 {
		// The call never sends its request.
		_, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, grpc_health_v1.Health_Check_FullMethodName)
		require.NoError(t, err)
	}
	request := &weirv1.AppendRequest{Log: "payments", Records: createEmptyRecords(1)}
	_, err := weirv1.NewLogServiceClient(connection).Append(n.newAdminContext(callTimeout), request)
	require.NoError(t, err)
}

func TestConcurrentListingsKeepTheMemoryLimit(t *testing.T) {
	n := startSmallNode(t, false)
	n.createLogs(n.node, nil, createLogNames(2000)...)
	ctx := n.newAdminContext(callTimeout)
	connection := n.dialNode(n.node)
	var streams []grpc.ClientStream
	for range 1000 {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, weirv1.AdminService_GetNodeStatus_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&weirv1.GetNodeStatusRequest{}))
		streams = append(streams, stream)
	}
	// Every call is answered, and no response is read.
	for _, stream := range streams {
		_, err := stream.Header()
		require.NoError(t, err)
	}
	n.requireWritable()
}

func TestUnreadAppendResultsKeepTheMemoryLimit(t *testing.T) {
	n := startSmallNode(t, false)
	request := &weirv1.AppendStreamRequest{Appends: slices.Repeat([]*weirv1.StreamAppend{{}}, 60_000)}
	for range 100 {
		// The node may close the connection.
		stream, err := n.logs.AppendStream(t.Context(), fastCodec)
		if err == nil {
			_ = stream.Send(request)
		}
	}
	time.Sleep(2 * time.Second)
	n.requireWritable()
}

func TestManyProducersOnManyLogsKeepTheMemoryLimit(t *testing.T) {
	const logCount, producerCount = 500, 1000
	n := startSmallNode(t, false)
	names := createLogNames(logCount)
	n.createLogs(n.node, nil, names...)
	firstLogID := n.describeLog(n.node, names[0]).Id
	counts := n.streamAppends(logCount*producerCount, func(index int) *weirv1.StreamAppend {
		return &weirv1.StreamAppend{
			LogId:    firstLogID + uint64(index%logCount),
			Producer: &weirv1.Producer{Id: uint64(1 + index/logCount)},
			Records:  createEmptyRecords(1),
		}
	})
	t.Log("results by code:", counts)
	require.Eventually(t, func() bool {
		metrics, _ := n.node.FetchHTTP(t.Context(), "/metrics")
		return strings.Contains(string(metrics), "\nweir_memory_budget_percent 100\n")
	}, callTimeout/2, 200*time.Millisecond, "the idle node is still short of memory")
	publisher := n.newClient(client.WithAppendTimeout(callTimeout))
	_, err := publisher.Append(t.Context(), names[0], client.Record{Value: []byte("value")})
	require.NoError(t, err)
}

func TestKeysOfADayNeedNotFitInMemory(t *testing.T) {
	// The node's share of memory holds 131,072 keys.
	const minKeyCount, stepKeyCount = 200_000, 1000
	n := startSmallNode(t, false)
	n.createLogs(n.node, nil, "orders")
	appendFirstKey := func() (*weirv1.AppendResponse, error) {
		request := &weirv1.AppendRequest{Log: "orders", IdempotencyKey: "first", Records: createEmptyRecords(1)}
		return n.logs.Append(n.newAdminContext(callTimeout), request)
	}
	original, err := appendFirstKey()
	require.NoError(t, err)
	logID := n.describeLog(n.node, "orders").Id
	// Overload may refuse a part of each step.
	for storedCount, step := 0, 0; storedCount < minKeyCount; step++ {
		require.Less(t, step, 5000, "storedCount=%d", storedCount)
		storedCount += n.streamAppends(stepKeyCount, func(index int) *weirv1.StreamAppend {
			key := strconv.Itoa(step*stepKeyCount + index)
			return &weirv1.StreamAppend{LogId: logID, IdempotencyKey: key, Records: createEmptyRecords(1), TimeoutMs: 20_000}
		})[weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED]
	}
	repeated, err := appendFirstKey()
	require.NoError(t, err)
	require.True(t, repeated.Duplicate)
	require.Equal(t, original.Offset, repeated.Offset)
}

func TestLogsBeyondTheMemoryLimitAreRefused(t *testing.T) {
	n := startSmallNode(t, false)
	request := &weirv1.CreateLogsRequest{Names: createLogNames(20_000), ReplicaCount: 1}
	_, err := n.admin.CreateLogs(n.newAdminContext(callTimeout), request)
	require.ErrorContains(t, err, "--memory-limit")
	// The refused call has created none of its logs.
	n.createLogs(n.node, nil, createLogNames(2000)...)
}
