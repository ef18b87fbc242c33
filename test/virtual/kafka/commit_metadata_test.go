package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestCommitMetadataStaysWithItsOffset(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		sender := c.NewKafkaClient(virtual.ClientHost)
		commitMetadata := func(metadata *string) int16 {
			request := &kmsg.OffsetCommitRequest{Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{
				Topic: topicName, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{LeaderEpoch: -1, Metadata: metadata}},
			}}}
			response, err := request.RequestWith(t.Context(), sender)
			require.NoError(t, err)
			return response.Topics[0].Partitions[0].ErrorCode
		}
		requireMetadata := func(expected string) {
			t.Helper()
			response, err := (&kmsg.OffsetFetchRequest{Group: "ledger"}).RequestWith(t.Context(), sender)
			require.NoError(t, err)
			requireCode(t, nil, response.ErrorCode)
			require.Equal(t, expected, *response.Topics[0].Partitions[0].Metadata)
		}
		longest := strings.Repeat("m", 4096)
		for _, step := range []struct {
			committed *string
			expected  string
		}{{new("window=17"), "window=17"}, {nil, ""}, {new("a\xffb"), "a\ufffdb"}, {&longest, longest}} {
			requireCode(t, nil, commitMetadata(step.committed))
			requireMetadata(step.expected)
		}
		requireCode(t, kerr.OffsetMetadataTooLarge, commitMetadata(new(longest+"m")))
		leader.Kill()
		time.Sleep(4 * time.Second)
		requireMetadata(longest)

		logs := c.ListOthers(leader)[0].Logs
		request := &weirv1.SetCursorRequest{Log: topicName, Name: "ledger", Metadata: longest + "m"}
		_, err := logs.SetCursor(t.Context(), request)
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_INVALID, weirv1.ExtractError(err).GetCode())
		request.Metadata = ""
		_, err = logs.SetCursor(t.Context(), request)
		require.NoError(t, err)
		requireMetadata("")
	})
}
