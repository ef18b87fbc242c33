package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsRequestTimeout = 10 * time.Second

var natsServerNames = []string{"n1", "n2", "n3"}

// natsCluster has one file-backed stream per log, and publishes at each stream's leader. A batch is one
// message, so an offset is the message's index times maxBatchRecords plus the record's index in the message.
type natsCluster struct {
	nodeProcesses
	*batcher
	system  *system
	options clusterOptions
	// publishers is indexed by account and then by node.
	publishers [][nodeCount]*natsPublisher
	streams    []natsStream
}

type natsPublisher struct {
	connection  *nats.Conn
	replyPrefix string
}

type natsStream struct {
	name        string
	leaderIndex int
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

func startNATS(ctx context.Context, system *system, options clusterOptions) (cluster, error) {
	c := &natsCluster{
		system: system, options: options, streams: make([]natsStream, options.logCount),
		publishers: make([][nodeCount]*natsPublisher, system.natsAccountCount),
	}
	c.batcher = startBatcher(options, c.submitBatch)
	err := c.startServers(ctx)
	if err == nil {
		err = forEachIndex(ctx, options.logCount, 64, func(ctx context.Context, logIndex int) error {
			return retryUntilSuccess(ctx, func() error { return c.createStream(ctx, logIndex) })
		})
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *natsCluster) startServers(ctx context.Context) error {
	clientAddresses, peerAddresses, err := findFreeAddresses()
	if err != nil {
		return err
	}
	syncSetting := ""
	if c.system.name == "nats-fsync" {
		syncSetting = "sync_interval: always"
	}
	var accountNames []string
	var accounts strings.Builder
	for account := range c.publishers {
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
		if err := c.startNode(c.system, c.options.directory, "nats", dataDirectory+".conf"); err != nil {
			return err
		}
	}
	for account := range c.publishers {
		for nodeIndex, address := range clientAddresses {
			c.publishers[account][nodeIndex], err = c.connectPublisher(ctx, address, account)
			if err != nil {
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
		publisher.connection, err = nats.Connect(address, nats.UserInfo(fmt.Sprintf("a%d", account),
			"bench"), nats.MaxReconnects(-1),
			nats.WriteBufferSize(frameBufferBytes))
		return err
	})
	if err != nil {
		return nil, err
	}
	subscription, err := publisher.connection.Subscribe(publisher.replyPrefix+"*", func(reply *nats.Msg) {
		c.handleReply(reply.Subject[len(publisher.replyPrefix):], reply.Data)
	})
	if err != nil {
		return nil, err
	}
	return publisher, subscription.SetPendingLimits(-1, -1)
}

// handleReply ignores errors, whose sequence is 0 or absent.
func (c *natsCluster) handleReply(idText string, reply []byte) {
	id, err := strconv.ParseUint(idText, 36, 64)
	if sequence := findJSONNumber(reply, `"seq":`); err == nil && sequence > 0 {
		c.acknowledgeBatch(appendID(id), (sequence-1)*maxBatchRecords)
	}
}

// findJSONNumber returns the number after key, or 0. With encoding/json the client would limit the rate.
func findJSONNumber(text []byte, key string) (number uint64) {
	_, digits, _ := bytes.Cut(text, []byte(key))
	for ; len(digits) > 0 && digits[0] >= '0' && digits[0] <= '9'; digits = digits[1:] {
		number = 10*number + uint64(digits[0]-'0')
	}
	return number
}

func (c *natsCluster) createStream(ctx context.Context, logIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, natsRequestTimeout)
	defer cancel()
	publishers := &c.publishers[logIndex%len(c.publishers)]
	name := fmt.Sprintf("log-%d", logIndex)
	manager, err := jetstream.New(publishers[logIndex%nodeCount].connection)
	if err != nil {
		return err
	}
	stream, err := manager.CreateStream(ctx, jetstream.StreamConfig{
		Name: name, Replicas: nodeCount, Storage: jetstream.FileStorage, AllowDirect: true,
	})
	if err != nil {
		return fmt.Errorf("create stream %s: %w", name, err)
	}
	group := stream.CachedInfo().Cluster
	if group == nil || !slices.Contains(natsServerNames, group.Leader) {
		return fmt.Errorf("stream %s has no leader", name)
	}
	c.streams[logIndex] = natsStream{name: name, leaderIndex: slices.Index(natsServerNames, group.Leader)}
	return nil
}

func (c *natsCluster) selectPublisher(logIndex int) *natsPublisher {
	return c.publishers[logIndex%len(c.publishers)][c.selectNode(c.streams[logIndex].leaderIndex, logIndex)]
}

// submitBatch sends what jetstream's PublishAsync sends, without its table of pending acknowledgements.
func (c *natsCluster) submitBatch(id appendID, logIndex int, values []byte, _ time.Time) {
	publisher := c.selectPublisher(logIndex)
	_ = publisher.connection.PublishRequest(c.streams[logIndex].name,
		publisher.replyPrefix+strconv.FormatUint(uint64(id), 36), values)
}

// readPage uses a batched direct get, which any replica may answer.
func (c *natsCluster) readPage(ctx context.Context, logIndex int, offset uint64) (result page, err error) {
	ctx, cancel := context.WithTimeout(ctx, natsRequestTimeout)
	defer cancel()
	connection := c.selectPublisher(logIndex).connection
	name := c.streams[logIndex].name
	subscription, err := connection.SubscribeSync(nats.NewInbox())
	if err != nil {
		return result, err
	}
	defer func() { _ = subscription.Unsubscribe() }()
	sequence := (offset+maxBatchRecords-1)/maxBatchRecords + 1
	request := fmt.Appendf(nil, `{"seq":%d,"next_by_subj":%q,"batch":4000,"max_bytes":%d}`, sequence, name, 4<<20)
	if err := connection.PublishRequest("$JS.API.DIRECT.GET."+name, subscription.Subject, request); err != nil {
		return result, err
	}
	for ; ; sequence++ {
		message, err := subscription.NextMsgWithContext(ctx)
		if err != nil {
			return page{}, err
		}
		status := message.Header.Get("Status")
		if status == "204" || status == "404" {
			return result, nil
		}
		if actual := message.Header.Get("Nats-Sequence"); actual != strconv.FormatUint(sequence, 10) {
			return page{}, fmt.Errorf("read sequence %q with status %q, expected %d", actual, status, sequence)
		}
		result.appendRecords((sequence-1)*maxBatchRecords, message.Data, c.options.recordBytes)
	}
}

func (c *natsCluster) stop() {
	c.killNodes()
	defer c.stopBatcher()
	for _, publishers := range c.publishers {
		for _, publisher := range publishers {
			if publisher != nil {
				publisher.connection.Close()
			}
		}
	}
}
