package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/backup"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/kafka"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/filelimit"
	"github.com/saltmarsh/weir/internal/sys/goruntime"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const stopTimeout = 10 * time.Second

// ErrTerminated, as the cause with which Run's context is cancelled, requests leadership transfers before
// the node stops.
var ErrTerminated = errors.New("termination requested")

// Host is what a node uses of its machine and process.
type Host struct {
	FS      vfs.FS
	Network socket.Network
	// LookupHost is that of cluster.Config.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// GetVersionLimit is that of cluster.Config.
	GetVersionLimit func() ids.ClusterVersion
	// Descriptors limits the node's open files and connections.
	Descriptors filelimit.Budget
	// Seed, ThreadCount, HeapUsagePercent and IsStarved are those of node.Config.
	Seed             uint64
	ThreadCount      int
	HeapUsagePercent func() int64
	IsStarved        func() bool
	// Cores, unless nil, limits the work for clients to the idle CPU time.
	Cores cpusched.Cores
	// AWS is how the node signs its requests to a bucket.
	AWS backup.AWS
	// Collectors provide the metrics of the process.
	Collectors []prometheus.Collector
	// Exit ends the process at once. Abort does so for a node that has not stopped within stopTimeout.
	Exit, Abort func()
}

// Run serves until ctx ends or the node fails. It adapts the runtime's heap and threads to the node, so a process
// calls it once.
func Run(ctx context.Context, settings config.Node, output *LogOutput) (err error) {
	if err := settings.Validate(); err != nil {
		return err
	}
	if settings.Name == "" {
		settings.Name, err = os.Hostname()
		if err != nil {
			return fmt.Errorf("no --name given, and the host name is unknown: %w", err)
		}
	}
	logger := output.logger.With("node", settings.Name)
	descriptors, err := filelimit.ReadBudget()
	if err != nil {
		return err
	}
	descriptors.GrowTable()
	threadCount := goruntime.StartThreadGovernor(ctx)
	heapUsage := goruntime.Configure(int64(settings.MemoryLimit))
	network := socket.NewResolvingNetwork(socket.OS, net.DefaultResolver.LookupHost)
	// The node calls itself by that name, also during a DNS outage.
	go func() { _, _ = network.LookupHost(ctx, settings.AdvertiseHost) }()
	return RunOnHost(ctx, Host{
		FS:               vfs.WithDescriptorRetry(vfs.OS, logger),
		AWS:              backup.LoadAWS(os.Getenv),
		Descriptors:      descriptors,
		Network:          network,
		LookupHost:       network.LookupHost,
		ThreadCount:      threadCount,
		HeapUsagePercent: heapUsage.GetPercent,
		IsStarved:        goruntime.StartStarvationMeter(ctx),
		Cores:            goruntime.StartCoreMeter(ctx, threadCount),
		Collectors: []prometheus.Collector{
			collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		},
		Exit:  func() { os.Exit(1) },
		Abort: func() { abortProcess(logger, output) },
	}, settings, logger)
}

