package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	// natsAccountCount spreads the streams over accounts, each with its own route between two servers.
	natsAccountCount   = 8
	natsRequestTimeout = 10 * time.Second
)

var natsServerNames = []string{"n1", "n2", "n3"}

// natsCluster has one file-backed stream per log, and publishes at each stream's leader.
type natsCluster struct {
	nodeProcesses
	options clusterOptions
	// publishers is indexed by account and then by node.
	publishers [natsAccountCount][nodeCount]*natsPublisher
	streams    []natsStream
}

type natsPublisher struct {
	connection  *nats.Conn
	replyPrefix string
}

type natsStream struct {
	name      string
	publisher *natsPublisher
}

func runNATSNode(configurationPath string) error {
	options, err := server.ProcessConfigFile(configurationPath)
	if err != nil {
		return err
	}
	node, err := server.NewServer(options)
	if err != nil {
		return err
	}
	node.ConfigureLogger()
	node.Start()
	node.WaitForShutdown()
	return errors.New("the server shut down")
}

func startNATS(ctx context.Context, options clusterOptions, syncsEveryWrite bool) (cluster, error) {
	c := &natsCluster{options: options, streams: make([]natsStream, options.logCount)}
	err := c.startServers(ctx, syncsEveryWrite)
	if err == nil {
		err = forEachLog(ctx, options.logCount, 64, func(ctx context.Context, logIndex int) error {
			return retryUntilSuccess(ctx, func() error { return c.createStream(ctx, logIndex) })
		})
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *natsCluster) startServers(ctx context.Context, syncsEveryWrite bool) error {
	clientAddresses, peerAddresses, err := findFreeAddresses()
	if err != nil {
		return err
	}
	// Without fsync the server is faster on fewer threads; see journal/peers.md.
	syncSetting, environment := "", []string{fmt.Sprintf("GOMAXPROCS=%d", min(8, runtime.GOMAXPROCS(0)))}
	if syncsEveryWrite {
		syncSetting, environment = "sync_interval: always", nil
	}
	var accountNames []string
	var accounts strings.Builder
	for account := range natsAccountCount {
		accountNames = append(accountNames, fmt.Sprintf("A%d", account))
		fmt.Fprintf(&accounts, "A%d { jetstream { cluster_traffic: owner }, users: [{user: a%[1]d, password: bench}] }\n", account)
	}
	for nodeIndex, name := range natsServerNames {
		dataDirectory := filepath.Join(c.options.directory, name)
		configuration := fmt.Sprintf(`server_name: %s
listen: %q
max_pending: 512MB
jetstream {
  store_dir: %q
  max_buffered_msgs: 250000
  max_buffered_size: 256MB
  %s
}
cluster { name: bench, listen: %q, routes: ["nats://%s"], accounts: [%s] }
accounts {
%s}
`, name, clientAddresses[nodeIndex], dataDirectory, syncSetting, peerAddresses[nodeIndex],
			strings.Join(peerAddresses, `", "nats://`), strings.Join(accountNames, ", "), accounts.String())
		if err := os.WriteFile(dataDirectory+".conf", []byte(configuration), 0o644); err != nil {
			return err
		}
		if err := c.startNode(c.options.directory, "nats", dataDirectory+".conf", environment...); err != nil {
			return err
		}
	}
	for account := range natsAccountCount {
		for nodeIndex, address := range clientAddresses {
			if c.publishers[account][nodeIndex], err = c.connectPublisher(ctx, address, account); err != nil {
				return err
			}
		}
	}
	// A stream request that arrives before the metadata group has a leader is dropped without a reply.
	return retryUntilSuccess(ctx, func() error {
		_, err := c.publishers[0][0].connection.Request("$JS.API.STREAM.NAMES", nil, retryDelay)
		return err
	})
}

func (c *natsCluster) connectPublisher(ctx context.Context, address string, account int) (*natsPublisher, error) {
	publisher := &natsPublisher{replyPrefix: nats.NewInbox() + "."}
	err := retryUntilSuccess(ctx, func() (err error) {
		publisher.connection, err = nats.Connect(address, nats.UserInfo(fmt.Sprintf("a%d", account), "bench"), nats.MaxReconnects(-1))
		return err
	})
	if err != nil {
		return nil, err
	}
	_, err = publisher.connection.Subscribe(publisher.replyPrefix+"*", func(reply *nats.Msg) {
		var acknowledgement struct {
			Sequence uint64    `json:"seq"`
			Error    *struct{} `json:"error"`
		}
		id, err := strconv.ParseUint(reply.Subject[len(publisher.replyPrefix):], 36, 64)
		if err == nil && json.Unmarshal(reply.Data, &acknowledgement) == nil && acknowledgement.Error == nil && acknowledgement.Sequence > 0 {
			c.options.onAcknowledged(appendID(id), acknowledgement.Sequence-1)
		}
	})
	return publisher, err
}

func (c *natsCluster) createStream(ctx context.Context, logIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, natsRequestTimeout)
	defer cancel()
	publishers, name := &c.publishers[logIndex%natsAccountCount], fmt.Sprintf("log-%d", logIndex)
	manager, err := jetstream.New(publishers[logIndex%nodeCount].connection)
	if err != nil {
		return err
	}
	stream, err := manager.CreateStream(ctx, jetstream.StreamConfig{Name: name, Replicas: nodeCount, Storage: jetstream.FileStorage, AllowDirect: true})
	if err != nil {
		return fmt.Errorf("create stream %s: %w", name, err)
	}
	group := stream.CachedInfo().Cluster
	if group == nil || !slices.Contains(natsServerNames, group.Leader) {
		return fmt.Errorf("stream %s has no leader", name)
	}
	c.streams[logIndex] = natsStream{name: name, publisher: publishers[slices.Index(natsServerNames, group.Leader)]}
	return nil
}

