package fault

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// Sizes in bytes.
const (
	KiB = 1 << 10
	MiB = 1 << 20
	GiB = 1 << 30
)

// CallTimeout limits one administrative call, and any wait for a step that normally takes a second.
const CallTimeout = 30 * time.Second

// Node is one node process.
type Node = devcluster.Node

// Settings configures StartCluster. A zero field selects the product's documented default.
type Settings struct {
	// NodeCount is 3 by default.
	NodeCount           int
	BacklogLimitBytes   int64
	BacklogLimitEntries int64
	MemoryLimitBytes    int64
	// Zones are assigned to the nodes in rotation.
	Zones []string
	// Arguments are further flags of `weir serve`.
	Arguments []string
	// Secure, Kafka and BasePort are those of devcluster.Options.
	Secure, Kafka bool
	BasePort      int
}

type connection struct {
	admin weirv1.AdminServiceClient
	logs  weirv1.LogServiceClient
}

// StartCluster starts the nodes with fault injection enabled, and begins to sample their metrics.
func (r *Run) StartCluster(settings Settings) {
	settings.NodeCount = cmp.Or(settings.NodeCount, 3)
	settings.BacklogLimitBytes = cmp.Or(settings.BacklogLimitBytes, 64*MiB)
	settings.BacklogLimitEntries = cmp.Or(settings.BacklogLimitEntries, 100_000)
	settings.MemoryLimitBytes = cmp.Or(settings.MemoryLimitBytes, GiB)
	r.settings = settings
	arguments := []string{
		"--fault-injection",
		fmt.Sprint("--backlog-limit-bytes=", settings.BacklogLimitBytes),
		fmt.Sprint("--backlog-limit-entries=", settings.BacklogLimitEntries),
		fmt.Sprint("--memory-limit=", settings.MemoryLimitBytes),
		fmt.Sprint("--max-append-bytes=", min(MiB, settings.MemoryLimitBytes/256)),
	}
	directory := r.CreateDirectory(r.Directories[0])
	if !r.IsFullSize {
		r.startStallProbes(r.CreateDirectory(r.Directories[0]))
	}
	for index := range settings.NodeCount {
		if parent := r.Directories[index%len(r.Directories)]; parent != r.Directories[0] {
			target, err := filepath.Abs(r.CreateDirectory(parent))
			r.CheckError(err, "resolve a data directory")
			r.CheckError(os.Symlink(target, filepath.Join(directory, fmt.Sprint("n", index+1))),
				"link a data directory")
		}
	}
	cluster, err := devcluster.Start(r.ctx, devcluster.Options{
		Binary: r.Binary, Directory: directory, NodeCount: settings.NodeCount, Zones: settings.Zones, OnExit: r.handleExit,
		NodeArguments: append(append(arguments, settings.Arguments...), r.NodeArguments...),
		Secure:        settings.Secure, Kafka: settings.Kafka, BasePort: settings.BasePort,
	})
	r.CheckError(err, "start the cluster")
	r.Cluster = cluster
	r.AddCleanup(func() {
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		cluster.Stop()
	})
	if settings.Secure {
		r.loadCredentials()
	}
	r.Client = r.NewClient()
	r.monitor = startMonitor(r)
}

// DestroyCluster kills all running nodes at once, checks their limits and erases their disks. StartCluster can then start another.
func (r *Run) DestroyCluster() {
	for _, node := range r.Cluster.Nodes {
		r.AllowExit(node)
		_ = node.Signal(os.Kill) // It fails if the node has exited.
	}
	r.monitor.isPaused.Store(true)
	for _, node := range r.Cluster.Nodes {
		<-node.Exited()
		r.EraseDisk(node)
	}
	r.checkLimits()
	clear(r.connections)
}

func (r *Run) handleExit(node *Node, state *os.ProcessState) {
	r.mutex.Lock()
	isExpected := r.expectedExits[state.Pid()]
	r.mutex.Unlock()
	if !isExpected && r.ctx.Err() == nil {
		r.Require(false, "no node exits by itself", "%s: %v\n%s", node.Name, state, node.ReadLogTail())
	}
}

