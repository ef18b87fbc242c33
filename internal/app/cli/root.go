package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/daemon"
)

// globalOptions holds the flags that every command takes. They are valid once a command runs.
type globalOptions struct {
	servers     []string
	json        bool
	credentials credentialOptions
}

// Main runs the command in os.Args and returns the process's exit status. The first SIGINT or SIGTERM
// cancels the command's context, and a second one ends the process.
func Main() int {
	if os.Getenv("GOGC") == "" {
		// At the default, the start-up's allocations alone cause a collection, and a reader collects every 4 MiB.
		debug.SetGCPercent(400)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		if <-signals == syscall.SIGTERM {
			cancel(daemon.ErrTerminated)
		}
		cancel(nil)
		signal.Stop(signals)
	}()
	root := NewRootCommand()
	defer func() {
		if output, isQueued := root.ErrOrStderr().(*daemon.LogOutput); isQueued {
			output.Flush()
		}
	}()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "weir:", describeError(err)+findConnectionHint(err.Error()))
		return 1
	}
	return 0
}

// NewRootCommand returns the weir command with all of its subcommands.
func NewRootCommand() *cobra.Command {
	options := &globalOptions{}
	root := &cobra.Command{
		Use:           "weir",
		Short:         "A replicated log service that stays responsive when replicas are slow",
		Version:       daemon.ReadVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&options.servers, "servers", listDefaultServers(),
		"gRPC addresses of some of the cluster's nodes (WEIR_SERVERS)")
	flags.BoolVar(&options.json, "json", false, "print only JSON on stdout")
	options.credentials.addFlags(flags)
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		options.credentials.maskEnvironmentTokens(flags)
		if err := config.ApplyEnvironment(flags); err != nil {
			return err
		}
		return options.normalize()
	}
	root.AddCommand(
		newAppendCommand(options),
		newArchiveCommand(options),
		newAuditCommand(options),
		newBackupCommand(options),
		newBenchCommand(options),
		newCertsCommand(options),
		newClusterCommand(options),
		newCursorCommand(options),
		newDemoCommand(options),
		newDevCommand(options),
		newFaultCommand(options),
		newLogCommand(options),
		newNodeCommand(options),
		newReadCommand(options),
		newRestoreCommand(options),
		newServeCommand(options),
		newStatusCommand(options),
		newTokenCommand(options),
		newUsageCommand(options),
		newVerifyCommand(options),
		newVersionCommand(options),
	)
	normalizeFlagValues(root)
	return root
}

func normalizeFlagValues(command *cobra.Command) {
	config.NormalizeValues(command.Flags())
	config.NormalizeValues(command.PersistentFlags())
	for _, subcommand := range command.Commands() {
		normalizeFlagValues(subcommand)
	}
}

// listDefaultServers returns the addresses of a default `weir dev`.
func listDefaultServers() []string {
	servers := make([]string, 3)
	for index := range servers {
		servers[index] = config.FormatLoopbackAddress(config.DefaultBasePort + index*config.PortsPerNode)
	}
	return servers
}

func (o *globalOptions) normalize() (err error) {
	o.servers, err = config.NormalizeAddresses(o.servers)
	if err != nil {
		return fmt.Errorf("--servers: %w", err)
	}
	if len(o.servers) == 0 {
		return errors.New("--servers names no address")
	}
	return nil
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's default, it fails on an
// unknown subcommand.
func newGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// describeError returns the message of err, without gRPC's prefix if err is a bare status error.
func describeError(err error) string {
	if statusError, ok := err.(interface{ GRPCStatus() *status.Status }); ok {
		return statusError.GRPCStatus().Message()
	}
	return err.Error()
}
