package fault

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func init() {
	Register("random", "overlapping faults of every kind on 6 nodes, selected by -seed", runRandomFaults)
}

const (
	// RandomNodeCount is the size of the cluster that InjectRandomFaults needs.
	RandomNodeCount  = 6
	randomValueBytes = 256
	// HealthTimeout bounds the return to full health after an episode's faults have ended.
	HealthTimeout = 3 * time.Minute
)

// faultKind is one kind of fault on one node.
type faultKind struct {
	name string
	// losesData is true if the node loses durable state. An episode has at most one such fault: P1 does not
	// cover the loss of a majority's disks.
	losesData bool
	// inject starts the fault and returns the function that ends it.
	inject func(*Node) (end func())
}

// randomSchedule draws episodes: one to three nodes get a fault each, during an operator's request.
type randomSchedule struct {
	run    *Run
	random *rand.Rand
	kinds  []faultKind
	// queue holds the kinds that the present permutation has not used, so that every kind recurs evenly.
	queue []faultKind
	// backups holds an earlier copy of the directories of some nodes.
	backups map[*Node]string
	counts  map[string]int
}

func runRandomFaults(r *Run) {
	r.Note("seed", "%d", r.Seed)
	r.StartCluster(Settings{
		NodeCount: RandomNodeCount, BacklogLimitBytes: 2 * MiB, BacklogLimitEntries: Select[int64](r, 300, 1000),
		Arguments: []string{"--repair-after=15s"},
	})
	logs := slices.Concat(r.CreateLogs(1, 3), r.CreateLogs(Select(r, 2, 10), 5), r.CreateLogs(Select(r, 7, 39), 3))
	rate := Select(r, 500, 4000)
	loads := []*Load{
		r.StartLoad(LoadOptions{Logs: logs, Rate: rate / 2, ReadRate: rate / 20, ValueBytes: randomValueBytes}),
		r.StartLoad(LoadOptions{
			Logs: logs, Rate: rate / 2, ReadRate: rate / 20, ValueBytes: randomValueBytes, Client: r.NewClient(),
		}),
	}
	keyedLoad := r.StartKeyedLoad(logs, rate/20)
	singleFaultTimes := r.InjectRandomFaults(r.Seed, r.SelectDuration(20*time.Second, 30*time.Minute))
	r.Sleep(Select(r, time.Second, resumeLimit))
	r.StopLoads()
	r.Note("outcomes", "%s", Summarize(Window{}, loads...).FormatOutcomes())
	for _, onsetTime := range singleFaultTimes {
		r.RequireResume(loads[0], onsetTime)
	}
	keyedLoad.RequireOriginalOffsets()
	r.WaitUntilRepaired(HealthTimeout)
}

// InjectRandomFaults runs episodes of overlapping faults for at least duration, on a healthy cluster of RandomNodeCount nodes, and
// leaves it healthy. It returns the onsets of the episodes with a single fault.
func (r *Run) InjectRandomFaults(seed uint64, duration time.Duration) (singleFaultTimes []time.Duration) {
	s := &randomSchedule{
		run: r, random: rand.New(rand.NewPCG(seed, 0)), backups: map[*Node]string{}, counts: map[string]int{},
	}
	s.kinds = slices.Concat(s.listProcessFaults(), s.listInjectedFaults(), s.listDiskFaults())
	var slowestRecovery time.Duration
	for endTime := r.Now() + duration; r.Now() < endTime; {
		if onsetTime, faultCount := s.runEpisode(); faultCount == 1 {
			singleFaultTimes = append(singleFaultTimes, onsetTime)
		}
		slowestRecovery = max(slowestRecovery, r.WaitUntilHealthy(HealthTimeout))
	}
	r.Note("faults", "%v", s.counts)
	r.Note("slowest return to health", "%.1f s", slowestRecovery.Seconds())
	return singleFaultTimes
}

