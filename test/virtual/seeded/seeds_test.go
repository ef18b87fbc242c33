package seeded

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

var (
	seedCount     = flag.Uint64("seeds", 6, "number of seeds")
	firstSeed     = flag.Uint64("first-seed", 1, "lowest seed; those from 1000000 on start at cluster version 3")
	actionPattern = flag.String("actions", "", "regular expression that selects actions by name")
)

const (
	actionsPerSeed = 10
	maxActionPause = 1200 * time.Millisecond
	// smallBacklogEntries is the backlog limit of a third of the seeds.
	smallBacklogEntries = 32
	// heapGrowthPercent spaces the collections, each of which scans thousands of stacks.
	heapGrowthPercent = 300
)

type action struct {
	name   string
	weight int
	run    func(*scenario)
}

var actions = []action{
	{"heal", 6, (*scenario).healFaults},
	{"crash", 5, (*scenario).crashNode},
	{"crash-all", 2, (*scenario).crashAllNodes},
	{"crash-before-write", 3, (*scenario).schedulePowerLoss},
	{"restart", 4, (*scenario).restartNode},
	{"freeze", 2, (*scenario).freezeAnyNode},
	{"slow-disk", 2, (*scenario).slowDisk},
	{"partition", 3, (*scenario).partitionNodes},
	{"degrade-link", 3, (*scenario).degradeLink},
	{"degrade-interface", 2, (*scenario).degradeInterface},
	{"reset-connections", 1, (*scenario).resetConnections},
	{"late-requests", 2, (*scenario).deliverRequestsLate},
	{"back-up-disks", 2, (*scenario).backUpDisks},
	{"damage-disk", 2, (*scenario).damageAnyDisk},
	{"damage-holder", 5, (*scenario).damageHolder},
	{"damage-recent-record", 2, (*scenario).damageRecentRecord},
	{"roll-back-disk", 1, (*scenario).rollBackDisk},
	{"move-replica", 2, (*scenario).moveReplica},
	{"change-replica-count", 1, (*scenario).changeReplicaCount},
	{"transfer-leader", 2, (*scenario).transferLeader},
	{"drain-node", 1, (*scenario).drainNode},
	{"add-or-remove-node", 2, (*scenario).addOrRemoveNode},
	{"recreate-log", 3, (*scenario).recreateLog},
	{"force-recovery", 2, (*scenario).forceRecovery},
	{"restore-cluster", 1, (*scenario).restoreCluster},
	{"revoke-token", 3, (*scenario).revokeToken},
	{"lasting-fault", 4, (*scenario).injectLastingFault},
	{"lend-replica", 3, (*scenario).lendReplica},
	{"interrupt-standby", 1, (*scenario).interruptStandby},
	{"check-progress", 4, (*scenario).checkProgress},
	{"fill-disks", 2, (*scenario).fillDisks},
	{"fail-disk-operations", 2, (*scenario).failDiskOperations},
	{"step-clock", 3, (*scenario).stepClock},
	{"change-retention", 4, (*scenario).changeRetention},
	{"repeat-keys", 3, (*scenario).repeatKeys},
	{"force-deletion", 1, (*scenario).forceDeletion},
	{"replace-volumes", 1, (*scenario).replaceVolumes},
	{"replace-lost-majority", 1, (*scenario).replaceLostMajority},
	{"restore-changed-cluster", 1, (*scenario).restoreChangedCluster},
	{"undelete-log", 3, (*scenario).undeleteLog},
	{"restore-copy", 2, (*scenario).restoreCopy},
	{"lose-object", 3, (*scenario).loseObject},
	{"trim-log", 4, (*scenario).trimLog},
}

func TestSeeds(t *testing.T) {
	debug.SetGCPercent(heapGrowthPercent)
	pattern, err := regexp.Compile(*actionPattern)
	require.NoError(t, err)
	var weighted []action
	for _, candidate := range actions {
		for range candidate.weight {
			if pattern.MatchString(candidate.name) {
				weighted = append(weighted, candidate)
			}
		}
	}
	require.NotEmpty(t, weighted, "-actions=%q selects nothing", *actionPattern)
	// Unlike with t.Parallel, the seeds start in order and -failfast stops them.
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range listSeeds() {
		runs.Go(func() error {
			t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runSeed(t, seed, weighted) })
			return nil
		})
	}
	require.NoError(t, runs.Wait())
}

// listSeeds adds one seed with an upgrade for every three without.
func listSeeds() (seeds []uint64) {
	for index := range *seedCount {
		seeds = append(seeds, *firstSeed+index)
	}
	for index := uint64(0); *firstSeed < firstUpgradeSeed && index < *seedCount/3; index++ {
		seeds = append(seeds, firstUpgradeSeed+*firstSeed/3+index)
	}
	return seeds
}

func runSeed(t *testing.T, seed uint64, weighted []action) {
	random := rand.New(rand.NewPCG(seed, 0))
	options := drawOptions(random, seed)
	plan := planUpgrade(seed, &options)
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		s := newScenario(t, c, random, plan)
		stopClients := s.startClients(seed)
		defer stopClients()
		// A quiet catalog has cases of its own, such as a copy that stays current.
		if seed%2 == 0 {
			defer s.startCatalogChanges(seed)()
		}
		defer s.logReplicasAfterFailure()
		endStoreFaults := s.startStoreFaults(seed)
		for step := range uint64(actionsPerSeed) {
			// How many numbers an action draws depends on timing, so each has a source of its own.
			s.random = rand.New(rand.NewPCG(seed, step+1))
			s.advanceUpgrade(step)
			s.sleepBetween(0, maxActionPause)
			selected := drawElement(s.random, weighted...)
			s.logEvent("ACTION " + selected.name)
			selected.run(s)
		}
		s.sleepBetween(0, maxActionPause)
		endStoreFaults()
		s.restoreHealth()
		s.finishUpgrade()
		stopClients()
		s.checkFinalState()
		s.checkBackup()
		s.checkRestoresToTimes()
	})
}

func drawOptions(random *rand.Rand, seed uint64) virtual.Options {
	// A short repair delay replaces the replicas of crashed nodes, and a small backlog makes followers take snapshots.
	repairAfter := drawElement(random, 2*time.Second, 5*time.Minute, 5*time.Minute)
	backlogLimitEntries := drawElement(random, smallBacklogEntries, 100_000, 100_000)
	memoryLimit := drawElement(random, 256*config.MiB, 256*config.MiB, config.GiB)
	options := virtual.Options{
		NodeCount: drawElement(random, 3, 3, 4, 5, 5),
		Zones:     drawElement(random, nil, []string{"a", "b", "c"}),
		IsSecure:  random.IntN(6) == 0,
		Seed:      seed,
		HasBackup: seed%4 < 2,
	}
	// Only clock steps need fault injection, which wraps the node's disk and network.
	hasFaultInjection := random.IntN(2) == 0
	options.Configure = func(settings *config.Node) {
		settings.FaultInjection = hasFaultInjection
		settings.MemoryLimit = memoryLimit
		if seed%3 != 0 {
			// Each change of the leader then changes the segment size too.
			settings.SegmentBytes = 64*config.KiB + config.ByteSize(settings.Name[len(settings.Name)-1])
			settings.LocalHistoryBytes = drawLocalHistoryBytes(seed, settings.Name)
		}
		settings.RepairAfter = repairAfter
		settings.BacklogLimitEntries = backlogLimitEntries
	}
	return options
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
