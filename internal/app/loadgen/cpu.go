package loadgen

import "github.com/prometheus/procfs"

// cpuUsage holds cumulative CPU times in seconds. They are 0 on a system without /proc.
type cpuUsage struct {
	process, machineSteal, machineTotal float64
}

func sampleCPUUsage() (usage cpuUsage) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return usage
	}
	if machine, err := proc.Stat(); err == nil {
		times := machine.CPUTotal
		usage.machineSteal = times.Steal
		usage.machineTotal = times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	}
	if self, err := proc.Self(); err == nil {
		if process, err := self.Stat(); err == nil {
			usage.process = process.CPUTime()
		}
	}
	return usage
}

func (u cpuUsage) subtract(earlier cpuUsage) (processSeconds, stealPercent float64) {
	if total := u.machineTotal - earlier.machineTotal; total > 0 {
		stealPercent = 100 * (u.machineSteal - earlier.machineSteal) / total
	}
	return u.process - earlier.process, stealPercent
}