// runEpisode starts from a healthy cluster, and ends every fault that it injects.
func (s *randomSchedule) runEpisode() (onsetTime time.Duration, faultCount int) {
	r := s.run
	s.sendOperatorRequest()
	r.Sleep(s.drawDuration(300 * time.Millisecond))
	onsetTime = r.Now()
	if s.random.IntN(15) == 0 {
		s.counts["power loss on all nodes"]++
		r.CutPower(r.Cluster.Nodes...)
		r.Restart(r.Cluster.Nodes...)
		return onsetTime, RandomNodeCount
	}
	var endFunctions []func()
	hasLostData := false
	for _, index := range s.random.Perm(RandomNodeCount)[:1+s.random.IntN(3)] {
		kind := s.drawKind()
		for kind.losesData && hasLostData {
			kind = s.drawKind()
		}
		hasLostData = hasLostData || kind.losesData
		s.counts[kind.name]++
		endFunctions = append(endFunctions, kind.inject(r.Cluster.Nodes[index]))
		r.Sleep(s.drawDuration(Select(r, 300*time.Millisecond, time.Second)))
	}
	if r.IsFullSize && s.random.IntN(12) == 0 {
		r.Sleep(20 * time.Second) // Longer than --repair-after.
	}
	r.Sleep(s.drawDuration(Select(r, 2*time.Second, 8*time.Second)))
	for _, index := range s.random.Perm(len(endFunctions)) {
		endFunctions[index]()
		r.Sleep(s.drawDuration(Select(r, 300*time.Millisecond, time.Second)))
	}
	return onsetTime, len(endFunctions)
}

func (s *randomSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *randomSchedule) drawNode() *Node { return s.run.Cluster.Nodes[s.random.IntN(RandomNodeCount)] }

func (s *randomSchedule) drawKind() faultKind {
	if len(s.queue) == 0 {
		for _, index := range s.random.Perm(len(s.kinds)) {
			s.queue = append(s.queue, s.kinds[index])
		}
	}
	kind := s.queue[0]
	s.queue = s.queue[1:]
	return kind
}

// newRestart returns a function that starts node. It does not wait, because an empty node cannot become ready
// while another fault keeps the catalog's majority down.
func (s *randomSchedule) newRestart(node *Node) func() {
	return func() {
		s.run.CheckError(node.Start(), "restart "+node.Name)
		s.run.Note("started", "%s", node.Name)
	}
}

func (s *randomSchedule) listProcessFaults() []faultKind {
	r := s.run
	return []faultKind{
		{name: "SIGKILL", inject: func(node *Node) func() {
			r.Kill(node)
			return s.newRestart(node)
		}},
		{name: "SIGTERM", inject: func(node *Node) func() {
			r.Note("SIGTERM", "%s", node.Name)
			node.Stop()
			return s.newRestart(node)
		}},
		{name: "SIGSTOP", inject: func(node *Node) func() {
			r.Suspend(node)
			return func() { r.Resume(node) }
		}},
		{name: "power loss", inject: func(node *Node) func() {
			r.CutPower(node)
			return s.newRestart(node)
		}},
	}
}

func (s *randomSchedule) listInjectedFaults() []faultKind {
	r := s.run
	newKind := func(name string, drawFaults func(peers []string) *Faults) faultKind {
		return faultKind{name: name, inject: func(node *Node) func() {
			peers := ListNames(r.ListOtherNodes(node)...)
			s.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
			r.SetFaults(drawFaults(peers), node)
			return func() { r.ClearFaults(node) }
		}}
	}
	return []faultKind{
		newKind("isolation", func(peers []string) *Faults { return &Faults{DropFrom: peers, DropTo: peers} }),
		newKind("inbound partition", func(peers []string) *Faults { return &Faults{DropFrom: peers} }),
		newKind("outbound partition", func(peers []string) *Faults { return &Faults{DropTo: peers} }),
		newKind("partial partition", func(peers []string) *Faults { return &Faults{DropFrom: peers[:2], DropTo: peers[1:3]} }),
		newKind("slow fsync", func([]string) *Faults { return NewFsyncDelay(s.drawDuration(500 * time.Millisecond)) }),
		newKind("hung disk", func([]string) *Faults { return NewFsyncDelay(time.Hour) }),
		newKind("slow disk", func([]string) *Faults { return NewDiskLimit((100 + s.random.IntN(900)) * KiB) }),
		newKind("slow apply", func([]string) *Faults { return NewApplyLimit(1 + s.random.IntN(2)*20*KiB) }),
		newKind("full disk", func([]string) *Faults { return &Faults{DiskFull: new(true)} }),
		newKind("clock step", func([]string) *Faults {
			return &Faults{ClockOffsetNanos: new(int64(s.drawDuration(48*time.Hour) - 24*time.Hour))}
		}),
	}
}

