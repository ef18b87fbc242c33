package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

func newDevCommand(options *globalOptions) *cobra.Command {
	var settings config.Settings
	var clusterOptions devcluster.Options
	settingFlags := settings.NewFlagSet()
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node, until interrupted",
		Long: "Run one 'weir serve' process per node on loopback until SIGINT or SIGTERM, and pass the node settings\n" +
			"to each. DIR/cluster.json lists the nodes once they are ready. A node that exits is not restarted.\n" +
			"Without --object-store, the backup is in DIR/backup.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.Load(settingFlags); err != nil {
				return err
			}
			if err := settings.Validate(); err != nil {
				return err
			}
			if settings.ObjectStore.URL == "" {
				clusterOptions.BackupDirectory = "backup"
			}
			clusterOptions.NodeArguments = config.FormatArguments(settingFlags)
			return runDevCluster(command, options, clusterOptions)
		},
	}
	flags := command.Flags()
	flags.IntVar(&clusterOptions.NodeCount, "nodes", 3, "number of nodes")
	flags.StringVar(&clusterOptions.Directory, "data-dir", "",
		"directory that keeps the cluster's data (default: a temporary directory, deleted on exit)")
	flags.IntVar(&clusterOptions.BasePort, "base-port", config.DefaultBasePort,
		"first port; each node takes three: gRPC, peer and HTTP (0 selects free ports)")
	flags.StringSliceVar(&clusterOptions.Zones, "zones", nil, "zones to assign to the nodes in rotation")
	flags.BoolVar(&clusterOptions.Secure, "secure", false,
		"use TLS and tokens, with a CA in DIR/certs and the admin token in DIR/admin.token")
	flags.BoolVar(&clusterOptions.Kafka, "kafka", false,
		"open a Kafka listener on each node, on the ports after those of the last node")
	flags.AddFlagSet(settingFlags)
	return command
}

func runDevCluster(command *cobra.Command, options *globalOptions, clusterOptions devcluster.Options) error {
	cluster, stopCluster, err := startLocalCluster(command, clusterOptions)
	if err != nil {
		return err
	}
	defer stopCluster()
	err = options.printResult(command, cluster, func(text *textOutput) {
		text.addRow("NODE", "PID", "GRPC", "HTTP", "DIAGNOSTIC LOG")
		for _, node := range cluster.Nodes {
			text.addRow(node.Name, node.PID(), node.Address, node.HTTPURL, node.LogPath)
		}
		text.addLine("\nThe cluster is ready; press Ctrl-C to stop it. Its nodes are listed in %s.",
			cluster.ManifestPath())
		text.addLine("export WEIR_SERVERS=%s", strings.Join(cluster.Addresses(), ","))
		if clusterOptions.Kafka {
			text.addLine("export KAFKA_BOOTSTRAP_SERVERS=%s", strings.Join(cluster.KafkaAddresses(), ","))
		}
		if clusterOptions.Secure {
			text.addLine("export WEIR_CA_CERT=%s", quoteForShell(cluster.AuthorityPath))
			text.addLine("export WEIR_TOKEN_FILE=%s", quoteForShell(cluster.TokenPath))
		}
	})
	if err == nil {
		<-command.Context().Done()
	}
	return err
}

var shellMetacharacter = regexp.MustCompile(`[^\w./-]`)

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	if !shellMetacharacter.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// startLocalCluster starts a cluster and reports the nodes that exit. Without a directory in
// clusterOptions it uses a temporary one, which stopCluster deletes.
func startLocalCluster(
	command *cobra.Command, clusterOptions devcluster.Options,
) (cluster *devcluster.Cluster, stopCluster func(), err error) {
	removeDirectory := func() {}
	if clusterOptions.Directory == "" {
		clusterOptions.Directory, err = os.MkdirTemp("", "weir-")
		if err != nil {
			return nil, nil, err
		}
		removeDirectory = func() {
			if err := os.RemoveAll(clusterOptions.Directory); err != nil {
				command.PrintErrln("weir:", err)
			}
		}
	}
	clusterOptions.OnExit = func(node *devcluster.Node, state *os.ProcessState) {
		command.PrintErrf("node %s exited (%v); its diagnostic log is %s\n", node.Name, state, node.LogPath)
	}
	cluster, err = devcluster.Start(command.Context(), clusterOptions)
	if err != nil {
		removeDirectory()
		return nil, nil, fmt.Errorf("start the cluster: %w", err)
	}
	return cluster, func() { cluster.Stop(); removeDirectory() }, nil
}
