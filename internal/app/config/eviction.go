package config

import "github.com/spf13/pflag"

// evictionSwitch is "on" in a program that evicts uploaded history, which lets a log exceed the local disks. It stays off until
// the runs of journal/tiering.md and an independent test have passed. A tester sets it with
// -ldflags "-X github.com/saltmarsh/weir/internal/app/config.evictionSwitch=on".
var evictionSwitch = "off"

// Eviction has the settings of the removal of uploaded history from the local disk.
type Eviction struct {
	IsEnabled bool
	// LocalHistoryBytes is negative unless it was set.
	LocalHistoryBytes ByteSize
}

func (e *Eviction) addFlags(flags *pflag.FlagSet) {
	const name = "local-history-bytes"
	*e = Eviction{IsEnabled: evictionSwitch == "on", LocalHistoryBytes: -1}
	if e.IsEnabled {
		flags.Var(&e.LocalHistoryBytes, name,
			"most uploaded history that the node keeps on its disk (default: half of the space that nothing else uses)")
		flags.Lookup(name).DefValue = ""
	}
}
