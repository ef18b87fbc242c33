//go:build acceptance

package acceptance

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/process"
)

const (
	// formerCommit is v0.3.0, the oldest release from which a cluster is upgraded one node at a time.
	formerCommit = "ffa0747"
	// latestReleaseCommit is v0.4.0.
	latestReleaseCommit = "ab556206"
)

var (
	formerBinary = flag.String("former-binary", os.Getenv("WEIR_FORMER_BINARY"),
		"path of the weir command of "+formerCommit+"; without it, the tests build that commit")
	upgradeLogs = flag.String("upgrade-logs", "100", "number of logs during the rolling upgrade")
	upgradeRate = flag.String("upgrade-rate", "4000",
		"appends per second from the Go client during the rolling upgrade")
)

// buildCommit returns the weir command of a commit in the repository's history.
func buildCommit(t *testing.T, commit string) string {
	if commit == formerCommit && *formerBinary != "" {
		return *formerBinary
	}
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("commit %s is not in this checkout; fetch the whole history", commit)
	}
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	newRepositoryRunner(t, ".").requireSuccess("git", "archive", "--output", archivePath, commit)
	runner := commandRunner{t: t, directory: directory}
	runner.requireSuccess("tar", "--extract", "--file", archivePath)
	runner.requireSuccess("go", "build", "-buildvcs=false", "./cmd/weir")
	return filepath.Join(directory, "weir")
}

// startBench returns once the load has begun. requireNoMiss waits for its end.
func startBench(t *testing.T, binary string, environment []string, arguments ...string) (requireNoMiss func()) {
	arguments = append([]string{"bench", "--json", "--verify", "--logs", *upgradeLogs}, arguments...)
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Env = append(os.Environ(), environment...)
	var stdout bytes.Buffer
	command.Stdout = &stdout
	pipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stderr := bufio.NewReader(pipe)
	for line := ""; !strings.Contains(line, "load started"); {
		previous := line
		line, err = stderr.ReadString('\n')
		require.NoError(t, err, previous)
	}
	return func() {
		remainder, _ := io.ReadAll(stderr)
		require.NoError(t, command.Wait(), "%s\n%s", remainder, &stdout)
		var result struct {
			Offered, Acknowledged int
			MaxMs                 float64 `json:"max_ms"`
		}
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &result))
		require.Positive(t, result.Offered)
		assert.Equal(t, result.Offered, result.Acknowledged, "%v: %s", arguments, &stdout)
		t.Logf("%v: %+v", arguments, result)
	}
}

// appendThroughEachNode appends to log over HTTP, so that nodes of one version forward to those of the other. It
// repeats a failed call on the next node, with the same idempotency key and within the deadline.
func appendThroughEachNode(t *testing.T, cluster *devcluster.Cluster, log string, duration time.Duration) {
	authorities, authorityErr := pemfile.LoadAuthorities(cluster.AuthorityPath)
	token, tokenErr := os.ReadFile(cluster.TokenPath)
	if !assert.NoError(t, errors.Join(authorityErr, tokenErr)) {
		return
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	postRecord := func(ctx context.Context, node *devcluster.Node, offset int) error {
		body := fmt.Sprintf(`{"records": [{"value": "YQ=="}], "idempotencyKey": "%d", "expectedOffset": "%[1]d"}`, offset)
		url := node.HTTPURL + "/v1/logs/" + log + "/records"
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, content)
		}
		return err
	}
	endTime := time.Now().Add(duration)
	for offset := 0; time.Now().Before(endTime); offset++ {
		ctx, cancel := context.WithTimeout(t.Context(), weirv1.DefaultAppendTimeout)
		err := context.DeadlineExceeded
		for attempt := 0; err != nil && timer.Wait(ctx, 5*time.Millisecond); attempt++ {
			err = postRecord(ctx, cluster.Nodes[(offset+attempt)%len(cluster.Nodes)], offset)
		}
		cancel()
		if !assert.NoError(t, err, "offset=%d", offset) {
			return
		}
	}
}

// TestRollingUpgradeMissesNoDeadline upgrades five nodes under the load of the former release's client, HTTP publishers
// and a Kafka group. It verifies and reads the logs at each mix of versions, after the rise of the cluster version, and
// after the conversion of the stored records and a crash of all nodes.
func TestRollingUpgradeMissesNoDeadline(t *testing.T) {
	t.Run("v0.3.0", func(t *testing.T) { runRollingUpgrade(t, formerCommit, ids.ClusterVersion3) })
	t.Run("v0.4.0", func(t *testing.T) { runRollingUpgrade(t, latestReleaseCommit, ids.ClusterVersion4) })
}

