package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// Sarama fetches its group's offset and then the partition's earliest. By default it skips to the end if the first is lower.
func TestGroupOffsetStaysInRangeWhenARecreatedTopicGetsItsFirstRecord(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		sender := c.NewKafkaClient("consumer")
		requireCode(t, nil, commitOffset(t, sender, 1, -1))
		groupOffset := fetchGroupOffset(t, sender)
		require.Equal(t, b.listOffset(topicName, earliestTimestamp).Offset, groupOffset)

		appendValues(c, c.FindLeader(topicName), "new")
		earliest := b.listOffset(topicName, earliestTimestamp)
		requireCode(t, nil, earliest.ErrorCode)
		require.Equal(t, groupOffset, earliest.Offset)
	})
}

// Kafka's tools compute a group's lag as the partition's latest offset minus the group's.
func TestKafkaLagCountsOnlyRecordsAfterAForcedRecovery(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, survivor *virtual.Node) {
		appendValues(c, survivor, "read", "unread")
		_, err := survivor.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: topicName, Name: "ledger", Offset: 1})
		require.NoError(t, err)
		lostNodes := c.ListOthers(survivor)
		for _, node := range lostNodes {
			node.Kill()
		}
		time.Sleep(2 * time.Second)
		recoverTopic(t, survivor)
		appendValues(c, survivor, "new")
		for range lostNodes {
			c.AddNode().Start() // The log of the consumer groups needs a majority.
		}
		time.Sleep(5 * time.Second)
		cursor, err := survivor.Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: topicName, Name: "ledger"})
		require.NoError(t, err)
		require.EqualValues(t, 2, cursor.Cursor.LagRecords)

		groupOffset := fetchGroupOffset(t, c.NewKafkaClient("consumer"))
		require.EqualValues(t, 1, groupOffset)
		const latestTimestamp = -1
		latest := connectBroker(t, c, c.FindLeader(topicName)).listOffset(topicName, latestTimestamp)
		requireCode(t, nil, latest.ErrorCode)
		knownbug.ExpectFailure(t, "kafka-gap-lag", func(t require.TestingT) {
			require.EqualValues(t, cursor.Cursor.LagRecords, latest.Offset-groupOffset)
		})
	})
}

func TestGoClientTellsTheZeroTimeFromAnAbsentProducerTimestamp(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		batch := newBatch("timestamped")
		batch.FirstTimestamp = time.Time{}.UnixMilli()
		batch.MaxTimestamp = batch.FirstTimestamp
		requireCode(t, nil, connectBroker(t, c, leader).produceBatch(batch).ErrorCode)
		plainPage, err := leader.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: topicName})
		require.NoError(t, err)
		require.Equal(t, batch.FirstTimestamp, plainPage.Records[0].GetProducerTimestampUnixMillis())

		page, err := c.Client.Read(t.Context(), topicName, client.Position{}, 1)
		require.NoError(t, err)
		require.True(t, page.Records[0].HasProducerTimestamp)
		require.Equal(t, batch.FirstTimestamp, page.Records[0].ProducerTimestamp.UnixMilli())
	})
}
