//go:build linux

package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

const scrapeTimeout = 10 * time.Second

// usageRows lists the metrics of the report. Those that end in _total or _count are reported per second.
var usageRows = []struct {
	title, metric string
	factor        float64
}{
	{"CPU, % of a core", "process_cpu_seconds_total", 100},
	{"resident MiB", "process_resident_memory_bytes", 1.0 / (1 << 20)},
	{"machine receives, kB/s", "process_network_receive_bytes_total", 1e-3},
	{"machine sends, kB/s", "process_network_transmit_bytes_total", 1e-3},
	{"peers", "weir_peers", 1},
	{"goroutines", "go_goroutines", 1},
	{"replicas", "weir_replicas", 1},
	{"leaders", "weir_leaders", 1},
	{"appends/s", "weir_append_duration_seconds_count", 1},
	{"elections/s", "weir_elections_total", 1},
	{"catalog sent, kB/s", "weir_catalog_sent_bytes_total", 1e-3},
	{"controller rounds/s", "weir_controller_rounds_total", 1},
	{"controller planning, % of a core", "weir_controller_planning_seconds_total", 100},
	{"controller reports, kB/s", "weir_controller_report_bytes_total", 1e-3},
}

type scraper struct {
	client        http.Client
	scheme, token string
}

func newScraper(authorityPath, tokenPath string) (*scraper, error) {
	s := &scraper{client: http.Client{Timeout: scrapeTimeout}, scheme: "http"}
	if authorityPath == "" {
		return s, nil
	}
	authorities, authorityErr := pemfile.LoadAuthorities(authorityPath)
	token, tokenErr := os.ReadFile(tokenPath)
	s.scheme, s.token = "https", strings.TrimSpace(string(token))
	s.client.Transport = &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12},
	}
	return s, errors.Join(authorityErr, tokenErr)
}

// scrapeMetrics returns the value of each sample, by its name and labels.
func (s *scraper) scrapeMetrics(ctx context.Context, address string) (map[string]float64, error) {
	request, err := security.NewHTTPRequest(ctx, http.MethodGet, s.scheme+"://"+address+"/metrics", s.token, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	values := map[string]float64{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}

// measureNode returns a node's gauges, and the rates of its counters over duration.
func (s *scraper) measureNode(ctx context.Context, address string, duration time.Duration) (map[string]float64, error) {
	before, err := s.scrapeMetrics(ctx, address)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	time.Sleep(duration)
	values, err := s.scrapeMetrics(ctx, address)
	for name, value := range values {
		if strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_count") {
			values[name] = (value - before[name]) / time.Since(startTime).Seconds()
		}
	}
	return values, err
}

func printUsage(
	ctx context.Context, output io.Writer, source *scraper, addresses []string, duration time.Duration,
) error {
	nodes := make([]map[string]float64, len(addresses))
	errs := make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() { nodes[index], errs[index] = source.measureNode(ctx, address, duration) })
	}
	group.Wait()
	var controller map[string]float64
	var others []int
	for index, values := range nodes {
		switch {
		case errs[index] != nil:
		case values["weir_catalog_leader"] == 1:
			controller = values
			fmt.Fprintf(output, "the controller is on %s\n", addresses[index])
		default:
			others = append(others, index)
		}
	}
	if len(others) == 0 {
		return errors.Join(errors.New("no node answered, apart from the controller's"), errors.Join(errs...))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d other nodes of %d\tCONTROLLER\tMIN\tMEDIAN\tP99\tMAX\tON\n", len(others), len(addresses))
	for _, row := range usageRows {
		getValue := func(index int) float64 { return nodes[index][row.metric] * row.factor }
		slices.SortFunc(others, func(a, b int) int { return cmp.Compare(getValue(a), getValue(b)) })
		fmt.Fprintf(table, "%s\t%.1f", row.title, controller[row.metric]*row.factor)
		for _, percent := range []int{0, 50, 99, 100} {
			fmt.Fprintf(table, "\t%.1f", getValue(getPercentile(others, percent)))
		}
		fmt.Fprintf(table, "\t%s\n", addresses[getPercentile(others, 100)])
	}
	return table.Flush()
}
