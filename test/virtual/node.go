package virtual

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/daemon"
	"github.com/saltmarsh/weir/internal/backup"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/internal/sys/socket"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	// DataDirectory is the default data directory on each node's disk.
	DataDirectory = "/data"
	// defaultThreadCount gives a node two shards.
	defaultThreadCount = 4
	// startDelay lets a new process open its listeners.
	startDelay = time.Millisecond
)

var errStopTimeout = errors.New("the node did not stop in time")

// Node is a machine that runs at most one weir process. The methods that end or freeze the process are goroutine-safe,
// and do nothing if there is none.
type Node struct {
	Name string
	// Settings, ThreadCount and Disk are read by Start. Change them only while the node is not running.
	Settings    config.Node
	ThreadCount int
	// HasLimitedCPU gives the next process one core for the work of its clients, which otherwise takes no time.
	HasLimitedCPU bool
	// CPUSlowdown, unless 0, multiplies the time of that work, so that an overload needs fewer calls.
	CPUSlowdown int
	Disk        *disk.Disk
	// LookupHost, if not nil, is the name server of the next process, which caches its answers as on a real host.
	LookupHost func(ctx context.Context, name string) ([]string, error)
	// Admin and Logs call this node from OperatorHost.
	Admin weirv1.AdminServiceClient
	Logs  weirv1.LogServiceClient

	cluster       *Cluster
	logger        *slog.Logger
	writeObserver atomic.Pointer[func(disk.Write)]
	// goroutines includes those of killed processes, which stop in the background without reaching disk or network.
	goroutines sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
	// process is nil while the node is not running.
	process *process
	// remainingWriteCount is the number of the write, counted from now, that a power loss precedes. 0 means none.
	remainingWriteCount int
	exitErr             error
}

type process struct {
	sockets *network.Process
	mount   *disk.Mount
	cancel  context.CancelCauseFunc
	// ended is closed when the process has lost its access to disk and network.
	ended chan struct{}
}

// AddNode returns a new node with an empty disk. It joins the cluster once it is started.
func (c *Cluster) AddNode() *Node {
	index := len(c.Nodes)
	name := fmt.Sprintf("n%d", index+1)
	n := &Node{
		Name: name, ThreadCount: defaultThreadCount, Disk: disk.New(),
		cluster: c, logger: c.Logger.With("node", name), random: rand.New(rand.NewPCG(c.options.Seed, uint64(index+1))),
	}
	n.Settings.NewFlagSet()
	n.Settings.Name = name
	n.Settings.DataDirectory = DataDirectory
	n.Settings.Address = fmt.Sprintf("%s:%d", name, config.DefaultBasePort)
	n.Settings.PeerAddress = fmt.Sprintf("%s:%d", name, config.DefaultBasePort+1)
	n.Settings.HTTPAddress = fmt.Sprintf("%s:%d", name, config.DefaultBasePort+2)
	n.Settings.KafkaAddress = fmt.Sprintf("%s:%d", name, config.DefaultBasePort+3)
	n.Settings.AllowInsecureNetwork = !c.options.IsSecure
	if c.options.IsSecure {
		c.issueCertificate(n)
	}
	if zones := c.options.Zones; len(zones) > 0 {
		n.Settings.Zone = zones[index%len(zones)]
	}
	if c.ObjectStore != nil {
		n.Settings.ObjectStore = c.ObjectStore.settings
	}
	if c.options.Configure != nil {
		c.options.Configure(&n.Settings)
	}
	if c.options.GetZoneRoundTrip != nil {
		c.setZoneDelays(n)
	}
	c.t.Cleanup(func() {
		n.Kill()
		n.goroutines.Wait()
	})
	connection := n.Connect(OperatorHost)
	n.Admin = weirv1.NewAdminServiceClient(connection)
	n.Logs = weirv1.NewLogServiceClient(connection)
	c.Nodes = append(c.Nodes, n)
	return n
}

// setZoneDelays delays the links between n and the existing hosts of other zones.
func (c *Cluster) setZoneDelays(n *Node) {
	zones := map[string]string{ClientHost: c.options.Zones[0], OperatorHost: c.options.Zones[0]}
	for _, other := range c.Nodes {
		zones[other.Name] = other.Settings.Zone
	}
	for host, zone := range zones {
		if zone != n.Settings.Zone {
			delay := c.options.GetZoneRoundTrip(zone, n.Settings.Zone) / 2
			c.Network.SetLinks([]string{n.Name}, []string{host}, network.Conditions{Delay: delay})
		}
	}
}

// Start starts a process unless one is running. Without Settings.Join, it joins through all nodes of the cluster.
func (n *Node) Start() {
	settings := n.Settings
	if settings.Join == nil {
		settings.Join = n.cluster.listAddresses()
	}
	require.NoError(n.cluster.t, settings.Validate())
	n.startProcess(settings)
	time.Sleep(startDelay)
}

