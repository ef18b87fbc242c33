package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

const protocolStream = "stream"

func newBenchCommand(options *globalOptions) *cobra.Command {
	var settings loadgen.Config
	var logSettings logFlags
	var noRetries, showProgress bool
	var maxRecordBytes config.ByteSize
	recordBytes := config.KiB
	bufferBytes := config.GiB
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer open-loop load and report latency",
		Long: "Offer open-loop load to the logs bench-0 (the busiest), bench-1 and so on, which are created if absent.\n" +
			"Latency counts from the time at which an append was due. The exit status is 0 unless the load could\n" +
			"not run or verification failed.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&settings.Logs, "logs", 100, "number of logs")
	flags.StringVar(&settings.LogPrefix, "log-prefix", loadgen.DefaultLogPrefix, "start of the logs' names")
	logSettings.register(command, 3)
	flags.Float64Var(&settings.FiveReplicaShare, "five-replica-share", 0,
		"fraction of the created logs that get 5 replicas instead")
	flags.IntVar(&settings.Rate, "rate", 10_000, "appends per second over all logs")
	flags.IntVar(&settings.Publishers, "publishers", 0,
		"closed loop: this many publishers, each with one append at a time")
	command.MarkFlagsMutuallyExclusive("rate", "publishers")
	flags.IntVar(&settings.Connections, "connections", 1,
		"number of separate clients, each of which writes to a part of the logs")
	publisherClients := flags.Int("publisher-clients", 0,
		"number of separate clients, each of which writes to every log")
	command.MarkFlagsMutuallyExclusive("connections", "publisher-clients")
	flags.BoolVar(&settings.StartsCold, "cold", false, "the separate clients connect only once the load has begun")
	flags.IntVar(&settings.LogsPerAppender, "logs-per-publisher", 0,
		"with --publisher-clients and --cold: each writes to a sample of about this many logs")
	flags.IntVar(&settings.Repeats, "repeats", 0,
		"with --idempotency-keys: submit an append again up to this many times after busy or a timeout")
	command.MarkFlagsMutuallyExclusive("connections", "logs-per-publisher")
	protocol := flags.String("protocol", protocolStream, "how to append: stream (the Go client), grpc (unary calls), http,\n"+
		"or kafka (--servers are Kafka addresses; the logs are the partitions of the topics bench-r3 and bench-r5)")
	kafkaLinger := flags.Duration("kafka-linger", defaultKafkaLinger, "the producer's linger.ms with --protocol kafka")
	kafkaMaxInFlight := flags.Int("kafka-max-in-flight", 0,
		"limit on the producer's requests to one broker, without idempotence; 0 is an idempotent producer's 5")
	flags.DurationVar(&settings.Duration, "duration", 30*time.Second, "duration of the load")
	flags.Var((*stepsFlag)(&settings.Steps), "steps",
		"rates to hold in turn and report separately, such as 40000:5s,40000:1m for a warm-up and a measurement")
	command.MarkFlagsMutuallyExclusive("steps", "rate")
	command.MarkFlagsMutuallyExclusive("steps", "duration")
	flags.DurationVar(&settings.StopLatency, "stop-latency", 0,
		"end the load after a step whose median latency is above this")
	flags.Var(&maxRecordBytes, "max-record-bytes", "draw sizes from --record-bytes up to this, log-uniformly")
	flags.DurationVar(&settings.HotSpotInterval, "hot-spot-interval", 0, "make other logs the busiest this often")
	flags.DurationVar(&settings.RestartAfter, "restart-after", 0,
		"replace all clients by new, unconnected ones at this time in the load")
	flags.IntVar(&settings.Shard.Count, "generator-count", 0,
		"number of generators with the same flags, which divide --verify and --tail-readers among them")
	flags.IntVar(&settings.Shard.Index, "generator-index", 0, "this generator's index among them, from 0")
	command.MarkFlagsRequiredTogether("generator-count", "generator-index")
	flags.Var(&recordBytes, "record-bytes", "size of each record's value, at least 16")
	flags.Float64Var(&settings.Zipf, "zipf", 0.8, "exponent of the load's distribution over the logs; 0 is uniform")
	flags.DurationVar(&settings.Deadline, "deadline", weirv1.DefaultAppendTimeout, "deadline of each append")
	flags.BoolVar(&settings.Verify, "verify", false, "read back every acknowledged record after the load")
	flags.IntVar(&settings.Keys, "keys", 0, "give each record one of this many keys")
	flags.BoolVar(&settings.IdempotencyKeys, "idempotency-keys", false, "give each append an idempotency key")
	flags.IntVar(&settings.TailReaders, "tail-readers", 0,
		"number of logs, from the busiest, that get a tailing reader")
	flags.IntVar(&settings.ReadRate, "read-rate", 0, "linearizable reads per second")
	flags.BoolVar(&settings.LooksUpKeys, "lookup-keys", false, "with --keys: the reads of --read-rate are key lookups")
	flags.BoolVar(&settings.GroupByLeader, "group-by-leader", false,
		"also report the logs that each node led when the load began")
	flags.StringSliceVar(&settings.GroupByNodes, "group-by-nodes", nil,
		"also report the logs that these `nodes` led or followed when the load began")
	flags.BoolVar(&settings.Histograms, "histograms", false,
		"include the histograms that 'weir bench merge' needs in the JSON")
	flags.TimeVar(&settings.StartTime, "start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 time at which the load begins")
	flags.Var(&bufferBytes, "buffer-bytes", "the client's limit on outstanding appends")
	batchInterval := flags.Duration("batch-interval", client.DefaultBatchInterval,
		"minimum time between two writes to one node")
	directRate := flags.Float64("direct-rate", client.DefaultDirectRate,
		"appends per second from which a client bypasses its entry node")
	flags.BoolVar(&noRetries, "no-retries", false,
		"report busy at once, so that the full rate reaches overloaded servers")
	flags.BoolVar(&showProgress, "progress", false, "print one line per second on stderr")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("publisher-clients") {
			if *publisherClients < 1 {
				return fmt.Errorf("--publisher-clients=%d must be at least 1", *publisherClients)
			}
			settings.Connections = *publisherClients
			settings.SharesLogs = true
		}
		clientOptions := []client.Option{
			client.WithAppendTimeout(settings.Deadline), client.WithBufferBytes(int64(bufferBytes)), client.WithBatchInterval(*batchInterval),
			client.WithDirectRate(*directRate),
		}
		if noRetries {
			clientOptions = append(clientOptions, client.WithoutRetries())
		}
		cluster, err := options.newClient(clientOptions...)
		if err != nil {
			return err
		}
		defer cluster.Close()
		settings.LogSettings, err = logSettings.buildSettings()
		if err != nil {
			return err
		}
		if *protocol == protocolKafka {
			target, err := options.selectKafkaTarget(&settings, *kafkaLinger, *kafkaMaxInFlight, int(bufferBytes))
			if err != nil {
				return err
			}
			defer target.Close()
		} else if *protocol != protocolStream || settings.Connections > 1 || settings.SharesLogs ||
			settings.RestartAfter != 0 || settings.StartsCold {
			settings.NewAppender, err = options.newAppenderFactory(command.Context(), cluster, *protocol, clientOptions)
			if err != nil {
				return err
			}
		}
		settings.Replicas = logSettings.replicaCount
		settings.RecordBytes = int(recordBytes)
		settings.MaxRecordBytes = int(maxRecordBytes)
		settings.AllowReordering = settings.Repeats > 0 ||
			(settings.Publishers == 0 && (noRetries || *protocol != protocolStream || settings.RestartAfter != 0))
		settings.OnStart = func() { command.PrintErrln("load started") }
		if showProgress {
			settings.OnSecond = func(interval loadgen.Interval) {
				command.PrintErrf("second %d: acknowledged %d, missed %d, p50 %.1f ms, p99 %.1f ms, max %.1f ms\n",
					interval.Second, interval.Acknowledged, interval.CountMissed(), interval.P50Ms, interval.P99Ms, interval.MaxMs)
			}
		}
		result, err := loadgen.Run(command.Context(), cluster, settings)
		if err != nil {
			return err
		}
		return options.printBenchResult(command, result)
	}
	command.AddCommand(newBenchMergeCommand(options))
	return command
}

