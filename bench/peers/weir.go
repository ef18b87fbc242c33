package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// weirCluster runs weir with its default settings, through the public client.
type weirCluster struct {
	options    clusterOptions
	launcher   *exec.Cmd
	processIDs []int
	client     *client.Client
	// nodeClients each know the address of one node.
	nodeClients []*client.Client
	logNames    []string
	requests    sync.Pool
}

// weirRequest is the reusable state of one append. It is also the append's context, which carries a
// deadline without a timer.
type weirRequest struct {
	context.Context
	deadline time.Time
	id       appendID
	records  [1]client.Record
	callback func(client.AppendResult, error)
}

func (r *weirRequest) Deadline() (time.Time, bool) { return r.deadline, true }

// weirBuilder compiles the weir command at most once.
type weirBuilder struct {
	directory, binary string
}

// buildWeir compiles in weir's own module, so that the command has that module's dependency versions.
func (b *weirBuilder) buildWeir(ctx context.Context) (binary string, err error) {
	if b.binary != "" {
		return b.binary, nil
	}
	moduleDirectory, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/saltmarsh/weir").Output()
	if err != nil {
		return "", fmt.Errorf("find weir's source (run in the repository, or select --systems weir:binary=PATH): %w",
			err)
	}
	b.removeBuild()
	b.directory, err = os.MkdirTemp("", "peers-build-")
	if err != nil {
		return "", err
	}
	binary = filepath.Join(b.directory, "weir")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binary, "./cmd/weir")
	build.Dir = strings.TrimSpace(string(moduleDirectory))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	b.binary = binary
	return binary, nil
}

func (b *weirBuilder) removeBuild() { _ = os.RemoveAll(b.directory) }

// startWeir uses the executable's own `weir dev`, so that it can run any version.
func startWeir(ctx context.Context, system *system, options clusterOptions) (cluster, error) {
	logFile, err := os.Create(filepath.Join(options.directory, "dev.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	launcher := exec.Command(system.weirBinary, "dev", fmt.Sprintf("--nodes=%d", nodeCount), "--base-port=0",
		"--data-dir="+options.directory)
	if system.isSecure {
		launcher.Args = append(launcher.Args, "--secure")
	}
	// The peers make no backup either. A release without the setting ignores the variable.
	launcher.Env = append(os.Environ(), "WEIR_OBJECT_STORE=none")
	launcher.Stdout = logFile
	launcher.Stderr = logFile
	launcher.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := launcher.Start(); err != nil {
		return nil, err
	}
	c := &weirCluster{options: options, launcher: launcher}
	if err := c.createLogs(ctx); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *weirCluster) createLogs(ctx context.Context) error {
	var manifest struct {
		Nodes []struct {
			Address string `json:"address"`
			PID     int    `json:"pid"`
		} `json:"nodes"`
		AuthorityPath string `json:"ca_cert"`
		TokenPath     string `json:"token_file"`
	}
	err := retryUntilSuccess(ctx, func() error {
		contents, err := os.ReadFile(filepath.Join(c.options.directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(contents, &manifest)
	})
	if err != nil {
		return err
	}
	var addresses []string
	for _, node := range manifest.Nodes {
		addresses = append(addresses, node.Address)
		c.processIDs = append(c.processIDs, node.PID)
	}
	credentials, err := loadWeirCredentials(manifest.AuthorityPath, manifest.TokenPath)
	if err != nil {
		return err
	}
	c.client, err = client.New(addresses, append(credentials, client.WithBufferBytes(1<<30), client.WithCompression(false))...)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		nodeClient, err := client.New([]string{address}, credentials...)
		if err != nil {
			return err
		}
		c.nodeClients = append(c.nodeClients, nodeClient)
	}
	for logIndex := range c.options.logCount {
		c.logNames = append(c.logNames, fmt.Sprintf("log-%d", logIndex))
	}
	_, err = c.client.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{
		Names: c.logNames, ReplicaCount: nodeCount,
		Settings: &weirv1.LogSettings{RetentionBytes: c.options.retentionBytes / uint64(c.options.logCount)},
	})
	return err
}

// loadWeirCredentials returns no options if authorityPath is empty.
func loadWeirCredentials(authorityPath, tokenPath string) ([]client.Option, error) {
	if authorityPath == "" {
		return nil, nil
	}
	authorities, err := pemfile.LoadAuthorities(authorityPath)
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(tokenPath)
	return []client.Option{
		client.WithTLS(&tls.Config{RootCAs: authorities}), client.WithToken(strings.TrimSpace(string(token))),
	}, err
}

func (c *weirCluster) submitAppend(id appendID, logIndex int, value []byte, deadline time.Time) {
	request, isReused := c.requests.Get().(*weirRequest)
	if !isReused {
		request = &weirRequest{Context: context.Background()}
		request.callback = func(result client.AppendResult, err error) {
			if err == nil {
				c.options.onAcknowledged(request.id, result.Offset)
			}
			c.requests.Put(request)
		}
	}
	request.id = id
	request.deadline = deadline
	request.records[0].Value = append(request.records[0].Value[:0], value...)
	c.client.AppendAsync(request, c.logNames[logIndex], client.Batch{Records: request.records[:]}, request.callback)
}

func (c *weirCluster) readPage(ctx context.Context, logIndex int, offset uint64) (page, error) {
	stored, err := c.client.Read(ctx, c.logNames[logIndex], client.AtOffset(offset), 0)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.FirstOffset > offset && c.options.retentionBytes > 0 {
		result, err := c.readPage(ctx, logIndex, refusal.FirstOffset)
		result.firstOffset = max(result.firstOffset, refusal.FirstOffset)
		return result, err
	}
	var result page
	for index, record := range stored.Records {
		if expected := offset + uint64(index); record.Offset != expected {
			return page{}, fmt.Errorf("read offset %d, expected %d", record.Offset, expected)
		}
		result.records = append(result.records, storedRecord{record.Offset, record.Value})
	}
	return result, err
}

func (c *weirCluster) fetchBacklogBytes(ctx context.Context) (backlogBytes uint64, err error) {
	for _, node := range c.nodeClients {
		response, err := node.Admin().GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{OmitReplicas: true})
		if err != nil {
			return 0, err
		}
		backlogBytes = max(backlogBytes, response.GetStatus().GetBacklogBytes())
	}
	return backlogBytes, nil
}

func (c *weirCluster) isHealthy(ctx context.Context) bool {
	status, err := c.client.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
	return err == nil && status.GetHealth() == "healthy"
}

func (c *weirCluster) listProcessIDs() []int { return c.processIDs }

func (c *weirCluster) stop() {
	if c.client != nil {
		_ = c.client.Close()
	}
	for _, nodeClient := range c.nodeClients {
		_ = nodeClient.Close()
	}
	_ = c.launcher.Process.Signal(os.Interrupt) // It fails only if the process has exited.
	_ = c.launcher.Wait()
}
