package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryFeatureWorksThroughEveryInterface(t *testing.T) {
	require.NoError(t, runBenchmark(t.Context(), options{
		parentDirectory: t.TempDir(), largeCount: 2000, largeValueBytes: 100, catchUpCount: 1000, lineCount: 1000,
		unappliedCount: 100, sampleCount: 2, loadRate: 500,
	}))
}
