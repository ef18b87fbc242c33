package wal

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var seedCount = flag.Int("wal.seeds", 2, "number of seeds for TestCrashAtEveryOperation")

// crashTest checks a crash clone before every change to the file system.
type crashTest struct {
	t *testing.T

	mutex  sync.Mutex
	random *rand.Rand
	// models[i] is the state after batch i.
	models             []model
	acknowledgedNumber int
	durablePosition    uint64
	crashCount         int
	// hasRollbackMark means that the run continues from a crash that kept a frame without any of its trailer.
	hasRollbackMark bool
	// isSalvaging means that Open is rewriting a torn frame. A crash after that write leaves its result, and no torn frame.
	isSalvaging bool
}

// openAndCompare recovers fileSystem, which must hold every acknowledged batch and account for the rest.
func (c *crashTest) openAndCompare(fileSystem vfs.FS) (*WAL, int, error) {
	w, recovered, err := Open(newTestOptions(fileSystem))
	if err != nil {
		return nil, 0, err
	}
	number, _ := strconv.Atoi(string(recovered.Values[batchNumberKey]))
	isMarkUnexpected := recovered.IsRollbackPossible && !recovered.HasNoTrailer && !c.hasRollbackMark
	if number < c.acknowledgedNumber || w.DurablePosition() < c.durablePosition || isMarkUnexpected {
		err = fmt.Errorf(
			"batchNumber=%d acknowledgedNumber=%d position=%d expectedPosition=%d IsRollbackPossible=%t",
			number, c.acknowledgedNumber, w.DurablePosition(), c.durablePosition, recovered.IsRollbackPossible)
	} else {
		_, err = c.compareWithModel(w, recovered, number)
	}
	return w, number, err
}

// compareWithModel returns the model of what was recovered, which is that of batch number unless a frame was torn.
func (c *crashTest) compareWithModel(w *WAL, recovered *Recovered, number int) (model, error) {
	expected := c.models[number]
	err := errors.Join(expected.compareRecovered(recovered), expected.compareEntries(w))
	if err == nil || number == c.acknowledgedNumber || (!recovered.HasTornTail && !c.isSalvaging) {
		return expected, err
	}
	return expected.compareSalvaged(c.models[c.acknowledgedNumber], w, recovered)
}

// installHook returns a function that removes the hook and returns the crash clone of a random operation.
func (c *crashTest) installHook(fileSystem *vfs.MemFS) func() *vfs.MemFS {
	isActive := true
	var latest *vfs.MemFS
	var acknowledgedNumber int
	var durablePosition uint64
	fileSystem.SetHook(func(operation vfs.Operation, path string) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if operation == vfs.OpRead || !isActive || c.t.Failed() {
			return nil
		}
		c.crashCount++
		clone := fileSystem.CrashClone(c.random)
		if latest == nil || c.random.IntN(4) == 0 {
			latest = clone.CrashClone(nil)
			acknowledgedNumber = c.acknowledgedNumber
			durablePosition = c.durablePosition
		}
		w, _, err := c.openAndCompare(clone)
		if err == nil {
			err = w.Close()
		}
		if err != nil {
			c.t.Errorf("crash before operation=%s path=%s: %v", operation, path, err)
		}
		return nil
	})
	return func() *vfs.MemFS {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isActive = false
		c.acknowledgedNumber = acknowledgedNumber
		c.durablePosition = durablePosition
		return latest
	}
}

// writeBatches submits batches in bursts, so that some share a frame.
func (c *crashTest) writeBatches(w *WAL, random *rand.Rand, burstCount int) {
	for range burstCount {
		var burst sync.WaitGroup
		current := c.models[len(c.models)-1]
		for range 1 + random.IntN(3) {
			batch, next := current.generateBatch(random)
			current = next
			c.mutex.Lock()
			c.models = append(c.models, next)
			c.mutex.Unlock()
			burst.Add(1)
			w.Submit(batch, func(err error) {
				defer burst.Done()
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if err != nil || next.batchNumber != c.acknowledgedNumber+1 {
					c.t.Errorf("batchNumber=%d acknowledgedNumber=%d: %v", next.batchNumber, c.acknowledgedNumber, err)
				}
				c.acknowledgedNumber, c.durablePosition = next.batchNumber, w.DurablePosition()
			})
		}
		burst.Wait()
		current.releaseCheckpoints(w)
		require.NoError(c.t, current.compareEntries(w))
	}
}

// The test runs a random workload on tiny segments and, before every write, fsync, creation and removal,
// recovers a clone in which a random subset of the unsynced sectors survived. It then continues from one of
// those clones, so that crashes during recovery, and writes over torn frames, are covered too.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c := &crashTest{t: t, random: rand.New(rand.NewPCG(seed, 2)), models: []model{newModel()}}
			fileSystem := vfs.NewMemFS()
			for range 10 {
				copied, initial := openWAL(t, newTestOptions(fileSystem.CrashClone(nil)))
				require.NoError(t, copied.Close())
				c.hasRollbackMark = initial.IsRollbackPossible
				c.isSalvaging = initial.HasTornTail
				removeHook := c.installHook(fileSystem)
				w, recovered, err := Open(newTestOptions(fileSystem))
				require.NoError(t, err)
				number, _ := strconv.Atoi(string(recovered.Values[batchNumberKey]))
				current, err := c.compareWithModel(w, recovered, number)
				require.NoError(t, err)
				c.mutex.Lock()
				c.isSalvaging = false
				c.models[number] = current
				c.models = c.models[:number+1]
				c.acknowledgedNumber = number
				c.mutex.Unlock()
				c.writeBatches(w, random, random.IntN(40))
				fileSystem = removeHook()
				require.NoError(t, w.Close())
			}
			t.Logf("crashCount=%d batchCount=%d", c.crashCount, len(c.models))
		})
	}
}
