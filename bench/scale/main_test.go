//go:build linux

package main

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFloorIsMeasuredThroughEveryServer(t *testing.T) {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var addresses []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		directory := t.TempDir()
		servers.Go(func() { assert.NoError(t, serveFloor(t.Context(), listener, directory)) })
	}
	latencies, err := measureFloor(addresses, 20*time.Millisecond, 0)
	require.NoError(t, err)
	require.IsNonDecreasing(t, latencies)
	require.Positive(t, latencies[0])
}

func TestUsageSeparatesTheController(t *testing.T) {
	var addresses []string
	for index := range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer,
				"# HELP weir_peers Peers.\nweir_catalog_leader %d\nweir_peers %d\nprocess_cpu_seconds_total 9\n", index/3, 10+index)
		}))
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	source, err := newScraper("", "")
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, printUsage(t.Context(), &output, source, addresses, time.Millisecond))
	require.Regexp(t, `peers +13.0 +10.0 +11.0 +11.0 +12.0 +`+addresses[2], output.String())
	require.Regexp(t, `CPU, % of a core( +0.0){5}`, output.String())
}