func (n *Node) startProcess(settings config.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return
	}
	n.logger.Info("PROCESS starts")
	ctx, cancel := context.WithCancelCause(context.Background())
	p := &process{sockets: n.cluster.Network.StartProcess(n.Name), cancel: cancel, ended: make(chan struct{})}
	hooks := disk.Hooks{BeforeChange: n.countWrite, AfterWrite: n.reportWrite}
	if observer, mounted := n.cluster.options.OnFileCreation, n.Disk; observer != nil {
		hooks.AfterCreation = func(path string) { observer(n.Name, mounted, path) }
	}
	p.mount = n.Disk.Mount(hooks)
	n.process = p
	n.exitErr = nil
	host := daemon.Host{
		FS: p.mount, Network: p.sockets, Seed: n.random.Uint64(), ThreadCount: n.ThreadCount,
		LookupHost: n.cluster.Network.LookupHost, GetVersionLimit: n.cluster.options.GetVersionLimit,
		AWS:   backup.AWS{Credentials: storetest.NewCredentials(storetest.AccessKey, storetest.SecretKey)},
		Exit:  func() { n.handleExit(p, nil) },
		Abort: func() { n.handleExit(p, errStopTimeout) },
	}
	host.Descriptors.ObjectStoreRequests = n.cluster.options.ObjectStoreRequests
	if n.LookupHost != nil {
		resolving := socket.NewResolvingNetwork(p.sockets, n.LookupHost)
		host.Network, host.LookupHost = resolving, resolving.LookupHost
	}
	if n.HasLimitedCPU {
		host.Cores = &modelledCore{slowdown: max(n.CPUSlowdown, 1)}
	}
	logger := slog.New(processHandler{Handler: n.logger.Handler(), ended: p.ended})
	n.goroutines.Go(func() { n.handleExit(p, daemon.RunOnHost(ctx, host, settings, logger)) })
}

func (n *Node) handleExit(p *process, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == p {
		n.exitErr = err
		n.endProcess(fmt.Sprint("exits: ", err), (*network.Process).Exit)
	}
}

// endProcess needs the mutex. The network goes first, so that no peer sees how the process reacts to its disk's end.
func (n *Node) endProcess(event string, closeSockets func(*network.Process)) {
	p := n.process
	if p == nil {
		return
	}
	n.logger.Info("PROCESS " + event)
	closeSockets(p.sockets)
	p.mount.Close()
	close(p.ended)
	p.cancel(nil)
	n.process = nil
}

// Kill is SIGKILL: the connections close, and unsynced writes stay in the page cache.
func (n *Node) Kill() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endProcess("is killed", (*network.Process).Exit)
}

// LosePower silences the machine until Start, and keeps a random subset of its unsynced sectors and directories.
func (n *Node) LosePower() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutPower()
}

func (n *Node) cutPower() {
	n.endProcess("loses power", (*network.Process).LosePower)
	n.Disk.LosePower(n.random)
}

// LosePowerBeforeWrite schedules LosePower before the operation with the given number, counted from 1, among those that
// change or sync a file or directory from now on, in this process or a later one. 0 cancels it.
func (n *Node) LosePowerBeforeWrite(number int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.remainingWriteCount = number
}

func (n *Node) countWrite() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.remainingWriteCount == 1 {
		n.cutPower()
	}
	n.remainingWriteCount = max(n.remainingWriteCount-1, 0)
}

// ObserveWrites makes every process of the node call observer, concurrently, after each write at an offset.
func (n *Node) ObserveWrites(observer func(disk.Write)) { n.writeObserver.Store(&observer) }

func (n *Node) reportWrite(write disk.Write) {
	if observer := n.writeObserver.Load(); observer != nil {
		(*observer)(write)
	}
}

// Stop is SIGINT. It returns when the process has exited.
func (n *Node) Stop() { n.signalStop(nil) }

// Terminate is SIGTERM, which transfers the leaderships first. It returns when the process has exited.
func (n *Node) Terminate() { n.signalStop(daemon.ErrTerminated) }

func (n *Node) signalStop(cause error) {
	n.SetFrozen(false)
	if p := n.getProcess(); p != nil {
		p.cancel(cause)
		<-p.ended
	}
}

// SetFrozen blocks or resumes the process's disk and network calls. Unlike with SIGSTOP, its timers keep running.
func (n *Node) SetFrozen(isFrozen bool) {
	if p := n.getProcess(); p != nil {
		p.sockets.SetFrozen(isFrozen)
		p.mount.SetFrozen(isFrozen)
	}
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a process, which may be frozen.
func (n *Node) IsRunning() bool { return n.getProcess() != nil }

// ExitError returns the error with which the last process exited by itself, or after Stop or Terminate.
func (n *Node) ExitError() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.exitErr
}
