package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

// The tests of this package run the binary as users do, against real node processes.

const (
	commandTimeout = 2 * time.Minute
	pollInterval   = 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(process.RunTests(m.Run)) }

func startCluster(t *testing.T, nodeCount int, nodeArguments ...string) *process.Cluster {
	t.Helper()
	return process.StartCluster(t, devcluster.Options{NodeCount: nodeCount, NodeArguments: nodeArguments})
}

// commandRunner runs weir commands with WEIR_SERVERS set to servers.
type commandRunner struct {
	t       *testing.T
	servers []string
	stdin   string
}

func (r commandRunner) withStdin(stdin string) commandRunner {
	r.stdin = stdin
	return r
}

func (r commandRunner) run(arguments ...string) (stdout, stderr string, err error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), commandTimeout)
	defer cancel()
	command := process.Command{Stdin: r.stdin, Environment: []string{"WEIR_SERVERS=" + strings.Join(r.servers, ",")}}
	stdout, stderr, err = command.Run(ctx, arguments...)
	return stdout, stderr, errors.Unwrap(err)
}

// requireSuccess returns the command's stdout.
func (r commandRunner) requireSuccess(arguments ...string) string {
	r.t.Helper()
	stdout, stderr, err := r.run(arguments...)
	require.NoError(r.t, err, "weir %v\nstdout: %s\nstderr: %s", arguments, stdout, stderr)
	return stdout
}

// requireFailure requires exit status 1 and a message that contains expectedMessage.
func (r commandRunner) requireFailure(expectedMessage string, arguments ...string) {
	r.t.Helper()
	stdout, stderr, err := r.run(arguments...)
	require.EqualError(r.t, err, "exit status 1", "weir %v\nstdout: %s\nstderr: %s", arguments, stdout, stderr)
	require.Contains(r.t, stderr, expectedMessage, "weir %v", arguments)
}

// decodeJSON runs the command with --json and decodes its whole stdout into result.
func (r commandRunner) decodeJSON(result any, arguments ...string) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireSuccess(append(arguments, "--json")...)), result))
}

// logDescription is the documented part of `weir log describe --json`.
type logDescription struct {
	Name       string
	Leader     string
	NextOffset uint64 `json:"next_offset"`
	Replicas   []map[string]any
}

func (r commandRunner) describeLog(name string) (description logDescription) {
	r.t.Helper()
	r.decodeJSON(&description, "log", "describe", name)
	return description
}

// postRecords posts body to a log's records and returns the HTTP status and the response's body.
func postRecords(t *testing.T, node *devcluster.Node, logName, body string) (int, string) {
	t.Helper()
	response, err := http.Post("http://"+node.HTTPAddress+"/v1/logs/"+logName+"/records", "application/json",
		strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}
