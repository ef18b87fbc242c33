package virtual

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// Two of the five nodes have no replica.
func TestEveryNodeServesTailAcrossChangesOfLeader(t *testing.T) {
	Run(t, Options{NodeCount: 5}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, testLog)
		replicas := c.FindReplicas(testLog)
		var streams []weirv1.LogService_TailClient
		for _, node := range c.ListOthers(replicas[1]) {
			stream, err := node.Logs.Tail(t.Context(), &weirv1.TailRequest{Log: testLog})
			require.NoError(t, err)
			streams = append(streams, stream)
		}
		for offset, prepare := range []func(){
			func() {},
			func() { time.Sleep(3 * weirv1.TailHeartbeatInterval) },
			func() {
				request := &weirv1.TransferLeaderRequest{Log: testLog, ToNode: replicas[1].Name}
				_, err := c.Admin().TransferLeader(t.Context(), request)
				require.NoError(t, err)
			},
			replicas[1].LosePower,
		} {
			prepare()
			record := client.Record{Value: []byte(strconv.Itoa(offset)), Headers: []client.Header{{Key: "trace"}}}
			_, err := c.Client.Append(t.Context(), testLog, record)
			require.NoError(t, err)
			appendTime := time.Now()
			for _, stream := range streams {
				var response *weirv1.TailResponse
				for len(response.GetRecords()) == 0 {
					response, err = stream.Recv()
					require.NoError(t, err)
					require.Less(t, time.Since(appendTime), weirv1.TailHeartbeatInterval/2, "offset=%d", offset)
				}
				require.Len(t, response.Records, 1)
				require.EqualValues(t, offset, response.Records[0].Offset)
				require.Equal(t, record.Value, response.Records[0].Value)
				require.Equal(t, "trace", response.Records[0].Headers[0].Key)
			}
		}
	})
}
