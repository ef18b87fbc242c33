package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version, platform := readVersion(), runtime.GOOS+"/"+runtime.GOARCH
			result := map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}
			return options.printMessage(command, result, "weir %s %s %s", version, runtime.Version(), platform)
		},
	}
}

// readVersion returns the module version that the Go toolchain derived from the repository's tags.
func readVersion() string {
	if buildInfo, ok := debug.ReadBuildInfo(); ok && buildInfo.Main.Version != "" {
		return buildInfo.Main.Version
	}
	return "(devel)"
}
