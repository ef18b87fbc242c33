package safety

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/process"
)

func TestBenchVerifiesThroughKafkaListener(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{NodeCount: 3, Kafka: true, Secure: true})
	output, err := exec.CommandContext(t.Context(), process.BinaryPath, "bench", "--protocol=kafka", "--json", "--verify",
		"--servers", cluster.Nodes[0].KafkaAddress, "--ca-cert", cluster.AuthorityPath, "--token-file", cluster.TokenPath,
		"--logs=6", "--rate=200", "--duration=1s", "--deadline=30s", "--keys=5", "--publisher-clients=3").Output()
	require.NoError(t, err)
	var result loadgen.Result
	require.NoError(t, json.Unmarshal(output, &result))
	require.Equal(t, &loadgen.Verification{Checked: 200}, result.Verify)
}
