//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/client"
)

const (
	// minSegmentBytes replaces the product's minimum in this build, with which 250,000 segments would take 16 GB.
	minSegmentBytes = 512
	// segmentStreamBytes is a little above the size of such a segment with its header and seal, at the end of a million.
	segmentStreamBytes = 1580
)

// node is a cluster of one process.
type node struct {
	directory         string
	port              int
	localHistoryBytes int
	process           *exec.Cmd
	client            *client.Client
}

func createNode(ctx context.Context, parent string, port, localHistoryBytes int) (n *node, err error) {
	n = &node{port: port, localHistoryBytes: localHistoryBytes}
	n.directory, err = os.MkdirTemp(parent, "weir-history-")
	if err != nil {
		return nil, err
	}
	n.client, err = client.New([]string{n.formatAddress(0)})
	if err == nil {
		err = errors.Join(os.Mkdir(n.getPath("objects"), 0o700), n.buildProgram(ctx))
	}
	if err == nil {
		err = n.start()
	}
	if err == nil {
		err = repeatUntilSuccess(ctx, func() error {
			_, err := n.runCommand(ctx, "cluster", "init")
			return err
		})
	}
	if err != nil {
		n.remove()
	}
	return n, err
}

func (n *node) formatAddress(index int) string { return fmt.Sprint("127.0.0.1:", n.port+index) }

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) buildProgram(ctx context.Context) error {
	const path, constant = "internal/core/sequencer/settings.go", "MinSegmentBytes = 64 << 10"
	source, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(source, []byte(constant)) {
		return errors.Join(fmt.Errorf("cannot find %q in %s", constant, path), err)
	}
	source = bytes.Replace(source, []byte(constant), fmt.Append(nil, "MinSegmentBytes = ", minSegmentBytes), 1)
	overlay := fmt.Appendf(nil, `{"Replace": {%q: %q}}`, path, n.getPath("settings.go"))
	err = errors.Join(os.WriteFile(n.getPath("settings.go"), source, 0o600), os.WriteFile(n.getPath("overlay.json"), overlay, 0o600))
	if err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", "build", "-overlay", n.getPath("overlay.json"), "-o", n.getPath("weir"), "./cmd/weir")
	build.Stderr = os.Stderr
	return build.Run()
}

func (n *node) start() error {
	process := exec.Command(n.getPath("weir"), "serve", "--name", "n1", "--data-dir", n.getPath("data"), "--address", n.formatAddress(0),
		"--peer-address", n.formatAddress(1), "--http-address", n.formatAddress(2), "--segment-bytes", fmt.Sprint(minSegmentBytes),
		"--object-store", "file://"+n.getPath("objects"), "--local-history-bytes", fmt.Sprint(n.localHistoryBytes))
	err := process.Start()
	if err == nil {
		n.process = process
	}
	return err
}

func (n *node) kill() {
	if n.process != nil {
		_ = n.process.Process.Kill() // It may have exited.
		_ = n.process.Wait()
		n.process = nil
	}
}

func (n *node) remove() {
	n.kill()
	if err := os.RemoveAll(n.directory); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func (n *node) runCommand(ctx context.Context, arguments ...any) ([]byte, error) {
	command := exec.CommandContext(ctx, n.getPath("weir"), "--servers", n.formatAddress(0))
	for _, argument := range arguments {
		command.Args = append(command.Args, fmt.Sprint(argument))
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("weir %v: %w: %s", arguments, err, &stderr)
	}
	return output, err
}

type loadReport struct {
	Offered, Acknowledged int
	P99Milliseconds       float64 `json:"p99_ms"`
	Verify                struct{ Checked, Lost, Duplicated, Misplaced int }
}

// runLoad fails unless it reads back each acknowledged record.
func (n *node) runLoad(ctx context.Context, logPrefix string, logCount, rate int, duration time.Duration, flags ...any) (report loadReport, err error) {
	arguments := []any{"bench", "--json", "--verify", "--replicas", 1, "--log-prefix", logPrefix, "--logs", logCount, "--rate", rate, "--duration", duration}
	output, err := n.runCommand(ctx, append(arguments, flags...)...)
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if verify := report.Verify; err == nil && (verify.Checked < report.Acknowledged || verify.Lost+verify.Duplicated+verify.Misplaced > 0) {
		err = fmt.Errorf("wrong data: %+v", report)
	}
	return report, err
}

func (n *node) listStoreFiles(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(n.getPath("data"), "node-*", "store", pattern)) // The pattern is valid.
	return paths
}

// dropPageCache has no effect on a tmpfs.
func (n *node) dropPageCache() error {
	directory, err := os.Open(n.directory)
	if err != nil {
		return err
	}
	// Only clean pages can be dropped.
	err = errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close())
	for _, path := range n.listStoreFiles("*") {
		// The node may have removed the file.
		if file, openErr := os.Open(path); openErr == nil {
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
	return err
}

// repeatUntilSuccess gives up after a minute.
func repeatUntilSuccess(ctx context.Context, attempt func() error) error {
	for startTime := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Since(startTime) > time.Minute {
			return err
		}
	}
}