// newAppenderFactory returns the loadgen.Config.NewAppender of a protocol.
func (o *globalOptions) newAppenderFactory(
	ctx context.Context, cluster *client.Client, protocol string, clientOptions []client.Option,
) (func() (loadgen.Appender, error), error) {
	tlsConfig, token, err := o.credentials.load()
	if err != nil {
		return nil, err
	}
	secrets := loadgen.Credentials{TLS: tlsConfig, Token: token}
	switch protocol {
	case protocolStream:
		return func() (loadgen.Appender, error) {
			separate, err := o.newClient(clientOptions...)
			return loadgen.StreamAppender{Client: separate}, err
		}, nil
	case "grpc":
		return func() (loadgen.Appender, error) { return loadgen.NewGRPCAppender(o.servers, secrets) }, nil
	case "http":
		addresses, err := fetchHTTPAddresses(ctx, cluster.Admin())
		return func() (loadgen.Appender, error) { return loadgen.NewHTTPAppender(addresses, secrets), nil }, err
	default:
		return nil, fmt.Errorf("--protocol=%q is not stream, grpc, http or kafka", protocol)
	}
}

// fetchHTTPAddresses returns the addresses of all nodes or, without the catalog's leader, of the reachable ones.
func fetchHTTPAddresses(ctx context.Context, admin weirv1.AdminServiceClient) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultCallTimeout)
	defer cancel()
	var addresses []string
	response, err := admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
	for _, node := range response.GetNodes() {
		addresses = append(addresses, node.HttpAddress)
	}
	if !isUnavailableResponse(err) {
		return addresses, err
	}
	status, statusErr := admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
	for _, node := range status.GetNodes() {
		if node.Reachable {
			addresses = append(addresses, node.Node.HttpAddress)
		}
	}
	if len(addresses) == 0 {
		return nil, cmp.Or(statusErr, err)
	}
	return addresses, nil
}

