package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/app/config"
)

const (
	// ManifestFileName is the file in the cluster's directory that lists the nodes once they are ready.
	ManifestFileName = "cluster.json"
	// initializedFileName records that the cluster was founded, so that a later Start never founds it again.
	initializedFileName = "initialized"

	maxNodeCount = 1000
	startTimeout = 2 * time.Minute
	// electionTimeout is how long a restarted cluster waits for every log to have a leader.
	electionTimeout = 10 * time.Second
)

// Options configures Start.
type Options struct {
	// Binary is the path of the weir executable. The default is the running executable.
	Binary string
	// Directory holds each node's data directory and diagnostic log, and the manifest.
	Directory string
	// NodeCount is the number of nodes, which are named n1, n2, ...
	NodeCount int
	// BasePort is the first of NodeCount*config.PortsPerNode consecutive ports. Zero selects free ports.
	BasePort int
	// Zones, if not empty, are assigned to the nodes in rotation.
	Zones []string
	// Secure enables TLS and authentication, with a CA and an admin token that are kept in Directory.
	Secure bool
	// Kafka opens a Kafka listener on each node, on NodeCount more ports after the others.
	Kafka bool
	// BackupDirectory, if not empty, is the object store, which may be relative to Directory. With Secure, Directory also gets its key.
	BackupDirectory string
	// NodeArguments are passed to every `weir serve`.
	NodeArguments []string
	// CommandPrefix, if not nil, returns a program with its arguments, such as taskset, that execs a node's command.
	CommandPrefix func(nodeIndex int) []string
	// OnExit, if not nil, is called when a node's process exits for a reason other than Stop or Kill.
	OnExit func(node *Node, state *os.ProcessState)
}

// Cluster is a set of node processes. Its JSON form is the manifest.
type Cluster struct {
	// Nodes is in name order. Only AddNode modifies it, and must not run concurrently with readers.
	Nodes []*Node `json:"nodes"`
	// AuthorityPath and TokenPath are the files with the CA's certificate and the admin token, if Options.Secure.
	AuthorityPath string `json:"ca_cert,omitempty"`
	TokenPath     string `json:"token_file,omitempty"`

	options       Options
	directoryLock *os.File
	reservations  []net.PacketConn
	access        access
}

// Start starts the nodes, founds the cluster unless the directory already holds one, waits until every
// node is ready and writes the manifest. ctx limits only the start: the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{options: options, directoryLock: directoryLock}
	if options.BasePort == 0 {
		cluster.options.BasePort, err = cluster.reserveFreePorts(options.countPorts(options.NodeCount))
		if err != nil {
			cluster.Stop()
			return nil, err
		}
	}
	for index := range options.NodeCount {
		firstPort := cluster.options.BasePort + index*config.PortsPerNode
		kafkaPort := cluster.options.BasePort + options.NodeCount*config.PortsPerNode + index
		cluster.Nodes = append(cluster.Nodes, cluster.newNode(index, firstPort, kafkaPort))
	}
	if err := cluster.start(ctx); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (o *Options) countPorts(nodeCount int) int {
	if o.Kafka {
		return nodeCount * (config.PortsPerNode + 1)
	}
	return nodeCount * config.PortsPerNode
}

func (o *Options) complete() (err error) {
	if o.NodeCount < 1 || o.NodeCount > maxNodeCount {
		return fmt.Errorf("node count %d is outside 1 to %d", o.NodeCount, maxNodeCount)
	}
	portCount := o.countPorts(o.NodeCount)
	if o.BasePort < 0 || o.BasePort > 65536-portCount {
		return fmt.Errorf("base port %d is outside 0 to %d", o.BasePort, 65536-portCount)
	}
	if o.BasePort != 0 {
		if err := checkPortsFree(o.BasePort, portCount); err != nil {
			return fmt.Errorf("%w; select other ports with --base-port", err)
		}
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = directory.Close()
		return nil, fmt.Errorf("directory %s is in use by another cluster: %w", path, err)
	}
	return directory, nil
}

