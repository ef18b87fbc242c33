package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

const (
	fileFlagName     = "config"
	logLevelFlagName = "log-level"
)

// A node listens on PortsPerNode consecutive ports by default: gRPC, peer and HTTP.
const (
	DefaultBasePort = 7400
	PortsPerNode    = 3
)

const (
	minBacklogLimitBytes   = 2 * MiB
	minBacklogLimitEntries = 16
	minMemoryLimit         = 128 * MiB
	// minMemoryAppends is how many of the largest appends the memory limit must hold. Each stage has a copy of a few.
	minMemoryAppends    = 256
	maxSegmentBytes     = GiB
	maxAppendBytesLimit = 4 * MiB
)

// Node holds the settings of one node process.
type Node struct {
	Identity
	Settings
}

// Identity holds the settings that differ between the nodes of a cluster.
type Identity struct {
	Name                    string
	DataDirectory           string
	Address                 string
	PeerAddress             string
	HTTPAddress             string
	KafkaAddress            string
	AdvertiseHost           string
	Join                    []string
	CertificateDirectory    string
	AllowInsecureNetwork    bool
	TrustsVersion1Directory bool
}

const localHistoryFlagName = "local-history-bytes"

// Settings holds the settings that the nodes of a cluster can have in common.
type Settings struct {
	Zone                   string
	BacklogLimitBytes      ByteSize
	BacklogLimitEntries    int
	MemoryLimit            ByteSize
	MaxAppendBytes         ByteSize
	SegmentBytes           ByteSize
	LendAfter, RepairAfter time.Duration
	ShutdownTimeout        time.Duration
	ThrottleWriters        bool
	FaultInjection         bool
	LogLevel               slog.Level
	ObjectStore            ObjectStore
	// LocalHistoryBytes is negative unless it was set.
	LocalHistoryBytes ByteSize
	// KafkaAutomaticPartitions is kafka.Config.AutomaticPartitionCount.
	KafkaAutomaticPartitions int
}

// NewFlagSet returns the flags that set n, and sets n to the defaults.
func (n *Node) NewFlagSet() *pflag.FlagSet {
	flags := n.Settings.NewFlagSet()
	flags.StringVar(&n.Name, "name", "", "name of the node, unique in the cluster (default: the host name)")
	flags.StringVar(&n.DataDirectory, "data-dir", "weir-data", "directory that holds the node's data")
	flags.StringVar(&n.Address, "address", FormatLoopbackAddress(DefaultBasePort), "listen address for gRPC clients")
	flags.StringVar(&n.PeerAddress, "peer-address", FormatLoopbackAddress(DefaultBasePort+1),
		"listen address for other nodes")
	flags.StringVar(&n.HTTPAddress, "http-address", FormatLoopbackAddress(DefaultBasePort+2),
		"listen address for HTTP/JSON, health checks and metrics")
	flags.StringVar(&n.KafkaAddress, "kafka-address", "", "listen address for Kafka clients (default: none)")
	flags.StringVar(&n.AdvertiseHost, "advertise-host", "",
		"host by which clients and other nodes reach this node (default: the host of each listen address)")
	flags.StringSliceVar(&n.Join, "join", nil, "gRPC addresses of nodes of the cluster to join")
	flags.StringVar(&n.CertificateDirectory, "certs-dir", "",
		"`directory` with ca.crt, tls.crt and tls.key from 'weir certs create'; enables TLS and authentication on every listener")
	flags.BoolVar(&n.TrustsVersion1Directory, "trust-v0.1-directory", false,
		"for an upgrade from v0.1.0: state that the data directory was not restored, although its owner or mode has changed")
	flags.BoolVar(&n.AllowInsecureNetwork, "insecure", false,
		"allow listening beyond loopback without TLS and authentication")
	return flags
}

