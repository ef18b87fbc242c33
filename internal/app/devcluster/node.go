package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	pollInterval = 20 * time.Millisecond
	stopTimeout  = 15 * time.Second
)

// Node is one node of a Cluster. Its fields do not change when it restarts.
type Node struct {
	Name          string `json:"name"`
	Address       string `json:"address"`
	PeerAddress   string `json:"peer_address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_dir"`
	// KafkaAddress is empty unless Options.Kafka is set.
	KafkaAddress string `json:"kafka_address,omitempty"`
	// HTTPURL is HTTPAddress with its scheme, http or https.
	HTTPURL string `json:"http_url"`
	// CertificateDirectory is empty unless the cluster is secure.
	CertificateDirectory string `json:"certs_dir,omitempty"`
	// LogPath is the file that receives the process's stdout and stderr.
	LogPath string `json:"log_file"`
	// Command is the command line that starts the node.
	Command []string `json:"command"`

	access  *access
	onExit  func(*Node, *os.ProcessState)
	process atomic.Pointer[process]
}

// process is one run of a node.
type process struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// MarshalJSON adds the process ID to the exported fields.
func (n *Node) MarshalJSON() ([]byte, error) {
	type nodeFields Node
	return json.Marshal(struct {
		*nodeFields
		PID int `json:"pid"`
	}{(*nodeFields)(n), n.PID()})
}

// Start runs the node's command, and does not wait for the node to be ready.
func (n *Node) Start() error {
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	run := &process{command: exec.Command(n.Command[0], n.Command[1:]...), exited: make(chan struct{})}
	run.command.Stdout = logFile
	run.command.Stderr = logFile
	run.command.SysProcAttr = newProcessAttributes()
	startResult := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that forked exits, so that thread is kept.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := run.command.Start()
		startResult <- err
		if err != nil {
			return
		}
		_ = run.command.Wait() // ProcessState holds the result.
		close(run.exited)
		if n.onExit != nil && !run.isExitExpected.Load() {
			n.onExit(n, run.command.ProcessState)
		}
	}()
	if err := <-startResult; err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	n.process.Store(run)
	return nil
}

// PID returns the ID of the node's latest process.
func (n *Node) PID() int { return n.process.Load().command.Process.Pid }

// Exited returns a channel that is closed once the node's latest process has exited.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().exited }

// Signal sends signal to the node's latest process.
func (n *Node) Signal(signal os.Signal) error { return n.process.Load().command.Process.Signal(signal) }

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill() { n.stopWithSignal(os.Kill) }

// Stop sends SIGTERM, on which the node transfers its leaderships, and waits for the process to exit.
func (n *Node) Stop() { n.stopWithSignal(syscall.SIGTERM) }

// stopWithSignal sends signal, and SIGKILL if the process outlives stopTimeout.
func (n *Node) stopWithSignal(signal os.Signal) {
	run := n.process.Load()
	if run == nil {
		return
	}
	run.isExitExpected.Store(true)
	// Signalling fails only if the process has already exited. SIGCONT resumes a stopped process.
	_ = run.command.Process.Signal(signal)
	_ = run.command.Process.Signal(syscall.SIGCONT)
	killTimer := time.AfterFunc(stopTimeout, func() { _ = run.command.Process.Kill() })
	defer killTimer.Stop()
	<-run.exited
}

// WaitUntilReady waits until the node's /readyz succeeds. It fails at once if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitForEndpoint(ctx, "/readyz", nil)
}

// waitForEndpoint polls an HTTP path until it answers 200 with a body that checkBody, if not nil, accepts.
func (n *Node) waitForEndpoint(ctx context.Context, path string, checkBody func([]byte) error) error {
	for {
		body, err := n.FetchHTTP(ctx, path)
		if err == nil && checkBody != nil {
			err = checkBody(body)
		}
		if err == nil {
			return nil
		}
		select {
		case <-n.Exited():
			return fmt.Errorf("node %s exited (%v):\n%s",
				n.Name, n.process.Load().command.ProcessState, n.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("node %s: GET %s: %w\n%s", n.Name, path, err, n.ReadLogTail())
		case <-time.After(pollInterval):
		}
	}
}

// FetchHTTP returns the body of a GET of path, such as /metrics. Any status but 200 is an error.
func (n *Node) FetchHTTP(ctx context.Context, path string) ([]byte, error) {
	request, err := security.NewHTTPRequest(ctx, http.MethodGet, n.HTTPURL+path, n.access.token, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{TLSClientConfig: n.access.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %s: %s", response.Status, body)
	}
	return body, err
}

// ReadLogTail returns the last lines of the node's diagnostic log, or the error that prevented reading it.
func (n *Node) ReadLogTail() string {
	const lineCount = 30
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
