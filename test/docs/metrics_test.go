package docs

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/server/admin"
	"github.com/saltmarsh/weir/test/process"
)

func TestMetrics(t *testing.T) {
	binaryPath, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	cluster := process.StartCluster(t, devcluster.Options{Binary: binaryPath, NodeCount: 1, Secure: true})
	fetchMetrics := func() string {
		metrics, err := cluster.Nodes[0].FetchHTTP(t.Context(), "/metrics")
		require.NoError(t, err)
		return string(metrics)
	}
	metrics := fetchMetrics()

	t.Run("the reference matches a running node", func(t *testing.T) {
		var rows []string
		for _, match := range regexp.MustCompile(`# HELP (weir_\w+) (.*)\n# TYPE \w+ (\w+)`).FindAllStringSubmatch(metrics, -1) {
			rows = append(rows, fmt.Sprintf("| `%s` | %s | %s |", match[1], match[3], match[2]))
		}
		requireLastTable(t, "docs/metrics.md", rows)
	})

	t.Run("the alert rules use existing metrics and are documented", func(t *testing.T) {
		rules := readFile(t, "packaging/prometheus/alerts.yml")
		page := readFile(t, "docs/monitoring.md")
		for _, name := range regexp.MustCompile(`weir_\w+`).FindAllString(rules, -1) {
			assert.True(t, regexp.MustCompile(`\n`+name+`\b`).MatchString(metrics), "no metric is named %s", name)
		}
		for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
			assert.True(t, strings.Contains(page, "`"+match[1]+"`"), "docs/monitoring.md lacks %s", match[1])
		}
	})

	t.Run("each query of the dashboard uses existing metrics", func(t *testing.T) {
		dashboard := readFile(t, "packaging/grafana/dashboard.json")
		selectors := regexp.MustCompile(`(\w+)\{job=`).FindAllStringSubmatch(dashboard, -1)
		require.GreaterOrEqual(t, len(selectors), strings.Count(dashboard, `"expr"`))
		for _, selector := range selectors {
			const scrapeMetric = "up"
			isServed := regexp.MustCompile(`\n` + selector[1] + `\b`).MatchString(metrics)
			assert.True(t, isServed || selector[1] == scrapeMetric, "no metric is named %s", selector[1])
		}
	})

	t.Run("the number of series is bounded whatever the number of logs and consumers", func(t *testing.T) {
		weir, err := client.New(cluster.Addresses(), cluster.ClientOptions()...)
		require.NoError(t, err)
		defer weir.Close()
		request := &weirv1.CreateLogsRequest{ReplicaCount: 1}
		for index := range 100 {
			request.Names = append(request.Names, fmt.Sprintf("log-%d", index))
		}
		_, err = weir.Admin().CreateLogs(t.Context(), request)
		require.NoError(t, err)
		_, err = weir.Append(t.Context(), "log-99", client.Record{}, client.Record{})
		require.NoError(t, err)
		for index := range admin.MaxUsageLabels + 10 {
			require.NoError(t, weir.SetCursor(t.Context(), "log-99", fmt.Sprint("consumer-", index), 1))
		}
		require.NoError(t, weir.SetCursor(t.Context(), "log-99", `a"} 1 \`, 0))
		later := fetchMetrics()
		require.Equal(t, strings.Count(metrics, "\nweir_")+2*admin.MaxUsageLabels, strings.Count(later, "\nweir_"))
		require.Contains(t, later, `weir_consumer_lag_records{consumer="a\"} 1 \\"} 2`+"\n")
		require.Contains(t, later, `weir_consumer_lag_records{consumer=""} 11`+"\n")
		require.Regexp(t, `weir_log_size_bytes{log="log-99"} [1-9]`, later)
	})
}
