package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

const dragonboatConnectionsPerNode = 4

// dragonboatCluster has one Raft group per log, and proposes at each group's leader.
type dragonboatCluster struct {
	nodeProcesses
	*batcher
	options     clusterOptions
	addresses   []string
	connections [nodeCount][dragonboatConnectionsPerNode]*frameConnection
	// leaders has the node index for each log. A follower forwards proposals, so a stale value still works.
	leaders []int
}

func startDragonboat(ctx context.Context, system *system, options clusterOptions) (cluster, error) {
	c := &dragonboatCluster{options: options, leaders: make([]int, options.logCount)}
	c.batcher = startBatcher(options, c.submitBatch)
	err := c.startNodes(ctx, system)
	if err == nil {
		err = forEachIndex(ctx, options.logCount, 16, func(ctx context.Context, logIndex int) error {
			return retryUntilSuccess(ctx, func() error {
				reply, err := c.callNode(0, frame{kind: frameFindLeader, logIndex: logIndex})
				c.leaders[logIndex] = int(reply.argument)
				return err
			})
		})
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *dragonboatCluster) startNodes(ctx context.Context, system *system) error {
	// Dragonboat reads this file from its working directory. The last two queues are allocated for each replica.
	softSettings := fmt.Appendf(nil, `{"SendQueueLength":%d,"ReceiveQueueLength":%d,"IncomingProposalQueueLength":%[2]d}`,
		system.dragonboatQueueLength, min(system.dragonboatQueueLength, max(1024, (1<<20)/c.options.logCount)))
	if err := os.WriteFile(filepath.Join(c.options.directory, "dragonboat-soft-settings.json"), softSettings, 0o644); err != nil {
		return err
	}
	clientAddresses, peerAddresses, err := findFreeAddresses()
	if err != nil {
		return err
	}
	c.addresses = clientAddresses
	for nodeIndex, address := range clientAddresses {
		configuration, err := json.Marshal(dragonboatNodeConfig{
			NodeIndex: nodeIndex, ClientAddress: address, PeerAddresses: peerAddresses, LogCount: c.options.logCount,
			RecordBytes: c.options.recordBytes, Tick: system.dragonboatTick,
			Directory: filepath.Join(c.options.directory, fmt.Sprintf("n%d", nodeIndex+1)),
		})
		if err != nil {
			return err
		}
		if err := c.startNode(system, c.options.directory, "dragonboat", string(configuration)); err != nil {
			return err
		}
	}
	for nodeIndex, address := range clientAddresses {
		// The reply shows that the node has started all its replicas.
		err := retryUntilSuccess(ctx, func() error {
			_, err := c.callNode(nodeIndex, frame{kind: frameFindLeader})
			return err
		})
		if err != nil {
			return err
		}
		for index := range dragonboatConnectionsPerNode {
			connection, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			c.connections[nodeIndex][index] = newFrameConnection(connection)
			go c.connections[nodeIndex][index].exchangeFrames(func(reply frame) { c.acknowledgeBatch(reply.id, reply.argument) })
		}
	}
	return nil
}

// callNode sends one request on a connection of its own.
func (c *dragonboatCluster) callNode(nodeIndex int, request frame) (frame, error) {
	connection, err := net.Dial("tcp", c.addresses[nodeIndex])
	if err != nil {
		return frame{}, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(2 * appendTimeout)); err != nil {
		return frame{}, err
	}
	if _, err := connection.Write(request.encode()); err != nil {
		return frame{}, err
	}
	reply, err := readFrame(connection)
	if err == nil && reply.kind == frameError {
		err = errors.New(string(reply.payload))
	}
	return reply, err
}

// submitBatch makes one proposal of the batch.
func (c *dragonboatCluster) submitBatch(id appendID, logIndex int, values []byte, deadline time.Time) {
	connection := c.connections[c.selectNode(c.leaders[logIndex], logIndex)][logIndex%dragonboatConnectionsPerNode]
	connection.sendFrame(frame{
		kind: frameAppend, logIndex: logIndex, id: id, argument: uint64(deadline.UnixNano()), payload: values,
	})
}

func (c *dragonboatCluster) readPage(_ context.Context, logIndex int, offset uint64) (result page, err error) {
	recordBytes := c.options.recordBytes
	reply, err := c.callNode(c.selectNode(c.leaders[logIndex],
		logIndex), frame{kind: frameRead, logIndex: logIndex, argument: offset * uint64(recordBytes)})
	if err != nil {
		return result, err
	}
	result.appendRecords(offset, reply.payload[:len(reply.payload)/recordBytes*recordBytes], recordBytes)
	return result, nil
}

// stop ends the connections' goroutines too, because their reads fail.
func (c *dragonboatCluster) stop() {
	c.killNodes()
	c.stopBatcher()
}
