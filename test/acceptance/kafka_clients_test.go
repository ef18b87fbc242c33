//go:build acceptance

package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/process"
)

// kafkaRunner runs Kafka clients in the directory kafka, with SASL_SSL and a token for the logs that start with
// "payments".
type kafkaRunner struct {
	commandRunner
	brokers string
	// classPath has Kafka's client and tools, and propertiesPath their settings.
	classPath      string
	propertiesPath string
	nodeLogPaths   []string
}

func startKafkaCluster(t *testing.T) kafkaRunner {
	options := devcluster.Options{Binary: process.BinaryPath, NodeCount: 3, Secure: true, Kafka: true}
	cluster, environment := startClusterOf(t, options)
	brokers := cluster.KafkaAddresses()
	directory := t.TempDir()
	r := kafkaRunner{
		commandRunner: newRepositoryRunner(t, "test/acceptance/kafka",
			environment...), brokers: strings.Join(brokers, ","),
		classPath: filepath.Join(directory, "*"), propertiesPath: filepath.Join(directory, "client.properties"),
	}
	for _, node := range cluster.Nodes {
		r.nodeLogPaths = append(r.nodeLogPaths, node.LogPath)
	}
	r.requireSuccess("mvn", "-q", "-f", "../../../bench/peers/kafka", "dependency:copy-dependencies",
		"-DoutputDirectory="+directory)
	token := strings.TrimSpace(r.requireSuccess(process.BinaryPath, "token", "create", "kafka", "--grant=admin:payments"))
	r.environment = append(r.environment, "WEIR_TOKEN="+token, "BROKERS="+r.brokers, "JAVA_PROPERTIES="+r.propertiesPath,
		"JAVA_TOOL_OPTIONS=-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "PYTHONDONTWRITEBYTECODE=1")
	require.NoError(t, os.WriteFile(r.propertiesPath, fmt.Appendf(nil, `bootstrap.servers=%s
security.protocol=SASL_SSL
ssl.truststore.type=PEM
ssl.truststore.location=%s
sasl.mechanism=PLAIN
sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="token" password="%s";
`, r.brokers, cluster.AuthorityPath, token), 0o600))
	return r
}

// requireRoundTrip runs one of the client programs, which must consume exactly what it has just produced.
func (r kafkaRunner) requireRoundTrip(command []string, topic, valuePrefix string) {
	r.t.Helper()
	var values []string
	for index := range 30 {
		values = append(values, fmt.Sprint(valuePrefix, index))
	}
	output := r.requireSuccess("env", slices.Concat([]string{"TOPIC=" + topic, "timeout", "120"}, command, values)...)
	require.ElementsMatch(r.t, values, strings.Fields(output))
}

func TestKafkaClientsProduceAndConsumeInAGroup(t *testing.T) {
	runner := startKafkaCluster(t)
	// All clients but Java get only the rights that they need.
	token := runner.requireSuccess("env", "WEIR_TOKEN=", process.BinaryPath, "token", "create", "service",
		"--grant=append:payments.,read:payments.,cursor:payments.")
	runner.environment = append(runner.environment, "WEIR_TOKEN="+strings.TrimSpace(token))
	pythonDirectory := t.TempDir()
	runner.requireSuccess("python3", "-m", "pip", "install", "--target", pythonDirectory, "-r", "requirements.txt")
	runner.requireSuccess("npm", "ci")
	for name, command := range map[string][]string{
		"java":    {"java", "-cp", runner.classPath, "Client.java"},
		"kcat":    {"./client.sh"},
		"python":  {"env", "PYTHONPATH=" + pythonDirectory, "python3", "client.py"},
		"kafkajs": {"node", "client.js"},
	} {
		t.Run(name, func(t *testing.T) {
			runner.t = t
			topic := "payments." + name
			runner.runAdminTool("TopicCommand", "--create", "--topic", topic, "--partitions=3")
			runner.requireRoundTrip(command, topic, "first-")
			runner.requireRoundTrip(command, topic, "second-")
			require.Regexp(t, `ledger +[1-9]\d* +0\n`, runner.requireSuccess(process.BinaryPath, "cursor", "list", topic+"-2"))
			runner.requireRoundTrip(slices.Concat([]string{"env", "CODEC=gzip"}, command), topic, strings.Repeat("compressed-", 50))
		})
	}
}

func TestKafkaClientsStopAtAbsentFeatures(t *testing.T) {
	runner := startKafkaCluster(t)
	runner.requireSuccess(process.BinaryPath, "log", "create", "payments")
	pythonDirectory := t.TempDir()
	runner.requireSuccess("python3", "-m", "pip", "install", "--target", pythonDirectory, "-r", "requirements.txt")
	runner.requireSuccess("npm", "ci")
	// A client that retries reports a timeout instead.
	require.Regexp(t, `transactions: .*weir does not support transactions.*\n`+
		`group protocol: .*UnsupportedVersionException.*\ncompaction: .*weir does not support compaction`,
		runner.requireSuccess("java", "-cp", runner.classPath, "AbsentFeatures.java"))
	require.Regexp(t, `transactions: fatal=True .*weir does not support transactions.*\n`+
		`group protocol: _FATAL .*\ncompaction: .*weir does not support compaction`,
		runner.requireSuccess("env", "PYTHONPATH="+pythonDirectory, "python3", "absent_features.py"))
	require.Regexp(t, `(?s)transactions: retriable=false .*compaction: INVALID_CONFIG`,
		runner.requireSuccess("timeout", "120", "node", "absent_features.js"))
	refusals := runner.requireSuccess("grep", append([]string{"refusing a Kafka request"}, runner.nodeLogPaths...)...)
	for _, reason := range []string{"not support transactions", "group.protocol=classic", "not support compaction"} {
		require.Contains(t, refusals, reason)
	}
}

func TestLibrdkafkaCompression(t *testing.T) {
	runner := startKafkaCluster(t)
	runner.requireSuccess(process.BinaryPath, "log", "create", "payments")
	for _, codec := range []string{"gzip", "snappy", "lz4", "zstd"} {
		runner.requireRoundTrip([]string{"env", "CODEC=" + codec, "./client.sh"}, "payments", strings.Repeat(codec,
			100))
	}
	runner.runAdminTool("TopicCommand", "--create", "--topic=payments.audit", "--config=message.timestamp.type=LogAppendTime")
	runner.requireRoundTrip([]string{"env", "CODEC=lz4", "./client.sh"}, "payments.audit", strings.Repeat("lz4", 100))
}

func TestResolvedKafkaJSSendToAnAddedPartitionIsStored(t *testing.T) {
	runner := startKafkaCluster(t)
	runner.requireSuccess("npm", "ci")
	runner.runAdminTool("TopicCommand", "--create", "--topic=payments", "--partitions=2")
	outcome := strings.TrimSpace(runner.requireSuccess("timeout", "120", "node", "added_partition.js"))
	require.Contains(t, []string{"resolved", "rejected"}, outcome)
	require.Contains(t, runner.requireSuccess(process.BinaryPath, "read", "payments-0"), "payment")
	stored := runner.requireSuccess(process.BinaryPath, "read", "payments-2")
	knownbug.ExpectFailure(t, "empty-send", func(t require.TestingT) {
		if outcome == "resolved" {
			require.Contains(t, stored, "payment")
		}
	})
}
