package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/raftio"
	"github.com/lni/dragonboat/v4/statemachine"
)

type dragonboatNodeConfig struct {
	NodeIndex     int
	ClientAddress string
	PeerAddresses []string
	Directory     string
	LogCount      int
	RecordBytes   int
	// Tick times 10 is the election timeout, which Dragonboat randomizes up to its double.
	Tick time.Duration
}

// createMultiplexedTan opens Dragonboat's log store in the mode that its authors advise for thousands of
// groups. The pinned version does not export that mode, and the other preallocates 64 MiB per replica.
//
//go:linkname createMultiplexedTan github.com/lni/dragonboat/v4/internal/tan.multiplexLogFactory.Create
func createMultiplexedTan(config.NodeHostConfig, config.LogDBCallback, []string, []string) (raftio.ILogDB, error)

type multiplexedTanFactory struct{ config.LogDBFactory }

func (multiplexedTanFactory) Create(
	host config.NodeHostConfig, callback config.LogDBCallback, directories, walDirectories []string,
) (raftio.ILogDB, error) {
	return createMultiplexedTan(host, callback, directories, walDirectories)
}

func runDragonboatNode(configuration string) error {
	var settings dragonboatNodeConfig
	if err := json.Unmarshal([]byte(configuration), &settings); err != nil {
		return err
	}
	// The port is bound first, so that no outgoing connection takes it while the replicas start.
	listener, err := net.Listen("tcp", settings.ClientAddress)
	if err != nil {
		return err
	}
	for _, name := range []string{"raft", "rsm", "dragonboat", "transport", "logdb", "tan", "config"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir:    filepath.Join(settings.Directory, "raft"),
		RTTMillisecond: uint64(settings.Tick.Milliseconds()),
		RaftAddress:    settings.PeerAddresses[settings.NodeIndex],
		Expert: config.ExpertConfig{
			LogDBFactory: multiplexedTanFactory{tan.Factory}, LogDB: config.GetTinyMemLogDBConfig(),
		},
	})
	if err != nil {
		return err
	}
	err = forEachIndex(context.Background(), settings.LogCount, 16, func(_ context.Context, logIndex int) error {
		return startDragonboatReplica(host, &settings, logIndex)
	})
	if err != nil {
		return err
	}
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return err
		}
		connection := newFrameConnection(accepted)
		go connection.exchangeFrames(func(request frame) { serveDragonboatRequest(host, connection, request) })
	}
}

func startDragonboatReplica(host *dragonboat.NodeHost, settings *dragonboatNodeConfig, logIndex int) error {
	file, err := os.Create(filepath.Join(settings.Directory, strconv.Itoa(logIndex)))
	if err != nil {
		return err
	}
	members := make(map[uint64]dragonboat.Target)
	for nodeIndex, address := range settings.PeerAddresses {
		members[uint64(nodeIndex+1)] = address
	}
	createStateMachine := func(_, _ uint64) statemachine.IOnDiskStateMachine {
		return &fileStateMachine{file: file, recordBytes: int64(settings.RecordBytes)}
	}
	return host.StartOnDiskReplica(members, false, createStateMachine, config.Config{
		ShardID: uint64(logIndex + 1), ReplicaID: uint64(settings.NodeIndex + 1),
		ElectionRTT: 10, HeartbeatRTT: 2, CheckQuorum: true, PreVote: true,
		SnapshotEntries: 500_000, CompactionOverhead: 500_000, MaxInMemLogSize: uint64(max(64<<20,
			2<<30/settings.LogCount)),
	})
}

func serveDragonboatRequest(host *dragonboat.NodeHost, connection *frameConnection, request frame) {
	shardID := uint64(request.logIndex + 1)
	var reply frame
	var err error
	switch request.kind {
	case frameAppend:
		proposeAppend(host, connection, shardID, request)
		return
	case frameRead:
		ctx, cancel := context.WithTimeout(context.Background(), appendTimeout)
		defer cancel()
		var contents any
		contents, err = host.SyncRead(ctx, shardID, int64(request.argument))
		reply.payload, _ = contents.([]byte)
	case frameFindLeader:
		leaderID, _, isKnown, _ := host.GetLeaderID(shardID)
		reply.argument = leaderID - 1
		if !isKnown {
			err = fmt.Errorf("shard %d has no leader", shardID)
		}
	}
	reply.kind = request.kind
	if err != nil {
		reply = frame{kind: frameError, payload: []byte(err.Error())}
	}
	connection.sendFrame(reply)
}

// proposeAppend retries a busy group until the append's deadline. It replies only on success.
func proposeAppend(host *dragonboat.NodeHost, connection *frameConnection, shardID uint64, request frame) {
	for deadline := time.Unix(0, int64(request.argument)); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		proposal, err := host.Propose(host.GetNoOPSession(shardID), request.payload, appendTimeout)
		if errors.Is(err, dragonboat.ErrSystemBusy) {
			continue
		}
		if err == nil {
			id := request.id
			go func() {
				if result := <-proposal.ResultC(); result.Completed() {
					connection.sendFrame(frame{kind: frameAppend, id: id, argument: result.GetResult().Value})
				}
				proposal.Release()
			}()
		}
		return
	}
}
