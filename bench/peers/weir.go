package main

import (
	"context"
	"encoding/json"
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
)

// weirCluster runs weir with its default settings, through the public client.
type weirCluster struct {
	options    clusterOptions
	launcher   *exec.Cmd
	processIDs []int
	client     *client.Client
	logNames   []string
	requests   sync.Pool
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

// buildWeir compiles the weir command in its own module, so that it has that module's dependency versions.
func buildWeir(ctx context.Context, outputDirectory string) (binary string, err error) {
	moduleDirectory, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/saltmarsh/weir").Output()
	if err != nil {
		return "", fmt.Errorf("find weir's source (run in the repository, or select --systems weir=PATH): %w", err)
	}
	binary = filepath.Join(outputDirectory, "weir")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binary, "./cmd/weir")
	build.Dir = strings.TrimSpace(string(moduleDirectory))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
}

// startWeir uses the executable's own `weir dev`, so that it can run any version.
func startWeir(ctx context.Context, options clusterOptions, binary string) (cluster, error) {
	logFile, err := os.Create(filepath.Join(options.directory, "dev.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	launcher := exec.Command(binary, "dev", fmt.Sprintf("--nodes=%d", nodeCount), "--base-port=0", "--data-dir="+options.directory)
	launcher.Stdout, launcher.Stderr = logFile, logFile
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
		addresses, c.processIDs = append(addresses, node.Address), append(c.processIDs, node.PID)
	}
	if c.client, err = client.New(addresses, client.WithBufferBytes(1<<30)); err != nil {
		return err
	}
	for logIndex := range c.options.logCount {
		c.logNames = append(c.logNames, fmt.Sprintf("log-%d", logIndex))
	}
	_, err = c.client.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: c.logNames, ReplicaCount: nodeCount})
	return err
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
	request.id, request.deadline = id, deadline
	request.records[0].Value = append(request.records[0].Value[:0], value...)
	c.client.AppendAsync(request, c.logNames[logIndex], client.Batch{Records: request.records[:]}, request.callback)
}

func (c *weirCluster) readPage(ctx context.Context, logIndex int, offset uint64) ([][]byte, error) {
	page, err := c.client.Read(ctx, c.logNames[logIndex], client.AtOffset(offset), 0)
	values := make([][]byte, len(page.Records))
	for index, record := range page.Records {
		if expected := offset + uint64(index); record.Offset != expected {
			return nil, fmt.Errorf("read offset %d, expected %d", record.Offset, expected)
		}
		values[index] = record.Value
	}
	return values, err
}

func (c *weirCluster) listProcessIDs() []int { return c.processIDs }

func (c *weirCluster) stop() {
	if c.client != nil {
		_ = c.client.Close()
	}
	_ = c.launcher.Process.Signal(os.Interrupt) // It fails only if the process has exited.
	_ = c.launcher.Wait()
}
