package main

import (
	"context"
	"embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

//go:embed kafka/broker.sh kafka/pom.xml
var kafkaFiles embed.FS

// kafkaCluster is three Apache Kafka brokers, which are also the controllers. A log is a partition of one topic. The
// client is that of `weir bench --protocol kafka`.
type kafkaCluster struct {
	nodeProcesses
	options  clusterOptions
	target   *loadgen.KafkaTarget
	logNames []string
	// producers has the producers for each linger of the trial, since a producer's linger is fixed. They divide the
	// logs, because a broker writes and flushes the partitions of one connection in series.
	producers map[time.Duration][]loadgen.Appender
	// linger changes only between steps.
	linger time.Duration
}

func startKafka(ctx context.Context, system *system, options clusterOptions) (cluster, error) {
	c := &kafkaCluster{options: options, producers: map[time.Duration][]loadgen.Appender{}}
	brokers, err := c.startBrokers(ctx, system)
	if err == nil {
		err = c.connectProducers(ctx, system, brokers)
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

// installKafka writes kafkaFiles to directory, and returns the directory of the jars.
func installKafka(ctx context.Context, system *system, directory string) (libraryDirectory string, err error) {
	if err := os.CopyFS(directory, kafkaFiles); err != nil {
		return "", err
	}
	if system.kafkaLibraryDirectory != "" {
		return filepath.Abs(system.kafkaLibraryDirectory)
	}
	libraryDirectory = filepath.Join(directory, "libs")
	maven := exec.CommandContext(ctx, "mvn", "-q", "-f", filepath.Join(directory, "kafka"),
		"dependency:copy-dependencies", "-DoutputDirectory="+libraryDirectory)
	if output, err := maven.CombinedOutput(); err != nil {
		return "", fmt.Errorf("download Kafka with Maven: %w\n%s", err, output)
	}
	return libraryDirectory, nil
}

func (c *kafkaCluster) startBrokers(ctx context.Context, system *system) (clientAddresses []string, err error) {
	libraryDirectory, err := installKafka(ctx, system, c.options.directory)
	if err != nil {
		return nil, err
	}
	addresses, err := listFreeAddresses(3 * nodeCount)
	if err != nil {
		return nil, err
	}
	getPort := func(index int) string { return strings.TrimPrefix(addresses[index], "127.0.0.1:") }
	var controllers []string
	for nodeIndex, address := range addresses[2*nodeCount:] {
		controllers = append(controllers, fmt.Sprintf("%d@%s", nodeIndex, address))
	}
	for nodeIndex := range nodeCount {
		broker := exec.Command("bash", "kafka/broker.sh", "--libs", libraryDirectory, "--id", strconv.Itoa(nodeIndex),
			"--data-dir", fmt.Sprintf("n%d", nodeIndex+1), "--controllers", strings.Join(controllers, ","),
			"--port", getPort(nodeIndex), "--peer-port", getPort(nodeCount+nodeIndex), "--heap", system.kafkaHeap)
		if system.name == "kafka-fsync" {
			broker.Args = append(broker.Args, "--flush")
		}
		broker.Args = append(broker.Args, system.kafkaProperties...)
		broker.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := c.startCommand(broker, c.options.directory); err != nil {
			return nil, err
		}
	}
	return addresses[:nodeCount], nil
}

func (c *kafkaCluster) connectProducers(ctx context.Context, system *system, brokers []string) (err error) {
	c.target, err = loadgen.NewKafkaTarget(loadgen.KafkaOptions{Brokers: brokers, BufferBytes: 1 << 30})
	if err != nil {
		return err
	}
	for logIndex := range c.options.logCount {
		c.logNames = append(c.logNames, strconv.Itoa(logIndex))
	}
	err = retryUntilSuccess(ctx, func() error { return c.target.CreateLogs(ctx, c.logNames, nodeCount, nil) })
	if err != nil {
		return err
	}
	for _, linger := range []time.Duration{0, system.linger, system.peakLinger} {
		for len(c.producers[linger]) < max(system.kafkaProducerCount, 1) {
			producer, err := c.target.NewAppender(linger)
			if err != nil {
				return err
			}
			c.producers[linger] = append(c.producers[linger], producer)
			var connections errgroup.Group
			for _, name := range c.logNames {
				connections.Go(func() error { return producer.Connect(ctx, name) })
			}
			if err := connections.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *kafkaCluster) setLinger(linger time.Duration) { c.linger = linger }

func (c *kafkaCluster) submitAppend(id appendID, logIndex int, value []byte, _ time.Time) {
	batch := client.Batch{Records: []client.Record{{Value: slices.Clone(value)}}}
	producers := c.producers[c.linger]
	producer := producers[logIndex%len(producers)]
	producer.AppendAsync(context.Background(), c.logNames[logIndex], batch, func(result client.AppendResult, err error) {
		if err == nil {
			c.options.onAcknowledged(id, result.Offset)
		}
	})
}

// readPage skips the empty records with which the producers connected.
func (c *kafkaCluster) readPage(ctx context.Context, logIndex int, offset uint64) (result page, err error) {
	for len(result.records) == 0 {
		stored, err := c.target.ReadPage(ctx, c.logNames[logIndex], offset)
		if err != nil || len(stored.Records) == 0 {
			return page{}, err
		}
		for _, record := range stored.Records {
			offset = record.Offset + 1
			if len(record.Value) > 0 {
				result.records = append(result.records, storedRecord{record.Offset, record.Value})
			}
		}
	}
	return result, nil
}

func (c *kafkaCluster) stop() {
	c.killNodes()
	for _, producers := range c.producers {
		for _, producer := range producers {
			_ = producer.Close() // It returns no error.
		}
	}
	if c.target != nil {
		c.target.Close()
	}
}