func (s *randomSchedule) listDiskFaults() []faultKind {
	r := s.run
	newKind := func(name string, damage func(*Node)) faultKind {
		return faultKind{name: name, losesData: true, inject: func(node *Node) func() {
			r.Kill(node)
			damage(node)
			return s.newRestart(node)
		}}
	}
	newBitFlip := func(name, pattern string) faultKind {
		return newKind(name, func(node *Node) {
			fileFraction := s.random.Float64()
			offsetFraction := s.random.Float64()
			if paths := r.ListFiles(node, pattern); len(paths) > 0 {
				r.FlipBit(paths[int(fileFraction*float64(len(paths)))], func(content []byte) int {
					return int(offsetFraction * float64(len(bytes.TrimRight(content, "\x00"))))
				})
			}
		})
	}
	// The first draw of oldDisk for a node copies its directory, and the next restores it.
	oldDisk := newKind("old disk: copy or restore", func(node *Node) {
		isErased := s.random.IntN(2) == 0
		backup, exists := s.backups[node]
		if !exists {
			s.backups[node] = r.CopyDisk(node)
			return
		}
		if isErased {
			r.EraseDisk(node)
		}
		r.RestoreDisk(node, backup)
		delete(s.backups, node)
		s.counts["old disk: restore"]++
	})
	return []faultKind{
		newKind("empty disk", r.EraseDisk), oldDisk, oldDisk,
		newBitFlip("bit flip in the WAL",
			walPattern), newBitFlip("bit flip in a segment",
			segmentPattern), newBitFlip("bit flip in an index", indexPattern),
	}
}

// sendOperatorRequest starts a change that the next faults interrupt. The cluster may refuse it.
func (s *randomSchedule) sendOperatorRequest() {
	r := s.run
	admin := s.run.Client.Admin()
	ctx, cancel := context.WithTimeout(r.ctx, resumeLimit)
	defer cancel()
	// Low indexes are the busy logs.
	log := r.Logs[s.random.IntN(1+s.random.IntN(len(r.Logs)))].Name
	from := s.drawNode().Name
	to := s.drawNode().Name
	var request string
	var err error
	switch s.random.IntN(4) {
	case 0:
		request = "move a replica"
		_, err = admin.MoveReplica(ctx, &weirv1.MoveReplicaRequest{Log: log, FromNode: from, ToNode: to})
	case 1:
		request = "transfer a leader"
		_, err = admin.TransferLeader(ctx, &weirv1.TransferLeaderRequest{Log: log, ToNode: to})
	case 2:
		request = "change a replica count"
		_, err = admin.UpdateLog(ctx, &weirv1.UpdateLogRequest{
			Name: log, ReplicaCount: new(uint32(3 + 2*s.random.IntN(2))),
		})
	default:
		request = "delete and create a log"
		name := fmt.Sprint("temporary-", from)
		_, _ = admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: name}) // It is absent the first time.
		_, err = admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{name}})
	}
	if err == nil {
		s.counts[request]++
		r.Note(request, "log=%s from=%s to=%s", log, from, to)
	}
}
