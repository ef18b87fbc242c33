package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"
)

const dragonboatConnectionsPerNode = 4

// dragonboatCluster has one Raft group per log, and proposes at each group's leader.
type dragonboatCluster struct {
	nodeProcesses
	options     clusterOptions
	addresses   []string
	connections [nodeCount][dragonboatConnectionsPerNode]*frameConnection
	// leaders has the node index for each log. A follower forwards proposals, so a stale value still works.
	leaders []int
}

func startDragonboat(ctx context.Context, options clusterOptions) (cluster, error) {
	c := &dragonboatCluster{options: options, leaders: make([]int, options.logCount)}
	err := c.startNodes(ctx)
	if err == nil {
		err = forEachLog(ctx, options.logCount, 16, func(ctx context.Context, logIndex int) error {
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

func (c *dragonboatCluster) startNodes(ctx context.Context) error {
	clientAddresses, peerAddresses, err := findFreeAddresses()
	if err != nil {
		return err
	}
	c.addresses = clientAddresses
	for nodeIndex, address := range clientAddresses {
		configuration, err := json.Marshal(dragonboatNodeConfig{
			NodeIndex: nodeIndex, ClientAddress: address, PeerAddresses: peerAddresses, LogCount: c.options.logCount,
			Directory: filepath.Join(c.options.directory, fmt.Sprintf("n%d", nodeIndex+1)),
		})
		if err != nil {
			return err
		}
		if err := c.startNode(c.options.directory, "dragonboat", string(configuration)); err != nil {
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
			go c.connections[nodeIndex][index].exchangeFrames(func(reply frame) { c.options.onAcknowledged(reply.id, reply.argument) })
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

func (c *dragonboatCluster) submitAppend(id appendID, logIndex int, value []byte, deadline time.Time) {
	connection := c.connections[c.leaders[logIndex]][logIndex%dragonboatConnectionsPerNode]
	connection.sendFrame(frame{kind: frameAppend, logIndex: logIndex, id: id, argument: uint64(deadline.UnixNano()), payload: value})
}

func (c *dragonboatCluster) readPage(_ context.Context, logIndex int, offset uint64) ([][]byte, error) {
	recordBytes := c.options.recordBytes
	reply, err := c.callNode(c.leaders[logIndex], frame{kind: frameRead, logIndex: logIndex, argument: offset * uint64(recordBytes)})
	if err != nil {
		return nil, err
	}
	return slices.Collect(slices.Chunk(reply.payload[:len(reply.payload)/recordBytes*recordBytes], recordBytes)), nil
}

// stop ends the connections' goroutines too, because their reads fail.
func (c *dragonboatCluster) stop() { c.killNodes() }
