package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client/clienttest"
)

// runAgainstCluster runs a weir command in this process and returns its standard output.
func runAgainstCluster(t *testing.T, cluster *clienttest.Cluster, input string, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := NewRootCommand()
	root.SetArgs(append(arguments, "--servers", strings.Join(cluster.Addresses(), ",")))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestAppendAndReadCommands(t *testing.T) {
	cluster := clienttest.Start(t, 3)
	cluster.CreateLogs("a")
	for _, step := range []struct{ input, arguments, expectedOutput, expectedError string }{
		{"", "append a", "", ""},
		{"x\r\n\ny", "append a", "0\n1\n2\n", ""},
		{"", "read a", "x\r\n\ny\n", ""},
		{"k1\nk2\n", "append a --key k --idempotency-key once --json", "{\"offset\":3}\n{\"offset\":4}\n", ""},
		{"k1\nk2\n", "append a --key k --idempotency-key once", "3\n4\n", ""},
		{"z\n", "append a --expected-offset 4", "", "condition failed"},
		{"z\n", "append a --expected-offset 5", "5\n", ""},
		{"", "read a --key k", "k1\nk2\n", ""},
		{"", "read a --from 4", "k2\nz\n", ""},
		{"", "read a --from 04 --limit 09", "k2\nz\n", ""},
		{"", "read a --from 6", "", ""},
		{"", "read a --from 99", "", "offset out of range"},
		{"", "read a --cursor c --limit 4", "x\r\n\ny\nk1\n", ""},
		{"", "read a --cursor c --follow --limit 2", "k2\nz\n", ""},
		{"", "read a --cursor c", "", ""},
		{"", "read absent", "", "not found"},
		{"kept\n" + strings.Repeat("v", 2<<20) + "\nnever sent\n", "append a", "6\n", "lines 2 to 2"},
		{"", "read a --from 6", "kept\n", ""},
	} {
		output, err := runAgainstCluster(t, cluster, step.input, strings.Fields(step.arguments)...)
		if step.expectedError == "" {
			require.NoError(t, err, step.arguments)
		} else {
			require.ErrorContains(t, err, step.expectedError, step.arguments)
		}
		require.Equal(t, step.expectedOutput, output, step.arguments)
	}
}

func TestAppendCommandSplitsLargeInput(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	cluster.CreateLogs("a")
	input := strings.Repeat("line\n", 30_000) + strings.Repeat(strings.Repeat("v", 900<<10)+"\n", 3)
	_, err := runAgainstCluster(t, cluster, input, "append", "a", "--key", strings.Repeat("k", 400))
	require.NoError(t, err)
	output, err := runAgainstCluster(t, cluster, "", "read", "a")
	require.NoError(t, err)
	require.True(t, input == output, "the output has %d bytes, expected %d", len(output), len(input))
}

func TestBenchCommandPrintsMergeableJSON(t *testing.T) {
	cluster := clienttest.Start(t, 3)
	output, err := runAgainstCluster(t, cluster, "", strings.Fields(
		"bench --logs 3 --rate 500 --duration 100ms --record-bytes 1KiB --deadline 30s --verify --histograms --json")...)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "result.json")
	require.NoError(t, os.WriteFile(path, []byte(output), 0o600))
	output, err = runAgainstCluster(t, cluster, "", "bench", "merge", path, path, "--json")
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte(`{"nodes": []}`), 0o600))
	_, err = runAgainstCluster(t, cluster, "", "bench", "merge", path)
	require.ErrorContains(t, err, "not the output of 'weir bench --json'")

	var result map[string]any
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Subset(t, result, map[string]any{
		"offered": 100.0, "acknowledged": 100.0, "busy": 0.0, "timed_out": 0.0, "failed": 0.0, "acknowledged_per_second": 1000.0,
		"verify": map[string]any{"checked": 100.0, "lost": 0.0, "duplicated": 0.0, "misplaced": 0.0},
	})
	for _, field := range []string{"p50_ms", "p99_ms", "p999_ms", "max_ms"} {
		require.Positive(t, result[field], field)
	}
}

func TestConditionalAppendContinuesAfterSkippedOffsets(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	cluster.CreateLogs("a")
	_, err := runAgainstCluster(t, cluster, "former\n", "append", "a")
	require.NoError(t, err)
	cluster.DeleteLog("a")
	cluster.CreateLogs("a")
	const lineCount = lineBatchRecords + 1
	output, err := runAgainstCluster(t, cluster, strings.Repeat("x\n", lineCount), "append", "a", "--expected-offset", "0")
	require.NoError(t, err)
	require.Len(t, strings.Fields(output), lineCount)
}
