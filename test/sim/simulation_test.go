package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed       = flag.Uint64("first", 1, "first seed")
	seedCount       = flag.Uint64("seeds", 400, "number of consecutive seeds")
	maxFailureCount = flag.Uint64("failures", 5, "number of failed seeds after which to stop")
	isTracing       = flag.Bool("events", false, "print every event; use with -seeds 1")
)

// requiredStates must each occur in the fixed sample, or the simulator has stopped exercising them.
var requiredStates = []string{
	"acknowledged append", "read", "busy", "timeout", "election", "leadership transfer", "log truncation", "lost write",
	"pause", "urgent recovery", "snapshot keeps suffix", "snapshot replaces log", "entry load", "apply from WAL",
	"configuration change", "replica deletion", "wiped disk", "disk rollback",
	"torn last write", "damaged last write", "rollback without trace", "forced recovery",
	"cluster upgrade", "change of settings", "trim", "tail", "history fetched", "loan",
}

func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	var (
		startedCount, failureCount atomic.Uint64
		workers                    sync.WaitGroup
		mutex                      sync.Mutex
		totals                     = Counters{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := startedCount.Add(1) - 1; i < *seedCount && failureCount.Load() < *maxFailureCount; i = startedCount.Add(1) - 1 {
				result := Run(*firstSeed+i, trace)
				if result.Err != nil && failureCount.Add(1) <= *maxFailureCount {
					t.Error(result.Err)
				}
				mutex.Lock()
				totals["seeds"]++
				for name, count := range result.Counters {
					totals[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%-24s %d", name, totals[name])
	}
	for _, name := range requiredStates {
		if totals[name] == 0 && totals["seeds"] >= 400 {
			t.Errorf("no seed reached the state %q", name)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(20) {
		first := Run(seed, nil)
		second := Run(seed, io.Discard)
		if first.Fingerprint != second.Fingerprint || !maps.Equal(first.Counters, second.Counters) {
			t.Errorf("seed=%d: fingerprints %x and %x, counters %v and %v",
				seed, first.Fingerprint, second.Fingerprint, first.Counters, second.Counters)
		}
	}
}
