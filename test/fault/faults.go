package fault

import (
	"context"
	"sync"
	"syscall"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Faults lists the faults to inject into one node.
type Faults = weirv1.Faults

// NewFsyncDelay returns the fault that adds delay to every fsync.
func NewFsyncDelay(delay time.Duration) *Faults { return &Faults{FsyncDelayNanos: new(int64(delay))} }

// NewApplyLimit returns the fault that limits apply to bytesPerSecond. A limit of 1 stops apply.
func NewApplyLimit(bytesPerSecond int) *Faults {
	return &Faults{ApplyBytesPerSecond: new(uint64(bytesPerSecond))}
}

// NewDiskLimit returns the fault that limits the disk to bytesPerSecond.
func NewDiskLimit(bytesPerSecond int) *Faults {
	return &Faults{DiskBytesPerSecond: new(uint64(bytesPerSecond))}
}

// ListNames returns the names of nodes.
func ListNames(nodes ...*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// SetFaults adds faults to each of nodes. It retries while a node is starting.
func (r *Run) SetFaults(faults *Faults, nodes ...*Node) {
	for _, node := range nodes {
		r.WaitUntil(CallTimeout, node.Name+" accepts the faults", func() error {
			_, err := Call(r, r.GetAdminService(node).SetFaults, &weirv1.SetFaultsRequest{
				Node: node.Name, Faults: faults,
			})
			return err
		})
	}
	r.Note("fault set", "%v %v", ListNames(nodes...), faults)
}

// ClearFaults ends every injected fault on each of nodes.
func (r *Run) ClearFaults(nodes ...*Node) {
	for _, node := range nodes {
		r.WaitUntil(CallTimeout, node.Name+" clears its faults", func() error {
			_, err := Call(r, r.GetAdminService(node).ClearFaults, &weirv1.ClearFaultsRequest{Node: node.Name})
			return err
		})
	}
	r.Note("fault clear", "%v", ListNames(nodes...))
}

// Isolate drops all peer traffic of node, until ClearFaults. Clients still reach it.
func (r *Run) Isolate(node *Node) {
	peers := ListNames(r.ListOtherNodes(node)...)
	r.SetFaults(&Faults{DropFrom: peers, DropTo: peers}, node)
}

// Kill sends SIGKILL to node, after a last sample of its metrics. node must not be stopped by SIGSTOP.
func (r *Run) Kill(node *Node) {
	r.monitor.sampleNode(node)
	node.Kill()
	r.Note("SIGKILL", "%s", node.Name)
}

// Suspend sends SIGSTOP to node.
func (r *Run) Suspend(node *Node) {
	r.CheckError(node.Signal(syscall.SIGSTOP), "send SIGSTOP")
	r.Note("SIGSTOP", "%s", node.Name)
}

// Resume sends SIGCONT to node.
func (r *Run) Resume(node *Node) {
	r.CheckError(node.Signal(syscall.SIGCONT), "send SIGCONT")
	r.Note("SIGCONT", "%s", node.Name)
}

// Restart starts nodes, whose processes have exited, and waits until they are ready.
func (r *Run) Restart(nodes ...*Node) {
	for _, node := range nodes {
		r.CheckError(node.Start(), "restart "+node.Name)
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*CallTimeout)
	defer cancel()
	for _, node := range nodes {
		r.CheckError(node.WaitUntilReady(ctx), "wait for "+node.Name)
	}
	r.Note("restarted", "%v", ListNames(nodes...))
}

// RestartWithFaults starts node with faults in effect before it receives any data. It clears the faults of the
// other nodes, which must all be running.
func (r *Run) RestartWithFaults(node *Node, faults *Faults) {
	peers := r.ListOtherNodes(node)
	r.SetFaults(&Faults{DropFrom: ListNames(node), DropTo: ListNames(node)}, peers...)
	r.CheckError(node.Start(), "restart "+node.Name)
	r.SetFaults(faults, node)
	r.ClearFaults(peers...)
}

// CutPower makes nodes undo their unsynced writes and exit, all at once.
func (r *Run) CutPower(nodes ...*Node) {
	for _, node := range nodes {
		r.monitor.sampleNode(node)
		r.AllowExit(node)
	}
	var calls sync.WaitGroup
	errs := make([]error, len(nodes))
	for index, node := range nodes {
		admin := r.GetAdminService(node)
		calls.Go(func() {
			_, errs[index] = Call(r, admin.InjectPowerLoss, &weirv1.InjectPowerLossRequest{Node: node.Name})
		})
	}
	calls.Wait()
	for index, node := range nodes {
		select {
		case <-node.Exited():
		case <-time.After(CallTimeout):
			r.Fatalf("%s did not exit after the power loss: err=%v", node.Name, errs[index])
		}
	}
	r.Note("power loss", "%v", ListNames(nodes...))
}
