package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryFeatureWorksThroughEveryInterface(t *testing.T) {
	require.NoError(t, runBenchmark(t.Context(), options{
		parentDirectory: t.TempDir(), largeCount: 2000, largeValueBytes: 100, catchUpCount: 1000, lineCount: 1000,
		unappliedCount: 100, sampleCount: 2, loadRate: 500,
	}))
}

func TestEveryWorkloadRunsAndIsVerified(t *testing.T) {
	require.NoError(t, runBenchmark(t.Context(), options{
		parentDirectory: t.TempDir(), workloadNames: allWorkloads, logCount: 5, clientCount: 10, loadRate: 400, duration: 200 * time.Millisecond,
	}))
}

func TestUnknownWorkloadIsRefused(t *testing.T) {
	_, err := selectWorkloads(options{workloadNames: "HTTP, udp"})
	require.ErrorContains(t, err, `" udp" is not among plain, `)
}
