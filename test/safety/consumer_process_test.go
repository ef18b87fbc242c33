package safety

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/saltmarsh/weir/test/process"
)

const (
	groupName  = "ledger"
	groupTopic = "payments"
	// brokersVariable makes TestRunConsumerProcess act as a consumer of these brokers.
	brokersVariable = "WEIR_TEST_CONSUMER_BROKERS"
)

// consumerEvent is a line of a consumer process's output. It has one of its fields.
type consumerEvent struct {
	// Record is a partition and an offset.
	Record *[2]int64 `json:",omitempty"`
	// AssignedCount is a change of the number of partitions that the consumer owns.
	AssignedCount int `json:",omitempty"`
	// IsHolding means that the consumer has polled records, and commits them after its next line of input.
	IsHolding bool `json:",omitempty"`
	// HeldCommitResult is the result of that commit.
	HeldCommitResult string `json:",omitempty"`
}

// TestRunConsumerProcess is the body of the processes that startConsumerProcess starts.
func TestRunConsumerProcess(t *testing.T) {
	brokers := os.Getenv(brokersVariable)
	if brokers == "" {
		t.Skip("runs only as a child process")
	}
	printEvent := func(event consumerEvent) {
		line, _ := json.Marshal(event)
		fmt.Printf("%s\n", line)
	}
	countPartitions := func(sign int) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
			printEvent(consumerEvent{AssignedCount: sign * len(partitions[groupTopic])})
		}
	}
	consumer, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(brokers, ",")...),
		kgo.ConsumerGroup(groupName), kgo.ConsumeTopics(groupTopic), kgo.DisableAutoCommit(),
		kgo.SessionTimeout(4*time.Second), kgo.HeartbeatInterval(300*time.Millisecond), kgo.FetchMaxWait(time.Second),
		kgo.OnPartitionsAssigned(countPartitions(1)), kgo.OnPartitionsRevoked(countPartitions(-1)),
		kgo.OnPartitionsLost(countPartitions(-1)))
	require.NoError(t, err)
	inputLines := make(chan struct{}, 1)
	go func() {
		for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
			inputLines <- struct{}{}
		}
		os.Exit(1) // The parent has exited.
	}()
	for {
		records := consumer.PollFetches(t.Context()).Records()
		if len(inputLines) > 0 && len(records) > 0 {
			// These records are never reported, so they count as skipped if their commit takes effect.
			request := newCommitRequest(consumer, records...)
			<-inputLines
			printEvent(consumerEvent{IsHolding: true})
			<-inputLines
			result := "accepted"
			if refusal, isRefusal := errors.AsType[*kerr.Error](sendCommit(t.Context(), consumer, request)); isRefusal {
				result = refusal.Message
			}
			printEvent(consumerEvent{HeldCommitResult: result})
			continue
		}
		for _, record := range records {
			printEvent(consumerEvent{Record: &[2]int64{int64(record.Partition), record.Offset}})
		}
		_ = consumer.CommitRecords(t.Context(), records...) // After a failure, the next owner reads them again.
	}
}

// consumerOutputs collects the events of all consumer processes of a test.
type consumerOutputs struct {
	// mutex also guards the fields of each consumerProcess that its events set.
	mutex   sync.Mutex
	records map[[2]int64]int
}

type consumerProcess struct {
	*os.Process
	input io.Writer

	partitionCount   int
	isHolding        bool
	heldCommitResult string
}

func (o *consumerOutputs) startConsumerProcess(t *testing.T, brokers []string) *consumerProcess {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestRunConsumerProcess$")
	command.Env = append(os.Environ(), "WEIR_BINARY="+process.BinaryPath, brokersVariable+"="+strings.Join(brokers, ","))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills the process.
	process := &consumerProcess{Process: command.Process, input: input}
	go func() {
		for decoder := json.NewDecoder(output); ; {
			var event consumerEvent
			if decoder.Decode(&event) != nil {
				return
			}
			o.recordEvent(process, event)
		}
	}()
	return process
}

func (o *consumerOutputs) recordEvent(process *consumerProcess, event consumerEvent) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if event.Record != nil {
		o.records[*event.Record]++
	}
	process.partitionCount += event.AssignedCount
	process.isHolding = process.isHolding || event.IsHolding
	process.heldCommitResult += event.HeldCommitResult
}

func (o *consumerOutputs) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return condition()
	}, 2*callTimeout, 10*time.Millisecond, description)
}
