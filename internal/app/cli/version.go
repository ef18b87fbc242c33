package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/internal/app/daemon"
)

func newVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := daemon.ReadVersion()
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}
			return options.printMessage(command, result, "weir %s %s %s", version, runtime.Version(), platform)
		},
	}
}
