package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/loadgen"
)

func TestBenchProtocols(t *testing.T) {
	t.Parallel()
	weir := commandRunner{t: t, servers: startCluster(t, 3).Addresses()}
	for _, protocol := range []string{"stream", "grpc", "http"} {
		var result loadgen.Result
		weir.decodeJSON(&result, "bench", "--protocol", protocol, "--connections=3", "--logs=4", "--rate=400", "--duration=500ms",
			"--deadline=30s", "--retention-bytes=1GiB", "--keys=5", "--idempotency-keys", "--verify")
		require.Equal(t, &loadgen.Verification{Checked: 200}, result.Verify, protocol)
	}
	require.Contains(t, weir.requireSuccess("log", "describe", "bench-3"), "1.0 GiB")
	weir.requireFailure("is not stream, grpc, http or kafka", "bench", "--protocol=ftp")
}
