package safety

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/process"
)

// sendHTTP sends a request to the first node.
func (c *testCluster) sendHTTP(method, path, body string, header http.Header) (statusCode int, responseBody string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Nodes[0].HTTPURL+path, strings.NewReader(body))
	require.NoError(c.t, err)
	if header != nil {
		request.Header = header
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

// runCommand runs weir against the cluster, in a temporary directory, and returns stdout and stderr.
func (c *testCluster) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, process.BinaryPath, arguments...)
	command.Dir = c.t.TempDir()
	command.Env = append(os.Environ(), "WEIR_SERVERS="+strings.Join(c.Addresses(), ","))
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestIgnoredPartOfHTTPRequestIsAnError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	cluster.createLogs(cluster.Nodes[0], nil, "payments", "refunds")
	const recordsPath = "/v1/logs/payments/records"
	const records = `"records": [{"value": "YQ=="}]`
	for _, request := range []struct{ method, path, body, expectedName string }{
		{"GET", recordsPath + "?offset=500", "", "offset"},
		{"GET", recordsPath + "?From=0", "", "From"},
		{"GET", recordsPath + "?from=0&from=1", "", "from"},
		{"GET", recordsPath + "?maxBytes=1&max_bytes=2", "", "max_bytes"},
		{"GET", recordsPath + "?log=refunds", "", "log"},
		{"GET", recordsPath, `{"from": "500"}`, "body"},
		{"GET", "/v1/status?verbose=true", "", "verbose"},
		{"POST", recordsPath + "?expectedOffset=7", "{" + records + "}", "expectedOffset"},
		{"POST", recordsPath, `{"log": "refunds", ` + records + "}", "refunds"},
		{"POST", recordsPath, `{"idempotencyId": "a", ` + records + "}", "idempotencyId"},
		{"POST", recordsPath, "{" + records + ", " + records + "}", "records"},
		{"PUT", "/v1/logs/payments/cursors/ledger?offset=0", "", "offset"},
		{"PUT", "/v1/logs/payments/cursors/ledger", "\n", "body"},
		{"DELETE", "/v1/logs/refunds?dryRun=true", "", "dryRun"},
	} {
		statusCode, body := cluster.sendHTTP(request.method, request.path, request.body, nil)
		assert.Equal(t, http.StatusBadRequest, statusCode, "request=%v", request)
		assert.Contains(t, body, request.expectedName)
	}
	statusCode, _ := cluster.sendHTTP("POST", recordsPath, "{"+records+"}", http.Header{"Idempotency-Key": {"a"}})
	assert.Equal(t, http.StatusBadRequest, statusCode, "header Idempotency-Key")
	assert.Empty(t, cluster.readValues(cluster.Nodes[0], "payments"))

	for _, path := range []string{recordsPath + "?from=0&limit=1&max_bytes=9", "/v1/node?logIds=1&logIds=2"} {
		statusCode, body := cluster.sendHTTP("GET", path, "", nil)
		assert.Equal(t, http.StatusOK, statusCode, body)
	}
}

func TestDestructiveUpdateNeedsConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3})
	node := cluster.Nodes[0]
	cluster.createLogs(node, nil, "payments")
	createdSettings := cluster.describeLog(node, "payments").Settings
	for range 20 {
		_, err := cluster.appendValue(node, "payments", strings.Repeat("x", 1000), callTimeout)
		require.NoError(t, err)
	}
	time.Sleep(100 * time.Millisecond)

	for flag, expectedLoss := range map[string]string{
		"--retention-bytes=50":    "20 of its 20 records",
		"--retention-bytes=11000": "10 of its 20 records",
		"--retention-age=90ms":    "20 of its 20 records",
		"--replicas=1":            "2 of 3 replicas",
	} {
		output, err := cluster.runCommand("log", "update", "payments", flag)
		assert.Error(t, err, flag)
		assert.Contains(t, output, expectedLoss)
	}
	statusCode, body := cluster.sendHTTP("PATCH", "/v1/logs/payments", `{"retentionMs": 90}`, nil)
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, body, "20 of its 20 records")
	description := cluster.describeLog(node, "payments")
	require.EqualValues(t, 3, description.ReplicaCount)
	require.Equal(t, createdSettings.String(), description.Settings.String())

	output, err := cluster.runCommand("log", "update", "payments", "--retention-age=1h", "--retention-bytes=1GB")
	require.Error(t, err)
	require.Contains(t, output, "removes no record yet")
	output, err = cluster.runCommand("log", "update", "payments", "--retention-age=90ms", "--yes")
	require.NoError(t, err, output)
	require.EqualValues(t, 90, cluster.describeLog(node, "payments").Settings.RetentionMs)
}

func TestAdministrativeChangesAreLoggedWithTheirCaller(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t,
		devcluster.Options{NodeCount: 1, Secure: true, NodeArguments: []string{"--log-level=error"}})
	node := cluster.Nodes[0]
	cluster.createLogs(node, nil, "payments")
	ctx := cluster.newTokenContext(cluster.createToken("alice", adminGrants), callTimeout)
	admin := cluster.dialAdminService(node)
	_, err := admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: "payments", RetentionMs: new(uint64(90)), Confirm: true})
	require.NoError(t, err)
	_, err = admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: "payments"})
	require.NoError(t, err)

	content, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	for _, pattern := range []string{
		`InitCluster caller=certificate:n1 `,
		`CreateLogs caller=token:admin .*payments.* result=OK`,
		`CreateToken caller=token:admin .*alice.* result=OK`,
		`UpdateLog caller=token:alice remote_address=127.0.0.1:.*retention_ms\\":90.* result=OK`,
		`DeleteLog caller=token:alice .*payments.* result=OK`,
	} {
		assert.Regexp(t, pattern, string(content))
	}
}