func (c *Cluster) newNode(index, firstPort, kafkaPort int) *Node {
	name := fmt.Sprintf("n%d", index+1)
	node := &Node{
		Name:          name,
		Address:       config.FormatLoopbackAddress(firstPort),
		PeerAddress:   config.FormatLoopbackAddress(firstPort + 1),
		HTTPAddress:   config.FormatLoopbackAddress(firstPort + 2),
		DataDirectory: filepath.Join(c.options.Directory, name),
		LogPath:       filepath.Join(c.options.Directory, name+".log"),
		onExit:        c.options.OnExit,
		access:        &c.access,
	}
	node.HTTPURL = "http://" + node.HTTPAddress
	// The first five nodes are enough seeds: they include the catalog's founding replicas.
	seeds := make([]string, min(c.options.NodeCount, 5))
	for seedIndex := range seeds {
		seeds[seedIndex] = config.FormatLoopbackAddress(c.options.BasePort + seedIndex*config.PortsPerNode)
	}
	node.Command = append([]string{
		c.options.Binary, "serve",
		"--name=" + name,
		"--data-dir=" + node.DataDirectory,
		"--address=" + node.Address,
		"--peer-address=" + node.PeerAddress,
		"--http-address=" + node.HTTPAddress,
		"--join=" + strings.Join(seeds, ","),
	}, append(c.listBackupArguments(), c.options.NodeArguments...)...)
	if c.options.Kafka {
		node.KafkaAddress = config.FormatLoopbackAddress(kafkaPort)
		node.Command = append(node.Command, "--kafka-address="+node.KafkaAddress)
	}
	if c.options.CommandPrefix != nil {
		node.Command = append(c.options.CommandPrefix(index), node.Command...)
	}
	if c.options.Secure {
		node.HTTPURL = "https://" + node.HTTPAddress
		node.CertificateDirectory = filepath.Join(c.options.Directory, certificatesDirectoryName, name)
		node.Command = append(node.Command, "--certs-dir="+node.CertificateDirectory)
	}
	if zones := c.options.Zones; len(zones) > 0 {
		node.Command = append(node.Command, "--zone="+strings.TrimSpace(zones[index%len(zones)]))
	}
	return node
}

// writeManifest renames a complete file into place, because scripts poll for the manifest.
func (c *Cluster) writeManifest() error {
	content, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := c.ManifestPath() + ".tmp"
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, c.ManifestPath())
}

// ManifestPath returns the path of the file that lists the nodes.
func (c *Cluster) ManifestPath() string {
	return filepath.Join(c.options.Directory, ManifestFileName)
}

// Addresses returns the gRPC address of each node.
func (c *Cluster) Addresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// KafkaAddresses returns the Kafka address of each node. It requires Options.Kafka.
func (c *Cluster) KafkaAddresses() (addresses []string) {
	for _, node := range c.Nodes {
		addresses = append(addresses, node.KafkaAddress)
	}
	return addresses
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// AddNode starts one more node on free ports, and waits until it has joined the cluster.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	firstPort, err := c.reserveFreePorts(c.options.countPorts(1))
	if err != nil {
		return nil, err
	}
	node := c.newNode(len(c.Nodes), firstPort, firstPort+config.PortsPerNode)
	if err := c.issueCertificates(node); err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, node)
	if err := node.Start(); err != nil {
		return nil, err
	}
	if err := node.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	return node, c.writeManifest()
}

// Stop stops every node, without leadership transfers, and releases the directory. It deletes no data.
func (c *Cluster) Stop() {
	var stopped sync.WaitGroup
	for _, node := range c.Nodes {
		stopped.Go(func() { node.stopWithSignal(os.Interrupt) })
	}
	stopped.Wait()
	c.releaseReservations(0)
	// Close alone would leave the lock with a child that another goroutine has forked and not yet executed.
	_ = syscall.Flock(int(c.directoryLock.Fd()), syscall.LOCK_UN)
	_ = c.directoryLock.Close()
}