func newBenchMergeCommand(options *globalOptions) *cobra.Command {
	var from, to time.Time
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the outputs of concurrent runs of 'weir bench --json --histograms'",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results := make([]*loadgen.Result, len(paths))
			for index, path := range paths {
				contents, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				results[index] = &loadgen.Result{}
				if err := json.Unmarshal(contents, results[index]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				if results[index].StartTime.IsZero() {
					return fmt.Errorf("%s has no start_time, so it is not the output of 'weir bench --json'", path)
				}
				if err := results[index].KeepSeconds(from, to); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			merged, err := loadgen.MergeResults(results...)
			if err != nil {
				return err
			}
			return options.printBenchResult(command, merged)
		},
	}
	command.Flags().TimeVar(&from, "from", time.Time{}, []string{time.RFC3339Nano}, "omit the seconds before this RFC 3339 time")
	command.Flags().TimeVar(&to, "to", time.Time{}, []string{time.RFC3339Nano}, "omit the seconds after this RFC 3339 time")
	return command
}

// printBenchResult prints result, and then fails if the run saw a wrong answer.
func (o *globalOptions) printBenchResult(command *cobra.Command, result *loadgen.Result) error {
	err := o.printResult(command, result, func(text *textOutput) {
		text.addRow("", "OFFERED", "ACKNOWLEDGED", "BUSY", "TIMED OUT", "FAILED", "P50 MS", "P99 MS", "P99.9 MS",
			"MAX MS")
		addStatistics := func(name string, s *loadgen.Statistics) {
			if s != nil {
				text.addRow(name, s.Offered, s.Acknowledged, s.Busy, s.TimedOut, s.Failed, s.P50Ms, s.P99Ms, s.P999Ms,
					s.MaxMs)
			}
		}
		addStatistics("appends", &result.Statistics)
		for _, group := range slices.Sorted(maps.Keys(result.Groups)) {
			addStatistics("  "+group, new(result.Groups[group]))
		}
		for _, step := range result.Steps {
			addStatistics(fmt.Sprintf("  %d/s for %.0fs", step.Rate, step.DurationSeconds), &step.Statistics)
		}
		addStatistics("send lag", result.SendLag)
		addStatistics("tail", result.Tail)
		addStatistics("reads", result.Reads)
		text.addLine("%.0f acknowledged per second; client CPU %.1f s, machine busy %.0f%%, CPU steal %.1f%%",
			result.AcknowledgedPerSecond, result.ClientCPUSeconds, result.CPUBusyPercent, result.CPUStealPercent)
		if result.FirstError != "" {
			text.addLine("first error: %q", result.FirstError)
		}
		if v := result.Verify; v != nil {
			text.addLine("verify: checked %d, lost %d, duplicated %d, misplaced %d, removed by retention %d",
				v.Checked, v.Lost, v.Duplicated, v.Misplaced, v.Trimmed)
		}
	})
	if err != nil {
		return err
	}
	return result.CheckCorrectness()
}