// RunOnHost is Run without any effect on the process outside host. settings must be valid and have a name.
func RunOnHost(ctx context.Context, host Host, settings config.Node, logger *slog.Logger) (err error) {
	var certificates *security.Certificates
	if settings.CertificateDirectory != "" {
		certificates, err = security.LoadCertificates(settings.CertificateDirectory)
		if err != nil {
			return fmt.Errorf("--certs-dir: %w", err)
		}
		watchContext, stopWatching := context.WithCancel(ctx)
		defer stopWatching()
		go certificates.Watch(watchContext, logger)
	} else if settings.AllowInsecureNetwork {
		logger.Warn("running with --insecure: anyone who can reach this node can read, write and delete every log")
	}

	// Injected faults concern the node's own disk and its cluster's network, and not the object store.
	stores, err := newStoreOpener(ctx, host, settings)
	if err != nil {
		return err
	}
	if settings.FaultInjection {
		host.Network = socket.NewFaultyNetwork(host.Network)
	}
	grpcListener, err := host.Network.Listen(settings.Address)
	if err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	defer grpcListener.Close()
	httpListener, err := host.Network.Listen(settings.HTTPAddress)
	if err != nil {
		return fmt.Errorf("--http-address: %w", err)
	}
	defer httpListener.Close()
	var kafkaListener net.Listener
	if settings.KafkaAddress != "" {
		kafkaListener, err = host.Network.Listen(settings.KafkaAddress)
		if err != nil {
			return fmt.Errorf("--kafka-address: %w", err)
		}
		defer kafkaListener.Close()
		host.Descriptors = host.Descriptors.AddKafkaListener()
	}

	clusterConfig := newClusterConfig(settings, certificates, logger)
	host.applyTo(&clusterConfig)
	notices := new(server.LeaderNotices)
	clusterConfig.Node.OnLeadership = notices.Add
	tiering := backup.NewTiering(int64(settings.MemoryLimit), backup.EvictionPolicy{
		LocalHistoryBytes: int64(settings.LocalHistoryBytes), SegmentBytes: uint64(settings.SegmentBytes),
	})
	defer tiering.Close()
	clusterConfig.Node.Objects = tiering
	if stores.URL != "" {
		clusterConfig.Node.Uploads = tiering.UploadRequester()
		clusterConfig.Node.IsStoreLost = tiering.IsStoreLost
	}
	member, err := cluster.Open(clusterConfig)
	if err != nil {
		return err
	}
	go writeDirtyPages(host.FS, settings.DataDirectory)
	stopWatchdog := time.AfterFunc(math.MaxInt64, host.Abort)
	defer stopWatchdog.Stop()
	defer func() { err = errors.Join(err, member.Close()) }()
	auditLog := audit.New(host.FS, settings.DataDirectory, settings.Name, logger)
	defer auditLog.Close()

	serveContext, stopServing := context.WithCancel(context.Background())
	defer stopServing()
	serveResult := make(chan error, 1)
	servers, serveContext := errgroup.WithContext(serveContext)
	backups := backup.New(member, stores, int64(settings.MemoryLimit), logger)
	backups.ConnectTiering(tiering)
	// The node does not wait for these goroutines, because a call to a hung directory cannot be interrupted.
	go backups.Run(serveContext)
	clientServer := newServer(host, settings, member, backups, certificates, notices, auditLog, logger)
	servers.Go(func() error {
		admin.CopyAuditEvents(serveContext, member, auditLog)
		return nil
	})
	servers.Go(func() error { return clientServer.Serve(serveContext, grpcListener, httpListener) })
	if kafkaListener != nil {
		gateway := clientServer.NewGateway(host.Descriptors.KafkaConnections)
		kafkaServer := newKafkaServer(settings, member, gateway, certificates, logger)
		servers.Go(func() error { return kafkaServer.Serve(serveContext, kafkaListener) })
	}
	go func() { serveResult <- servers.Wait() }()
	logger.Info("listening", "address", settings.Address, "peer_address", settings.PeerAddress, "http_address", settings.HTTPAddress,
		"kafka_address", settings.KafkaAddress, "tls", certificates != nil)

	select {
	case err = <-serveResult:
		return err
	case err = <-member.Failed():
	case <-ctx.Done():
		if errors.Is(context.Cause(ctx), ErrTerminated) {
			transferLeaderships(member, settings, logger)
		}
	}
	logger.Info("stopping")
	stopWatchdog.Reset(stopTimeout)
	stopServing()
	return errors.Join(err, <-serveResult)
}

func (h Host) applyTo(config *cluster.Config) {
	config.FS = h.FS
	config.LookupHost = h.LookupHost
	config.GetVersionLimit = h.GetVersionLimit
	var meter socket.DistanceMeter
	config.GetDistance = meter.Distance
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := h.dialGRPC(ctx, address)
		if err == nil {
			meter.RecordConnection(address, connection)
		}
		return connection, err
	}))
	config.Node.Network = h.Network
	config.Node.MaxStoreFiles = h.Descriptors.StoreFiles
	config.Node.Seed = h.Seed
	config.Node.ThreadCount = h.ThreadCount
	config.Node.HeapUsagePercent = h.HeapUsagePercent
	config.Node.IsStarved = h.IsStarved
}

func (h Host) dialGRPC(ctx context.Context, address string) (net.Conn, error) {
	connection, err := h.Network.Dial(ctx, address)
	socket.SetUserTimeout(connection, weirv1.KeepaliveTimeout)
	return connection, err
}

// writeDirtyPages writes what other programs, such as a build or an installer, have left in the page cache of the file
// system of directory. The first checkpoint's syncfs would write it instead, and stall the WAL under load.
func writeDirtyPages(fileSystem vfs.FS, directory string) {
	_ = fileSystem.SyncAll(directory) // Nothing depends on it, and each file reports its own write errors.
}

// abortProcess ends a process that cannot stop in order, such as one whose disk hangs. It is as safe as a crash.
func abortProcess(logger *slog.Logger, output *LogOutput) {
	logger.Error("the node did not stop in time; its goroutines follow", "timeout", stopTimeout)
	_ = pprof.Lookup("goroutine").WriteTo(output, 1)
	output.Flush()
	os.Exit(1)
}

