//go:build linux

// Command controller measures what the controller of a large cluster costs the node that runs it. Five real nodes on
// one core each hold the catalog and serve appends. All other nodes are a model. See bench/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

const (
	realNodeCount = 5
	zipfExponent  = 0.5
	recordBytes   = 1024
	// One in activeLogDivisor logs gets appends, and one in lostNodeDivisor nodes is lost.
	activeLogDivisor = 10
	lostNodeDivisor  = 20
)

var zones = []string{"a", "b", "c"}

type settings struct {
	binary, dataDirectory, profileDirectory string
	nodeCount, logCount, ratePerNode        int
	// stepDuration is the time that one row of the output covers.
	stepDuration  time.Duration
	idleStepCount int
	// maxLossStepCount ends the benchmark before the repair does.
	maxLossStepCount int
	losesZone        bool
}

func main() {
	var s settings
	flag.StringVar(&s.binary, "binary", "", "weir executable; by default it is built")
	flag.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "existing directory for the real nodes' files")
	flag.StringVar(&s.profileDirectory, "profile-dir", "", "existing directory for the controller's profiles")
	flag.IntVar(&s.nodeCount, "nodes", 996, "number of modelled nodes")
	flag.IntVar(&s.logCount, "logs", 100_000, "number of modelled logs")
	flag.IntVar(&s.ratePerNode, "rate", 1000, "appends per second and node")
	flag.DurationVar(&s.stepDuration, "step", 10*time.Second, "time that one row covers")
	flag.IntVar(&s.idleStepCount, "idle-steps", stepsPerPhase, "number of rows before the load")
	flag.IntVar(&s.maxLossStepCount, "loss-steps", 30, "most rows after the loss")
	flag.BoolVar(&s.losesZone, "lose-zone", false, "lose the controller's zone instead of a twentieth of the nodes")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, os.Stdout, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, output io.Writer, s settings) error {
	if s.nodeCount < lostNodeDivisor || s.logCount < activeLogDivisor*s.nodeCount {
		return fmt.Errorf("nodes=%d logs=%d, expected at least %d nodes and %d logs per node",
			s.nodeCount, s.logCount, lostNodeDivisor, activeLogDivisor)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directory, err := os.MkdirTemp(s.dataDirectory, "weir-controller-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	b := &benchmark{settings: s, output: output}
	b.cluster, err = startRealNodes(ctx, directory, s)
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	b.client, err = client.New(b.cluster.Addresses(), b.cluster.ClientOptions()...)
	if err != nil {
		return err
	}
	defer b.client.Close()
	// This creates the real logs, and gives the catalog the time to get its five voters.
	if _, err := loadgen.Run(ctx, b.client, b.newLoad(1)); err != nil {
		return err
	}
	b.model, err = startModel(ctx, b.cluster, s)
	if err != nil {
		return err
	}
	return b.runPhases(ctx)
}

// startRealNodes pins each node to one of the cores that this process may use.
func startRealNodes(ctx context.Context, directory string, s settings) (_ *devcluster.Cluster, err error) {
	if s.binary == "" {
		s.binary, err = devcluster.BuildBinary(ctx, directory)
	}
	var allowed unix.CPUSet
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return devcluster.Start(ctx, devcluster.Options{
		Binary: s.binary, Directory: directory, NodeCount: realNodeCount, Zones: zones, Secure: true,
		NodeArguments: []string{fmt.Sprint("--repair-after=", stepsPerPhase*s.stepDuration)},
		CommandPrefix: func(index int) []string { return []string{"taskset", "-c", cores[index%len(cores)]} },
	})
}

// startModel adds the modelled nodes and logs to cluster, and serves for them until ctx ends.
func startModel(ctx context.Context, cluster *devcluster.Cluster, s settings) (*model, error) {
	founder := cluster.Nodes[0]
	certificates, certificateErr := security.LoadCertificates(founder.CertificateDirectory)
	encoded, readErr := os.ReadFile(founder.DataDirectory + "/" + datadir.CatalogFileName)
	state, decodeErr := catalog.DecodeState(encoded)
	if err := errors.Join(certificateErr, readErr, decodeErr); err != nil {
		return nil, err
	}
	clients := map[string]clusterv1.ClusterServiceClient{}
	for _, node := range cluster.Nodes {
		connection, err := grpc.NewClient("passthrough:///"+node.Address,
			grpc.WithTransportCredentials(credentials.NewTLS(certificates.NewPeerConfig())),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		clients[node.Name] = clusterv1.NewClusterServiceClient(connection)
	}
	m := &model{
		cache: catalogsync.NewCache(), lastNodeID: realNodeCount + ids.NodeID(s.nodeCount), baselines: map[ids.NodeID]*controller.ReportBaseline{},
		lostNodes: map[ids.NodeID]bool{}, leaders: map[ids.LogID]leadership{}, rates: map[ids.LogID]float64{},
	}
	m.cache.InstallState(state)
	m.client = catalogsync.NewClient(catalogsync.Config{
		Cache:           m.cache,
		FindLocalLeader: func() ids.NodeID { return 0 },
		DialNode: func(id ids.NodeID) (catalogsync.NodeClient, error) {
			if id > realNodeCount {
				return catalogsync.NodeClient{}, fmt.Errorf("node ID %d is modelled", id)
			}
			return catalogsync.NodeClient{
				ClusterServiceClient: clients[m.cache.State().NodeName(id)],
				Recipient:            &clusterv1.Recipient{ClusterId: state.ClusterID, NodeId: uint32(id)},
			}, nil
		},
	})
	if _, err := m.client.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(certificates.NewGRPCConfig())))
	clusterv1.RegisterClusterServiceServer(server, m)
	context.AfterFunc(ctx, server.Stop)
	go m.followCatalog(ctx)
	if err := m.addNodes(ctx, server, s.nodeCount); err != nil {
		return nil, err
	}
	return m, m.addLogs(ctx, s.logCount)
}
