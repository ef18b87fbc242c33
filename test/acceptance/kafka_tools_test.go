//go:build acceptance

package acceptance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/process"
)

// runTool runs a class of org.apache.kafka.tools with input on its stdin.
func (r kafkaRunner) runTool(input, class string, arguments ...string) string {
	r.t.Helper()
	return r.requireSuccess("bash", append([]string{
		"-c", `printf %s "$0" | timeout 120 java "$@"`, input, "-cp", r.classPath, "org.apache.kafka.tools." + class,
	}, arguments...)...)
}

// runAdminTool runs a tool that takes --command-config.
func (r kafkaRunner) runAdminTool(class string, arguments ...string) string {
	r.t.Helper()
	return r.runTool("", class,
		append(arguments, "--bootstrap-server", r.brokers, "--command-config", r.propertiesPath)...)
}

func TestKafkaConsoleTopicAndPerformanceTools(t *testing.T) {
	runner := startKafkaCluster(t)
	runner.runAdminTool("TopicCommand", "--create", "--topic=payments", "--partitions=1",
		"--config=retention.ms=600000")
	require.Equal(t, "payments\n", runner.runAdminTool("TopicCommand", "--list"))
	require.Regexp(t, `PartitionCount: 1\s+ReplicationFactor: 3\s.*retention.ms=600000`,
		runner.runAdminTool("TopicCommand", "--describe", "--topic=payments"))

	var expected strings.Builder
	for _, codec := range []string{"gzip", "snappy", "lz4", "zstd"} {
		line := strings.Repeat(codec, 1000) + "\n"
		runner.runTool(line, "ConsoleProducer", "--bootstrap-server", runner.brokers, "--topic=payments",
			"--producer.config", runner.propertiesPath, "--compression-codec", codec)
		expected.WriteString(line)
	}
	require.Equal(t, expected.String(), runner.runTool("", "consumer.ConsoleConsumer", "--topic=payments",
		"--bootstrap-server", runner.brokers, "--consumer.config", runner.propertiesPath,
		"--from-beginning", "--max-messages=4"))

	require.Contains(t, runner.runTool("", "ProducerPerformance", "--topic=payments", "--num-records=4996",
		"--record-size=1024", "--throughput=-1", "--producer.config", runner.propertiesPath), "4996 records sent")
	require.Contains(t, runner.runTool("", "ConsumerPerformance", "--topic=payments", "--messages=5000",
		"--timeout=60000", "--bootstrap-server", runner.brokers, "--consumer.config", runner.propertiesPath), ", 5000, ")

	offsetsPath := filepath.Join(t.TempDir(), "offsets.json")
	require.NoError(t, os.WriteFile(offsetsPath, []byte(`{"version":1,"partitions":[{"topic":"payments","partition":0,"offset":4321}]}`), 0o600))
	require.Contains(t, runner.runAdminTool("DeleteRecordsCommand", "--offset-json-file", offsetsPath), "low_watermark: 4321")
	require.Regexp(t, `"partition":"payments-0","size":[1-9]`, runner.runAdminTool("LogDirsCommand", "--describe"))

	runner.runAdminTool("TopicCommand", "--delete", "--topic=payments")
	require.Empty(t, strings.TrimSpace(runner.runAdminTool("TopicCommand", "--list")))
}

func TestKafkaConsumerGroupTool(t *testing.T) {
	runner := startKafkaCluster(t)
	runGroupTool := func(arguments ...string) string {
		return runner.runAdminTool("consumer.group.ConsumerGroupCommand", arguments...)
	}
	runner.requireSuccess(process.BinaryPath, "log", "create", "payments")
	runner.requireRoundTrip([]string{"./client.sh"}, "payments", "value-")
	require.Equal(t, "ledger\n", runGroupTool("--list"))
	require.Regexp(t, `ledger +payments +0 +30 +30 +0 `, runGroupTool("--describe", "--group=ledger"))
	require.Regexp(t, `Empty +0`, runGroupTool("--describe", "--group=ledger", "--state"))

	runGroupTool("--delete-offsets", "--group=ledger", "--topic=payments")
	require.NotContains(t, runner.requireSuccess(process.BinaryPath, "cursor", "list", "payments"), "ledger")
	runGroupTool("--reset-offsets", "--group=ledger", "--topic=payments", "--to-offset=7", "--execute")
	require.Equal(t, "7\n", runner.requireSuccess(process.BinaryPath, "cursor", "get", "payments", "ledger"))
	runner.requireSuccess(process.BinaryPath, "cursor", "set", "payments", "ledger", "9")
	require.Regexp(t, `ledger +payments +0 +9 +30 +21 `, runGroupTool("--describe", "--all-groups"))

	runGroupTool("--delete", "--group=ledger")
	require.Empty(t, runGroupTool("--list"))
	require.NotContains(t, runner.requireSuccess(process.BinaryPath, "cursor", "list", "payments"), "ledger")
}

func TestKafkaStreamsEmitsEachBackfilledWindowOnce(t *testing.T) {
	runner := startKafkaCluster(t)
	runner.requireSuccess(process.BinaryPath, "log", "create", "payments.events", "payments.windows")
	directory := t.TempDir()
	runner.requireSuccess("mvn", "-q", "-f", "streams-pom.xml", "dependency:copy-dependencies", "-DoutputDirectory="+directory)
	output := runner.requireSuccess("timeout", "120", "java", "-cp", directory+"/*", "StreamsWindows.java", t.TempDir())
	require.Equal(t, strings.Fields("0=60 1=60 2=60 3=60 4=60 5=60 6=60 7=60 8=60 9=60"), strings.Fields(output))
}