// NewFlagSet returns the flags that set s, and sets s to the defaults.
func (s *Settings) NewFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("node settings", pflag.ContinueOnError)
	s.BacklogLimitBytes = 64 * MiB
	s.MemoryLimit = budget.DefaultMemoryBytes
	s.MaxAppendBytes = MiB
	s.SegmentBytes = sequencer.DefaultSegmentBytes
	flags.String(fileFlagName, "", "YAML file whose keys are the names of node settings")
	flags.StringVar(&s.Zone, "zone", "", "failure domain of the node; a log's replicas are spread over zones")
	flags.Var(&s.BacklogLimitBytes, "backlog-limit-bytes",
		"most bytes that a replica holds beyond its durably applied index (at least 2MiB)")
	flags.IntVar(&s.BacklogLimitEntries, "backlog-limit-entries", 100_000,
		"most entries that a replica holds beyond its durably applied index")
	flags.Var(&s.MemoryLimit, memoryLimitFlagName, "memory budget of the node, from which its caches and buffers derive; "+
		"unless set, 7/8 of a container's limit, and otherwise at most 5/8 of the machine's memory")
	flags.Var(&s.MaxAppendBytes, "max-append-bytes",
		"largest append; at most 4MiB, half of --backlog-limit-bytes and 1/256 of --memory-limit")
	flags.Var(&s.SegmentBytes, "segment-bytes", "size at which the logs that the node leads seal a segment (64KiB to 1GiB)")
	flags.DurationVar(&s.LendAfter, "lend-after", 10*time.Second,
		"how long a node may be unable to vote before its logs get a spare replica elsewhere, which copies no history")
	flags.DurationVar(&s.RepairAfter, "repair-after", 5*time.Minute,
		"time after which the replicas of an unreachable node are replaced")
	flags.DurationVar(&s.ShutdownTimeout, "shutdown-timeout", 5*time.Second,
		"longest wait for leadership transfers after SIGTERM")
	flags.BoolVar(&s.ThrottleWriters, "throttle-writers", false,
		"slow the writers of a log whose recovering replica is not gaining on them: redundancy before availability")
	flags.BoolVar(&s.FaultInjection, "fault-injection", false, "accept the requests of 'weir fault'; for tests only")
	flags.IntVar(&s.KafkaAutomaticPartitions, "kafka-auto-create-partitions", 0,
		"partitions of a topic that a Kafka client creates by using its name (0: none is created)")
	s.ObjectStore.addFlags(flags)
	s.LocalHistoryBytes = -1
	flags.Var(&s.LocalHistoryBytes, localHistoryFlagName,
		"most uploaded history that the node keeps on its disk (default: half of the space that nothing else uses)")
	flags.Lookup(localHistoryFlagName).DefValue = ""
	flags.TextVar(&s.LogLevel, logLevelFlagName, slog.LevelInfo,
		"lowest `level` of diagnostic messages: debug, info, warn or error")
	return flags
}