func runRollingUpgrade(t *testing.T, releasedCommit string, releasedVersion ids.ClusterVersion) {
	const loadDuration, minLoadAfterRise = 100 * time.Second, 10 * time.Second
	releasedBinary := buildCommit(t, releasedCommit)
	cluster, environment := startClusterOf(t,
		devcluster.Options{Binary: releasedBinary, NodeCount: 5, Secure: true, Kafka: true})
	operator, err := client.New(cluster.Addresses(), cluster.ClientOptions()...)
	require.NoError(t, err)
	defer operator.Close()
	runner := newRepositoryRunner(t, ".", environment...)
	runner.requireSuccess(releasedBinary, "log", "create", "forwarded")
	runner.requireSuccess(releasedBinary, "log", "create", "idle", "--idempotency-window", "1h")
	keyed := client.Batch{IdempotencyKey: "first", Records: []client.Record{{Value: []byte("first")}}}
	_, err = operator.AppendBatch(t.Context(), "idle", keyed)
	require.NoError(t, err)
	valuesByLog := map[string]string{"idle": "first\n", "forwarded": "", "bench-9": "", upgradeTopic + "-0": ""}
	checkCluster := func(binary string, clusterVersion ids.ClusterVersion) {
		waitUntilHealthy(t, operator, clusterVersion)
		runner.requireSuccess(binary, "verify")
		for log, former := range valuesByLog {
			valuesByLog[log] = runner.requireSuccess(binary, "read", log)
			require.True(t, strings.HasPrefix(valuesByLog[log], former), "the records of log %s have changed", log)
		}
		result, err := operator.AppendBatch(t.Context(), "idle", keyed)
		require.NoError(t, err)
		require.Equal(t, client.AppendResult{Duplicate: true}, result)
	}

	startTime := time.Now()
	requireNoMiss := startBench(t, releasedBinary, environment, "--duration", loadDuration.String(), "--rate", *upgradeRate,
		"--idempotency-keys", "--keys", "1000", "--five-replica-share", "0.2", "--tail-readers", "10", "--read-rate", "50")
	var publishers sync.WaitGroup
	defer publishers.Wait()
	publishers.Go(func() { appendThroughEachNode(t, cluster, "forwarded", loadDuration) })
	requireExactDelivery := startKafkaLoad(t, cluster, loadDuration)
	for index, node := range cluster.Nodes {
		checkCluster(releasedBinary, releasedVersion)
		// A retry on another node would hide a failure to forward between two versions. Each mix of versions therefore
		// also serves unary calls, which are not retried, while no node stops.
		requireNoUnaryMiss := startBench(t, releasedBinary, environment, "--protocol", "grpc", "--duration", "2s", "--rate", "100",
			"--verify=false")
		startBench(t, process.BinaryPath, environment, "--log-prefix", "new-", "--logs", "5", "--duration", "2s", "--rate", "100")()
		requireNoUnaryMiss()
		replaceBinary(t, node, process.BinaryPath)
		// Until the rise, a node can return to the former release.
		if index == 2 {
			checkCluster(process.BinaryPath, releasedVersion)
			replaceBinary(t, cluster.Nodes[0], releasedBinary)
			checkCluster(releasedBinary, releasedVersion)
			replaceBinary(t, cluster.Nodes[0], process.BinaryPath)
		}
	}
	checkCluster(process.BinaryPath, ids.MaxClusterVersion)
	t.Logf("the cluster version had risen after %v", time.Since(startTime))
	require.Less(t, time.Since(startTime), loadDuration-minLoadAfterRise, "the load ends too soon after the upgrade")
	requireNoMiss()
	requireExactDelivery()
	publishers.Wait()
	checkCluster(releasedBinary, ids.MaxClusterVersion)

	for _, node := range cluster.Nodes {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			metrics, err := node.FetchHTTP(t.Context(), "/metrics")
			require.NoError(collector, err)
			require.True(collector, bytes.Contains(metrics, []byte("\nweir_store_unconverted_bytes 0\n")), "%s is still converting", node.Name)
		}, 2*time.Minute, time.Second)
	}
	for _, log := range listUserLogs(t, operator) {
		valuesByLog[log] = runner.requireSuccess(process.BinaryPath, "read", log)
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	checkCluster(process.BinaryPath, ids.MaxClusterVersion)
}

func replaceBinary(t *testing.T, node *devcluster.Node, binary string) {
	node.Stop()
	node.Command[0] = binary
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(t.Context()))
}

func waitUntilHealthy(t *testing.T, operator *client.Client, clusterVersion ids.ClusterVersion) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := operator.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
		require.NoError(collector, err)
		require.Equal(collector, "healthy", status.Health, "problems=%v", status.Problems)
		require.EqualValues(collector, clusterVersion, status.ClusterVersion)
	}, time.Minute, 100*time.Millisecond)
}

// listUserLogs omits the internal logs, which the nodes trim.
func listUserLogs(t *testing.T, operator *client.Client) (names []string) {
	response, err := operator.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
	require.NoError(t, err)
	for _, log := range response.Logs {
		if !catalog.IsInternalLog(log.Name) {
			names = append(names, log.Name)
		}
	}
	return names
}
