//go:build acceptance

package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/process"
)

func TestAlertRules(t *testing.T) {
	runner := newRepositoryRunner(t, "packaging/prometheus")
	runner.requireSuccess("promtool", "check", "rules", "--lint-fatal", "alerts.yml")
	runner.requireSuccess("promtool", "test", "rules", "alerts_test.yml")
}

// test/docs checks the names of the metrics.
func TestDashboardQueriesParse(t *testing.T) {
	content, err := os.ReadFile("../../packaging/grafana/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			assert.Contains(t, target.Expr, `{job="$job"`)
			rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", queryCount, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
			queryCount++
		}
	}
	require.Equal(t, strings.Count(string(content), `"expr"`), queryCount)
	runner := commandRunner{t: t, directory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(runner.directory, "rules.yml"), []byte(rules), 0o600))
	runner.requireSuccess("promtool", "check", "rules", "rules.yml")
}

func TestMetricsFollowPrometheusConventions(t *testing.T) {
	cluster, _ := startCluster(t, true)
	metrics, err := cluster.Nodes[0].FetchHTTP(t.Context(), "/metrics")
	require.NoError(t, err)
	runner := commandRunner{t: t, directory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(runner.directory, "metrics.txt"), metrics, 0o600))
	runner.requireSuccess("bash", "-c", "promtool check metrics <metrics.txt")
}

// The assertions are in browser/status_page.test.js. It saves screenshots if SCREENSHOT_DIRECTORY is set.
func TestStatusPage(t *testing.T) {
	chromiumPath, err := exec.LookPath("chromium")
	require.NoError(t, err)
	plainCluster, _ := startCluster(t, false, "--fault-injection", "--backlog-limit-bytes=2MiB")
	secureCluster, _ := startCluster(t, true)
	runner := newRepositoryRunner(t, "test/acceptance/browser", "CHROMIUM_PATH="+chromiumPath, "BINARY_PATH="+process.BinaryPath,
		"PLAIN_MANIFEST_PATH="+plainCluster.ManifestPath(), "SECURE_MANIFEST_PATH="+secureCluster.ManifestPath())
	runner.requireSuccess("npm", "ci")
	t.Log(runner.requireSuccess("npm", "test"))
}