// Validate reports every setting that is out of range.
func (s *Settings) Validate() error {
	var errs []error
	if s.BacklogLimitBytes < minBacklogLimitBytes {
		errs = append(errs,
			fmt.Errorf("backlog-limit-bytes=%v is below the minimum %v", s.BacklogLimitBytes, minBacklogLimitBytes))
	} else if upperBound := min(s.BacklogLimitBytes/2, maxAppendBytesLimit); s.MaxAppendBytes < KiB || s.MaxAppendBytes > upperBound {
		errs = append(errs,
			fmt.Errorf("max-append-bytes=%v must be between %v and %v with backlog-limit-bytes=%v",
				s.MaxAppendBytes, KiB, upperBound, s.BacklogLimitBytes))
	}
	if s.BacklogLimitEntries < minBacklogLimitEntries {
		errs = append(errs,
			fmt.Errorf("backlog-limit-entries=%d is below the minimum %d",
				s.BacklogLimitEntries, minBacklogLimitEntries))
	}
	if s.MemoryLimit < minMemoryLimit {
		errs = append(errs, fmt.Errorf("memory-limit=%v is below the minimum %v", s.MemoryLimit, minMemoryLimit))
	} else if s.MaxAppendBytes <= maxAppendBytesLimit && s.MemoryLimit < minMemoryAppends*s.MaxAppendBytes {
		errs = append(errs,
			fmt.Errorf("memory-limit=%v must be at least %d times max-append-bytes=%v",
				s.MemoryLimit, minMemoryAppends, s.MaxAppendBytes))
	}
	if s.SegmentBytes < sequencer.MinSegmentBytes || s.SegmentBytes > maxSegmentBytes {
		errs = append(errs, fmt.Errorf("segment-bytes=%v must be between %v and %v",
			s.SegmentBytes, ByteSize(sequencer.MinSegmentBytes), maxSegmentBytes))
	}
	if s.LendAfter <= 0 {
		errs = append(errs, fmt.Errorf("lend-after=%v must be positive", s.LendAfter))
	}
	if s.KafkaAutomaticPartitions < 0 || s.KafkaAutomaticPartitions > catalog.MaxLogsPerDelta {
		errs = append(errs, fmt.Errorf("kafka-auto-create-partitions=%d must be between 0 and %d",
			s.KafkaAutomaticPartitions, catalog.MaxLogsPerDelta))
	}
	errs = append(errs, s.ObjectStore.validate())
	if s.RepairAfter <= 0 {
		errs = append(errs, fmt.Errorf("repair-after=%v must be positive", s.RepairAfter))
	}
	if s.ShutdownTimeout < 0 {
		errs = append(errs, fmt.Errorf("shutdown-timeout=%v must not be negative", s.ShutdownTimeout))
	}
	return errors.Join(errs...)
}

// Validate reports every setting that is out of range, and every listen address that would expose the
// node beyond loopback without permission.
func (n *Node) Validate() error {
	errs := []error{
		n.Settings.Validate(),
		n.validateListenAddress("address", n.Address),
		n.validateListenAddress("peer-address", n.PeerAddress),
		n.validateListenAddress("http-address", n.HTTPAddress),
	}
	if n.KafkaAddress != "" {
		errs = append(errs, n.validateListenAddress("kafka-address", n.KafkaAddress))
	}
	if n.DataDirectory == "" {
		errs = append(errs, errors.New("data-dir must not be empty"))
	}
	if _, err := netip.ParseAddr(n.AdvertiseHost); err != nil && strings.ContainsAny(n.AdvertiseHost, ":/ ") {
		errs = append(errs,
			fmt.Errorf("advertise-host=%q must be a host name or an IP address, without a port", n.AdvertiseHost))
	}
	if n.CertificateDirectory != "" && n.AllowInsecureNetwork {
		errs = append(errs, errors.New("certs-dir and insecure exclude each other"))
	}
	if store := &n.ObjectStore; n.CertificateDirectory != "" && store.IsEnabled() && store.KeyFile == "" && !store.AllowsPlaintext {
		errs = append(errs, errors.New("object-store with certs-dir needs object-store-key-file, or else object-store-plaintext"))
	}
	if _, err := NormalizeAddresses(n.Join); err != nil {
		errs = append(errs, fmt.Errorf("join: %w", err))
	}
	return errors.Join(errs...)
}

func (n *Node) validateListenAddress(flagName, address string) error {
	host, err := parseHost(address)
	if err != nil {
		return fmt.Errorf("%s: %w", flagName, err)
	}
	if IsLoopbackHost(host) {
		return nil
	}
	if n.CertificateDirectory == "" && !n.AllowInsecureNetwork {
		return fmt.Errorf("%s=%q is not a loopback address: that requires --certs-dir for TLS and authentication, or else --insecure", flagName, address)
	}
	if isWildcard := host == "" || net.ParseIP(host).IsUnspecified(); isWildcard && n.AdvertiseHost == "" {
		return fmt.Errorf("%s=%q listens on every interface: set --advertise-host to the host by which others reach this node", flagName, address)
	}
	return nil
}

// AdvertisedAddress returns the address by which others reach the valid listenAddress.
func (n *Node) AdvertisedAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if n.AdvertiseHost != "" && !IsLoopbackHost(host) {
		host = n.AdvertiseHost
	}
	return net.JoinHostPort(host, port)
}
