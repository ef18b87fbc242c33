package kafka

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/virtual"
)

// recordAddress is what a consumer holds of a record: an offset, with a Kafka partition or the name of a log.
type recordAddress struct {
	owner  string
	offset uint64
}

// succession changes two topics at random, and remembers what their consumers may have seen.
type succession struct {
	t       *testing.T
	cluster *virtual.Cluster
	broker  broker
	random  *rand.Rand
	// logs has every log that has existed.
	logs         []*weirv1.Log
	values       map[recordAddress]string
	leaderEpochs map[string]int32
	// restoreCount is that of the operations that have brought a log back.
	restoreCount int
}

var successionTopics = []string{"payments", "orders"}

func (s *succession) drawName() string {
	topic := successionTopics[s.random.IntN(len(successionTopics))]
	if index := s.random.IntN(3); index < 2 {
		return catalog.FormatPartitionName(topic, index)
	}
	return topic
}

// changeTopics makes one attempt, which the cluster may refuse.
func (s *succession) changeTopics() {
	topic := successionTopics[s.random.IntN(len(successionTopics))]
	operation := s.random.IntN(8)
	switch {
	case operation < 2 || len(s.logs) == 0:
		s.broker.createTopic(topic, 1+s.random.Int32N(2), 1)
	case operation == 2:
		s.broker.extendTopic(topic, 2)
	case operation < 6:
		s.broker.deleteTopic(topic)
	default:
		source := s.logs[s.random.IntN(len(s.logs))]
		request := &weirv1.UndeleteLogRequest{Name: source.Name, LogId: source.Id}
		if operation == 7 {
			request.NewName = s.drawName()
		}
		if _, err := s.cluster.Admin().UndeleteLog(s.t.Context(), request); err == nil {
			s.restoreCount++
		}
	}
}

func (s *succession) recordValue(owner string, offset uint64, value []byte) {
	address := recordAddress{owner: owner, offset: offset}
	if former, isUsed := s.values[address]; isUsed {
		require.Equal(s.t, former, string(value), "address=%+v", address)
	}
	s.values[address] = string(value)
}

// checkLogs appends value to each log, and reads it by its name.
func (s *succession) checkLogs(value string) {
	list, err := s.cluster.Admin().ListLogs(s.t.Context(), &weirv1.ListLogsRequest{})
	require.NoError(s.t, err)
	s.logs = append(s.logs, list.Logs...)
	for _, log := range list.Logs {
		records := []*weirv1.Record{{Value: []byte(log.Name + value)}}
		leader := s.cluster.FindLeader(log.Name)
		_, err := leader.Logs.Append(s.t.Context(), &weirv1.AppendRequest{Log: log.Name, Records: records})
		require.NoError(s.t, err)
		page, err := leader.Logs.Read(s.t.Context(), &weirv1.ReadRequest{Log: log.Name})
		require.NoError(s.t, err)
		for _, record := range page.Records {
			s.recordValue("log "+log.Name, record.Offset, record.Value)
		}
	}
}

func (s *succession) checkPartitions() {
	for _, topic := range s.broker.getMetadata().Topics {
		for _, partition := range topic.Partitions {
			if partition.ErrorCode != 0 {
				continue // It is not undeleted yet.
			}
			owner := fmt.Sprintf("partition %d of %s", partition.Partition, *topic.Topic)
			require.GreaterOrEqual(s.t, partition.LeaderEpoch, s.leaderEpochs[owner], owner)
			s.leaderEpochs[owner] = partition.LeaderEpoch
			for offset, endOffset := int64(0), int64(1); offset < endOffset; {
				request := newFetchRequest(*topic.Topic, offset)
				request.Topics[0].Partitions[0].Partition = partition.Partition
				request.Topics[0].Partitions[0].CurrentLeaderEpoch = partition.LeaderEpoch
				fetched, nextOffset := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, new(s.broker.fetch(request)), nil, nil)
				require.NoError(s.t, fetched.Err, owner)
				require.NotEmpty(s.t, fetched.Records, owner)
				for _, record := range fetched.Records {
					s.recordValue(owner, uint64(record.Offset), record.Value)
				}
				offset, endOffset = nextOffset, fetched.HighWatermark
			}
		}
	}
}

// No offset of a log name or of a Kafka partition ever names two records, and no partition's leader epoch falls.
func TestSuccessorsOfATopicShareNoOffset(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 1, HasBackup: true, Seed: seed}, func(t *testing.T, c *virtual.Cluster) {
				s := &succession{
					t: t, cluster: c, broker: connectBroker(t, c, c.Nodes[0]), random: rand.New(rand.NewPCG(seed, 0)),
					values: map[recordAddress]string{}, leaderEpochs: map[string]int32{},
				}
				for step := range 60 {
					s.changeTopics()
					s.checkLogs(fmt.Sprint("/", step))
					s.checkPartitions()
				}
				require.Positive(t, s.restoreCount)
			})
		})
	}
}
