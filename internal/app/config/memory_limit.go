package config

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/internal/core/budget"
)

const memoryLimitFlagName = "memory-limit"

// FitMemoryLimit derives MemoryLimit from the memory of the container or the machine, unless the loaded flags set it.
func (s *Settings) FitMemoryLimit(flags *pflag.FlagSet) {
	if flags.Changed(memoryLimitFlagName) {
		return
	}
	// Each result is 0 after an error, which includes the absence of a limit.
	containerBytes, _ := memlimit.FromCgroup()
	machineBytes, _ := memlimit.FromSystem()
	s.MemoryLimit = s.chooseMemoryLimit(containerBytes, machineBytes)
}

// chooseMemoryLimit takes 0 for an unknown size. A container is the node's own, apart from the kernel's memory for its
// sockets and files, whereas a machine may be shared. The result is never one that Validate refuses.
func (s *Settings) chooseMemoryLimit(containerBytes, machineBytes uint64) ByteSize {
	limit := ByteSize(budget.DefaultMemoryBytes)
	switch {
	case containerBytes != 0 && (machineBytes == 0 || containerBytes < machineBytes):
		limit = ByteSize(containerBytes / 8 * 7)
	case machineBytes != 0:
		limit = min(limit, ByteSize(machineBytes/8*5))
	}
	// Whole mebibytes keep the catalog's entry of the node unchanged if a reboot changes the machine's size slightly.
	return max(limit/MiB*MiB, minMemoryLimit, minMemoryAppends*s.MaxAppendBytes)
}
