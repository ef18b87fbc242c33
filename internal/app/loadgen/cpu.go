package loadgen

import "github.com/prometheus/procfs"

// cpuUsage holds cumulative CPU times in seconds. They are 0 on a system without /proc.
type cpuUsage struct {
	process, machineIdle, machineSteal, machineTotal float64
}

func sampleCPUUsage() (usage cpuUsage) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return usage
	}
	if machine, err := proc.Stat(); err == nil {
		times := machine.CPUTotal
		usage.machineIdle = times.Idle + times.Iowait
		usage.machineSteal = times.Steal
		usage.machineTotal = times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ +
			usage.machineIdle + usage.machineSteal
	}
	if self, err := proc.Self(); err == nil {
		if process, err := self.Stat(); err == nil {
			usage.process = process.CPUTime()
		}
	}
	return usage
}

func (r *Result) setCPUUsage(before, after cpuUsage) {
	r.ClientCPUSeconds = after.process - before.process
	if total := after.machineTotal - before.machineTotal; total > 0 {
		r.CPUStealPercent = 100 * (after.machineSteal - before.machineSteal) / total
		r.CPUBusyPercent = 100 - 100*(after.machineIdle-before.machineIdle)/total
	}
}