// submitAppend sends what jetstream's PublishAsync sends, without its table of pending acknowledgements.
func (c *natsCluster) submitAppend(id appendID, logIndex int, value []byte, _ time.Time) {
	stream := &c.streams[logIndex]
	_ = stream.publisher.connection.PublishRequest(stream.name, stream.publisher.replyPrefix+strconv.FormatUint(uint64(id), 36), value)
}

// readPage uses a batched direct get, which any replica may answer.
func (c *natsCluster) readPage(ctx context.Context, logIndex int, offset uint64) (values [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, natsRequestTimeout)
	defer cancel()
	stream := &c.streams[logIndex]
	subscription, err := stream.publisher.connection.SubscribeSync(nats.NewInbox())
	if err != nil {
		return nil, err
	}
	defer func() { _ = subscription.Unsubscribe() }()
	request := fmt.Appendf(nil, `{"seq":%d,"next_by_subj":%q,"batch":1000,"max_bytes":%d}`, offset+1, stream.name, 1<<20)
	if err := stream.publisher.connection.PublishRequest("$JS.API.DIRECT.GET."+stream.name, subscription.Subject, request); err != nil {
		return nil, err
	}
	for {
		message, err := subscription.NextMsgWithContext(ctx)
		if err != nil {
			return nil, err
		}
		status := message.Header.Get("Status")
		if status == "204" || status == "404" {
			return values, nil
		}
		if sequence, expected := message.Header.Get("Nats-Sequence"), strconv.FormatUint(offset+uint64(len(values))+1, 10); sequence != expected {
			return nil, fmt.Errorf("read sequence %q with status %q, expected %s", sequence, status, expected)
		}
		values = append(values, message.Data)
	}
}

func (c *natsCluster) stop() {
	c.killNodes()
	for _, publishers := range c.publishers {
		for _, publisher := range publishers {
			if publisher != nil {
				publisher.connection.Close()
			}
		}
	}
}