// AllowExit declares that the node's current process may exit by itself. Any other such exit fails the run.
func (r *Run) AllowExit(node *Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expectedExits[node.PID()] = true
}

// AddNode starts one more node and waits until it has joined.
func (r *Run) AddNode() *Node {
	ctx, cancel := context.WithTimeout(r.ctx, CallTimeout)
	defer cancel()
	node, err := r.Cluster.AddNode(ctx)
	r.CheckError(err, "add a node")
	r.monitor.addNode(node)
	return node
}

// NewClient returns a client of the cluster, which is closed when the run ends.
func (r *Run) NewClient(options ...client.Option) *client.Client {
	defaults := append(r.Cluster.ClientOptions(), client.WithCompression(false))
	created, err := client.New(r.Cluster.Addresses(), append(defaults, options...)...)
	r.CheckError(err, "create a client")
	r.AddCleanup(func() { _ = created.Close() })
	return created
}

// Dial returns a new gRPC connection to node, on which calls wait for the node to listen.
func (r *Run) Dial(node *Node) *grpc.ClientConn { return r.DialWithToken(node, r.AdminToken) }

// DialWithToken is Dial with the rights of token, in a secure cluster.
func (r *Run) DialWithToken(node *Node, token string) *grpc.ClientConn {
	const reconnectDelay = 20 * time.Millisecond
	conn, err := grpc.NewClient(node.Address, r.newCredentialOptions(token,
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: reconnectDelay, MaxDelay: reconnectDelay},
			MinConnectTimeout: CallTimeout,
		}),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes)))...)
	r.CheckError(err, "connect to "+node.Name)
	r.AddCleanup(func() { _ = conn.Close() })
	return conn
}

func (r *Run) getConnection(node *Node) *connection {
	if r.connections[node.Name] == nil {
		conn := r.Dial(node)
		r.connections[node.Name] = &connection{weirv1.NewAdminServiceClient(conn), weirv1.NewLogServiceClient(conn)}
	}
	return r.connections[node.Name]
}

// GetAdminService returns the administration API of one node.
func (r *Run) GetAdminService(node *Node) weirv1.AdminServiceClient {
	return r.getConnection(node).admin
}

// GetLogService returns the log API of one node, without the client's routing and retries.
func (r *Run) GetLogService(node *Node) weirv1.LogServiceClient { return r.getConnection(node).logs }

// Call calls a unary gRPC method with CallTimeout.
func Call[Request, Response any](
	r *Run, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(r.ctx, CallTimeout)
	defer cancel()
	return method(ctx, request)
}

// RunCommand runs the weir binary against the cluster, and returns its combined output.
func (r *Run) RunCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(r.ctx, r.Binary, arguments...)
	command.Env = append(os.Environ(), "WEIR_SERVERS="+strings.Join(r.Cluster.Addresses(), ","),
		"WEIR_CA_CERT="+r.Cluster.AuthorityPath, "WEIR_TOKEN_FILE="+r.Cluster.TokenPath)
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

// IsRunning reports whether the node's process exists. A process stopped by SIGSTOP exists.
func IsRunning(node *Node) bool {
	select {
	case <-node.Exited():
		return false
	default:
		return true
	}
}

// ListOtherNodes returns every node except excluded.
func (r *Run) ListOtherNodes(excluded *Node) (others []*Node) {
	for _, node := range r.Cluster.Nodes {
		if node != excluded {
			others = append(others, node)
		}
	}
	return others
}

func (r *Run) printDiagnostics() {
	if r.Cluster == nil || r.ctx.Err() != nil {
		return
	}
	output, _ := r.RunCommand("status", "--timeout=5s")
	r.Logf("weir status:\n%s", output)
	if len(r.Logs) > 0 {
		output, _ = r.RunCommand("log", "describe", r.Logs[0].Name, "--timeout=5s")
		r.Logf("weir log describe:\n%s", output)
	}
	for _, node := range r.Cluster.Nodes {
		r.Logf("%s:\n%s", node.Name, node.ReadLogTail())
	}
}
