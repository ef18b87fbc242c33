package cli

import (
	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/daemon"
)

func newServeCommand(options *globalOptions) *cobra.Command {
	var settings config.Node
	settingFlags := settings.NewFlagSet()
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. Each setting comes from its flag (--memory-limit), or else from the environment\n" +
			"(WEIR_MEMORY_LIMIT), or else from the YAML file named by --config (memory-limit: 2GiB).\n\n" +
			"SIGTERM transfers the node's leaderships and then stops it. SIGINT stops it at once.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.Load(settingFlags); err != nil {
				return err
			}
			settings.FitMemoryLimit(settingFlags)
			output := daemon.OpenLogOutput(command.ErrOrStderr(), settings.LogLevel, options.json)
			command.Root().SetErr(output)
			return daemon.Run(command.Context(), settings, output)
		},
	}
	command.Flags().AddFlagSet(settingFlags)
	return command
}
