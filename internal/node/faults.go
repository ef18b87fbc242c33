package node

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var errFaultsDisabled = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
	"the node runs without --fault-injection")

// Faults is a change of the injected faults. A nil field keeps its value, and a rate of 0 removes the limit.
type Faults struct {
	FsyncDelay                                                     *time.Duration
	DiskBytesPerSecond, ApplyBytesPerSecond, ApplyEntriesPerSecond *uint64
	DiskFull                                                       *bool
	// ApplyLog restricts the apply rates to one log.
	ApplyLog    ids.LogID
	ClockOffset *time.Duration
	// DropFrom and DropTo add one-way partitions.
	DropFrom, DropTo []ids.NodeID
}

// SetFaults changes the injected faults.
func (n *Node) SetFaults(faults Faults) error {
	if n.faultFS == nil {
		return errFaultsDisabled
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	disk := n.faultFS.Faults()
	if faults.FsyncDelay != nil {
		disk.FsyncDelay = *faults.FsyncDelay
	}
	if faults.DiskBytesPerSecond != nil {
		disk.DiskRate = int64(*faults.DiskBytesPerSecond)
	}
	if faults.DiskFull != nil {
		disk.DiskFull = *faults.DiskFull
	}
	n.faultFS.SetFaults(disk)
	if faults.ApplyBytesPerSecond != nil {
		n.applyThrottle.BytesPerSecond = float64(*faults.ApplyBytesPerSecond)
		n.applyThrottle.Log = faults.ApplyLog
	}
	if faults.ApplyEntriesPerSecond != nil {
		n.applyThrottle.EntriesPerSecond = float64(*faults.ApplyEntriesPerSecond)
		n.applyThrottle.Log = faults.ApplyLog
	}
	n.engine.SetThrottle(n.applyThrottle)
	if faults.ClockOffset != nil {
		n.SetClockOffset(*faults.ClockOffset)
	}
	for _, peer := range faults.DropFrom {
		n.transport.DropFrom(peer)
	}
	for _, peer := range faults.DropTo {
		n.transport.DropTo(peer)
	}
	return nil
}

// ClearFaults removes all injected faults.
func (n *Node) ClearFaults() error {
	if n.faultFS == nil {
		return errFaultsDisabled
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.faultFS.SetFaults(vfs.Faults{})
	n.applyThrottle = engine.Throttle{}
	n.engine.SetThrottle(n.applyThrottle)
	n.SetClockOffset(0)
	n.transport.ClearFaults()
	return nil
}

// InjectPowerLoss undoes unsynced writes and stops all later disk access. The caller then exits the process.
func (n *Node) InjectPowerLoss() error {
	if n.faultFS == nil {
		return errFaultsDisabled
	}
	return n.faultFS.PowerLoss()
}