func newClusterConfig(settings config.Node, certificates *security.Certificates, logger *slog.Logger) cluster.Config {
	joinAddresses, _ := config.NormalizeAddresses(settings.Join) // Validate has checked them.
	clusterConfig := cluster.Config{
		Name:                    settings.Name,
		Zone:                    settings.Zone,
		DataDirectory:           settings.DataDirectory,
		Address:                 settings.AdvertisedAddress(settings.Address),
		PeerAddress:             settings.AdvertisedAddress(settings.PeerAddress),
		HTTPAddress:             settings.AdvertisedAddress(settings.HTTPAddress),
		Join:                    joinAddresses,
		LendAfter:               settings.LendAfter,
		RepairAfter:             settings.RepairAfter,
		TrustsVersion1Directory: settings.TrustsVersion1Directory,
		Logger:                  logger,
		Node: node.Config{
			PeerAddress:           settings.PeerAddress,
			BacklogLimitBytes:     int64(settings.BacklogLimitBytes),
			BacklogLimitEntries:   settings.BacklogLimitEntries,
			MemoryLimit:           int64(settings.MemoryLimit),
			MaxAppendBytes:        int(settings.MaxAppendBytes),
			SegmentBytes:          uint64(settings.SegmentBytes),
			IgnoresBackup:         settings.ObjectStore.URL == config.NoObjectStore,
			ThrottleWriters:       settings.ThrottleWriters,
			AdvertisedPeerAddress: settings.AdvertisedAddress(settings.PeerAddress),
			FaultInjection:        settings.FaultInjection,
			Logger:                logger,
		},
	}
	if settings.KafkaAddress != "" {
		clusterConfig.KafkaAddress = settings.AdvertisedAddress(settings.KafkaAddress)
	}
	if certificates != nil {
		clusterConfig.Node.PeerTLS = certificates.NewPeerConfig()
		clusterConfig.DialOptions = []grpc.DialOption{
			grpc.WithTransportCredentials(credentials.NewTLS(certificates.NewPeerConfig())),
		}
	}
	return clusterConfig
}

func newServer(host Host, settings config.Node, member *cluster.Cluster, backups *backup.Service,
	certificates *security.Certificates, notices *server.LeaderNotices, auditLog *audit.Log, logger *slog.Logger,
) *server.Server {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(host.Collectors...)
	cpu := cpusched.New(host.Cores)
	metrics.MustRegister(backups, member, cpu)
	adminService := admin.New(member)
	adminService.Exit = host.Exit
	adminService.Backup = backups
	adminService.Audit = auditLog
	metrics.MustRegister(adminService.NewUsageCollector())
	adminService.Network, _ = host.Network.(*socket.FaultyNetwork)
	adminService.Version = ReadVersion()
	if certificates != nil {
		adminService.RequireTokens = true
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "weir_certificate_expiry_timestamp_seconds", Help: "Unix time at which the TLS certificate of the node, or its CA, expires.",
		}, func() float64 { return float64(certificates.Expiry().Unix()) }))
	}
	clientServer := server.New(server.Config{
		Cluster: member,
		LocalNode: func() server.Node {
			if localNode := member.Node(); localNode != nil {
				return localNode
			}
			return nil
		},
		Network:            host.Network,
		Outcomes:           adminService.Outcomes,
		ThreadCount:        host.ThreadCount,
		CPU:                cpu,
		LeaderNotices:      notices,
		Audit:              auditLog,
		Admin:              adminService,
		Certificates:       certificates,
		Metrics:            metrics,
		MaxAppendBytes:     int(settings.MaxAppendBytes),
		MemoryBytes:        int64(settings.MemoryLimit),
		MaxGRPCConnections: host.Descriptors.GRPCConnections,
		MaxHTTPConnections: host.Descriptors.HTTPConnections,
		Logger:             logger,
	})
	weirv1.RegisterAuditCopyServiceServer(clientServer.GRPCServer(), admin.AuditCopyService{Log: auditLog})
	member.Register(clientServer.GRPCServer())
	return clientServer
}

func newKafkaServer(settings config.Node, member *cluster.Cluster, gateway *server.Gateway,
	certificates *security.Certificates, logger *slog.Logger,
) *kafka.Server {
	kafkaConfig := kafka.Config{
		Cluster: member, Gateway: gateway, Logger: logger,
		MaxAppendBytes: int(settings.MaxAppendBytes),
		BufferBytes:    budget.GatewayDecodedRequests.ComputeBytes(int64(settings.MemoryLimit)),
		GroupBytes:     budget.ConsumerGroups.ComputeBytes(int64(settings.MemoryLimit)),

		AutomaticPartitionCount: settings.KafkaAutomaticPartitions,
	}
	if certificates != nil {
		kafkaConfig.TLS = certificates.NewHTTPConfig()
	}
	return kafka.New(kafkaConfig)
}

func transferLeaderships(member *cluster.Cluster, settings config.Node, logger *slog.Logger) {
	ctx, cancel := context.WithTimeout(context.Background(), settings.ShutdownTimeout)
	defer cancel()
	logger.Info("transferring leaderships")
	if err := member.TransferLeaderships(ctx); err != nil {
		logger.Warn("stopping with leaderships left, whose logs will elect new leaders", "error", err)
	}
}
