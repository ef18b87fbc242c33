package daemon

import "runtime/debug"

// ReadVersion returns the module version that the Go toolchain derived from the repository's tags.
func ReadVersion() string {
	if buildInfo, ok := debug.ReadBuildInfo(); ok && buildInfo.Main.Version != "" {
		return buildInfo.Main.Version
	}
	return "(devel)"
}
