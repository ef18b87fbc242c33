package main

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
)

// startLoad appends 64 KiB to logName at each interval, whatever the outcome, until the test ends.
func startLoad(t *testing.T, servers []string, logName string, interval time.Duration) {
	cluster, err := client.New(servers)
	require.NoError(t, err)
	batch := client.Batch{Records: []client.Record{{Value: make([]byte, 64<<10)}}}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for t.Context().Err() == nil {
			cluster.AppendAsync(t.Context(), logName, batch, func(client.AppendResult, error) {})
			time.Sleep(interval)
		}
	}()
	t.Cleanup(func() {
		<-stopped
		_ = cluster.Close()
	})
}

// waitForStatus waits until the output of `weir status` matches expectedPattern, and returns it with the
// command's error.
func (r commandRunner) waitForStatus(expectedPattern string) (stdout string, err error) {
	r.t.Helper()
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		stdout, _, err = r.run("status")
		require.Regexp(t, expectedPattern, stdout)
	}, time.Minute, 100*time.Millisecond)
	return stdout, err
}

func TestStatusExplainsEachFault(t *testing.T) {
	const allLogs, busyLog = `.*\n +logs: busy, idle\n`, `.*\n +logs: busy\n`
	for _, test := range []struct {
		faultyNodes, faults string
		expectedPattern     string
		isUnavailable       bool
	}{
		{"n3", "--fsync-delay=300ms", `warning \(fsync\): n3 is slow` + allLogs, false},
		{"n3", "--fsync-delay=80ms", `\(fsync\): n3 is slow` + allLogs, false},
		{"n3", "--apply-rate=1KiB --log=busy", `warning \(apply\): n3 is slow on 1 of its 2 logs` + busyLog, false},
		{"n3", "--disk-full", `warning \(disk-space\): n3 has 0 B` + allLogs, false},
		{
			"n3", "--drop-from=n1,n2 --drop-to=n1,n2",
			`Problems:\n +warning \(network\): n3 has no working link with n\d, n\d` + allLogs, false,
		},
		{"n2 n3", "--disk-full", `critical \((unwritable|unavailable)\)`, true},
		{"n1 n2 n3", "--disk-full", `critical \(unwritable\): 2 of 2 logs` + allLogs, true},
		{"n2 n3", "--fsync-delay=5s", `2 unavailable(?s:.*)\(fsync\): n2(?s:.*)\(fsync\): n3`, true},
	} {
		t.Run(test.faultyNodes+" "+test.faults, func(t *testing.T) {
			cluster := startCluster(t, 3, "--fault-injection")
			runner := commandRunner{t: t, servers: cluster.Addresses()}
			runner.requireSuccess("log", "create", "busy", "idle")
			startLoad(t, cluster.Addresses(), "busy", 100*time.Millisecond)
			if strings.Contains(test.faults, "--log") {
				// Applying a second log keeps the node's mean apply delay low.
				startLoad(t, cluster.Addresses(), "idle", 100*time.Millisecond)
			}
			_, _ = runner.waitForStatus(`is healthy`)
			for nodeName := range strings.FieldsSeq(test.faultyNodes) {
				runner.requireSuccess(strings.Fields("fault set --node=" + nodeName + " " + test.faults)...)
			}
			stdout, err := runner.waitForStatus(test.expectedPattern)
			require.Equal(t, regexp.MustCompile(`^cluster \w+ is unavailable`).MatchString(stdout), err != nil, stdout)
			if test.isUnavailable {
				require.EqualError(t, err, "exit status 1")
			}
			for _, node := range cluster.Nodes {
				node.Kill()
			}
		})
	}
}

func TestStatusEstimatesTheTimeLeftOfARecovery(t *testing.T) {
	// With --throttle-writers the transfer does not end with a tail.
	cluster := startCluster(t, 3, "--fault-injection", "--backlog-limit-bytes=2MiB", "--throttle-writers")
	runner := commandRunner{t: t, servers: cluster.Addresses()}
	runner.requireSuccess("log", "create", "payments")
	runner.requireSuccess("fault", "set", "--node=n3", "--disk-full")
	_, _ = runner.waitForStatus(`\(disk-space\): n3`)
	runner.withStdin(strings.Repeat(strings.Repeat("x", 64<<10)+"\n", 400)).requireSuccess("append", "payments")
	stdout, _ := runner.waitForStatus(`payments on n3: 2\d MiB to copy, no transfer rate yet`)
	require.NotContains(t, stdout, "s left")

	runner.requireSuccess("fault", "set", "--node=n3", "--disk-full=false", "--disk-rate=4MiB")
	_, err := runner.waitForStatus(`payments on n3: [\d.]+ MiB to copy from n[12] at [\d.]+ [KM]iB/s, about [1-9]\d* s left`)
	require.NoError(t, err)
	runner.requireSuccess("fault", "clear", "--node=n3")
	_, _ = runner.waitForStatus(`is healthy`)
}