func TestZonesIgnoreLetterCase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 4, Zones: []string{"a", "A", "b", "c"}})
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprint("payments-", index))
	}
	cluster.createLogs(cluster.Nodes[0], nil, names...)

	admin := cluster.dialAdminService(cluster.Nodes[0])
	response, err := admin.ListLogs(cluster.newAdminContext(callTimeout), &weirv1.ListLogsRequest{})
	require.NoError(t, err)
	require.Len(t, response.Logs, len(names))
	for _, log := range response.Logs {
		assert.NotSubset(t, log.Nodes, []string{"n1", "n2"}, log.Name)
	}
}

func TestHeaderKeyThatIsNotUTF8IsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	cluster.createLogs(cluster.Nodes[0], nil, "payments")
	request := newPaymentRequest()
	request.Records[0].Headers = []*weirv1.Header{{Key: "caf\xe9"}}

	logs := cluster.dialLogService(cluster.Nodes[0])
	_, err := logs.Append(cluster.newAdminContext(callTimeout), request, grpc.ForceCodecV2(weirv1.Codec{}))

	assert.Equal(t, codes.InvalidArgument, status.Code(err))
	assert.Empty(t, cluster.readValues(cluster.Nodes[0], "payments"))
}

func TestHighestDurationsDoNotOverflow(t *testing.T) {
	t.Parallel()
	const maxMilliseconds = uint64(math.MaxInt64 / time.Millisecond)
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	node := cluster.Nodes[0]
	for _, windowMilliseconds := range []uint64{math.MaxUint32 * 1000, (math.MaxUint32 + 1) * 1000, maxMilliseconds} {
		request := newPaymentRequest()
		request.Log = fmt.Sprint("window-", windowMilliseconds)
		cluster.createLogs(node, &weirv1.LogSettings{IdempotencyWindowMs: windowMilliseconds}, request.Log)
		for _, key := range []string{"", "key", "key"} {
			request.IdempotencyKey = key
			_, err := cluster.dialLogService(node).Append(cluster.newAdminContext(callTimeout), request)
			require.NoError(t, err)
		}
		assert.Len(t, cluster.readValues(node, request.Log), 2, request.Log)
	}

	cluster.createLogs(node, &weirv1.LogSettings{RetentionMs: maxMilliseconds}, "payments")
	for _, timeout := range []time.Duration{callTimeout, math.MaxInt64, callTimeout} {
		_, err := cluster.appendValue(node, "payments", "payment", timeout)
		assert.NoError(t, err, "timeout=%v", timeout)
	}
	// An overflow of the retention timer, which is set a second after an append, makes the idle event loop spin.
	const idleDuration = 2 * time.Second
	time.Sleep(idleDuration)
	startSeconds := cluster.readCPUSeconds(node)
	time.Sleep(idleDuration)
	assert.Less(t, cluster.readCPUSeconds(node)-startSeconds, idleDuration.Seconds()/5)
}

func (c *testCluster) readCPUSeconds(node *devcluster.Node) float64 {
	metrics, err := node.FetchHTTP(c.t.Context(), "/metrics")
	require.NoError(c.t, err)
	match := regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`).FindSubmatch(metrics)
	require.NotNil(c.t, match)
	seconds, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return seconds
}

func TestValuesAsUsersWriteThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 1})
	output, err := cluster.runCommand("log", "create", "payments", "--replicas=1", "--retention-age=90d")
	if assert.NoError(t, err, output) {
		assert.EqualValues(t, 90*24*3600*1000, cluster.describeLog(cluster.Nodes[0], "payments").Settings.RetentionMs)
	}
	for _, arguments := range [][]string{
		{"append", "payments", "--idempotency-key="},
		{"read", "payments", "--cursor="},
		{"log", "update", "payments", "--retention-bytes=0.5"},
	} {
		output, _ := cluster.runCommand(arguments...)
		assert.Contains(t, output, "invalid argument", "arguments=%q", arguments)
	}
	// A node whose settings are valid gets as far as its address, which the cluster's node holds.
	const validSettingsMessage = "address already in use"
	for setting, expectedMessage := range map[string]string{
		"log-level: warning":  validSettingsMessage,
		"repair-after: 1d":    validSettingsMessage,
		"log-level: verbose":  "debug, info, warn and error",
		"data-dir: ${DATA}/x": "${DATA}, which only a shell expands",
	} {
		path := filepath.Join(t.TempDir(), "weir.yaml")
		require.NoError(t, os.WriteFile(path, []byte(setting), 0o600))
		output, _ := cluster.runCommand("serve", "--config", path, "--address", cluster.Nodes[0].Address)
		assert.Contains(t, output, expectedMessage, setting)
	}
}
