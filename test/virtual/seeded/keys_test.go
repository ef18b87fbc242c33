package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	repeatedKeyCount = 12
	keyFaultCount    = 4
	// longKeyWindow outlasts repeatKeys.
	longKeyWindow = time.Hour
)

// storedKey is an acknowledged append with an idempotency key.
type storedKey struct {
	batch  client.Batch
	offset uint64
}

// listKeyFaults returns the actions that keep the records, the keys and the settings of log.
func (s *scenario) listKeyFaults(log *logState) []func() {
	replaceLeaderDisk := func() {
		s.restoreHealth()
		leader := s.FindLeader(log.name)
		s.crashNodes(leader)
		s.damageDisk(leader)
		s.startNode(leader)
	}
	return []func(){
		s.crashNode, s.crashAllNodes, s.schedulePowerLoss, s.restartNode, s.freezeAnyNode, s.slowDisk, s.partitionNodes, s.healFaults,
		s.transferLeader, s.changeReplicaCount, s.damageHolder, s.rollBackDisk, s.forceRecovery, s.forceRecovery, replaceLeaderDisk,
		s.lendReplica, s.lendReplica, func() { s.moveReplicaOfLog(log) }, func() { s.damageKeyFiles(log) }, func() { s.damageKeyFiles(log) },
	}
}

// repeatKeys stores idempotency keys in a log whose retention soon removes their records, so that only key files have them. It repeats
// them among faults.
func (s *scenario) repeatKeys() {
	s.allowUpgrade()
	s.restoreHealth()
	s.WaitUntil("the cluster has version 4", func(ctx context.Context) error {
		status, err := s.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err == nil && status.ClusterVersion < uint32(ids.ClusterVersion4) {
			return fmt.Errorf("clusterVersion=%d", status.ClusterVersion)
		}
		return err
	})
	log := s.drawLog()
	if !log.mayTrim() {
		s.changeRetentionOfLog(log)
	}
	if log.isRetentionUnknown || !log.mayTrim() {
		return
	}
	// A log that is created again keeps mayTrim after an unknown change, but has no limit.
	if settings := s.describeSettledLog(log).Settings; settings.GetRetentionMs()+settings.GetRetentionBytes() == 0 {
		return
	}
	s.setKeyWindow(log, longKeyWindow)
	publisher := s.NewClient(clientHosts[log.index], client.WithRequestTimeout(requestTimeout))
	defer publisher.Close()
	keys := s.storeKeys(publisher, log)
	for index := range keyFaultCount {
		// The first fault meets the keys on their way to a file.
		if index == 1 {
			s.restoreHealth()
			s.waitForTrim(log, keys)
		}
		drawElement(s.random, s.listKeyFaults(log)...)()
		s.sleepBetween(0, maxActionPause)
		_ = s.checkRepeats(publisher, log, keys) // The fault may keep them from getting an answer.
	}
	s.restoreHealth()
	s.WaitUntil("every repeated key is answered", func(context.Context) error { return s.checkRepeats(publisher, log, keys) })
	s.checkRestoredKeys(publisher, log, keys)
	s.setKeyWindow(log, idempotencyWindow)
}

func (s *scenario) setKeyWindow(log *logState, window time.Duration) {
	s.WaitUntil("the idempotency window is changed", func(ctx context.Context) error {
		request := &weirv1.UpdateLogRequest{Name: log.name, Confirm: true, IdempotencyWindowMs: new(uint64(window.Milliseconds()))}
		_, err := s.Admin().UpdateLog(ctx, request)
		return err
	})
}

// storeKeys returns once every replica has had time to store the keys, so that a forced recovery keeps them.
func (s *scenario) storeKeys(publisher *client.Client, log *logState) (keys []storedKey) {
	writer := s.history.AddWriter(valueBytes, true)
	for range repeatedKeyCount {
		operation, record := s.beginAppend(writer, log)
		batch := client.Batch{Records: []client.Record{record}, IdempotencyKey: fmt.Sprint(s.history.IdentifyValue(record.Value))}
		result, err := publisher.AppendBatch(s.t.Context(), log.name, batch)
		s.endAppend(operation, result, err)
		if err == nil {
			keys = append(keys, storedKey{batch: batch, offset: result.Offset})
		}
		s.sleepBetween(0, 200*time.Millisecond)
	}
	time.Sleep(time.Second)
	return keys
}

func (s *scenario) waitForTrim(log *logState, keys []storedKey) {
	s.WaitUntil("retention has removed the records of live keys", func(ctx context.Context) error {
		description, err := s.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.name})
		if err == nil && slices.ContainsFunc(keys, func(key storedKey) bool { return key.offset >= description.FirstOffset }) {
			return fmt.Errorf("firstOffset=%d", description.FirstOffset)
		}
		return err
	})
}

// checkRepeats repeats each of keys, every third with another payload. It fails the test for a wrong answer, and returns the other errors.
func (s *scenario) checkRepeats(publisher *client.Client, log *logState, keys []storedKey) error {
	errs := make([]error, len(keys))
	var calls sync.WaitGroup
	for index, key := range keys {
		isConflict := index%3 == 0
		if isConflict {
			key.batch.Records = []client.Record{{Value: []byte("another payload")}}
		}
		calls.Go(func() {
			result, err := publisher.AppendBatch(s.t.Context(), log.name, key.batch)
			refusal, _ := errors.AsType[*client.Error](err)
			switch {
			case err == nil:
				assert.True(s.t, !isConflict && result.Duplicate && result.Offset == key.offset,
					"a repeated key is stored again period= offset=%d isConflict=%t result=%+v", key.offset, isConflict, result)
			case errors.Is(err, client.ErrIdempotencyConflict):
				assert.True(s.t, isConflict && refusal.OriginalOffset == key.offset,
					"a repeated key has a wrong conflict period= offset=%d isConflict=%t error=%v", key.offset, isConflict, err)
			default:
				errs[index] = err
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// damageKeyFiles damages or removes key files of one replica of log, often the leader, and may restart its node.
func (s *scenario) damageKeyFiles(log *logState) {
	s.restoreHealth()
	replicas := s.FindReplicas(log.name)
	node := drawElement(s.random, replicas[0], drawElement(s.random, replicas...))
	s.damagedNode, s.hasDamagedDisk = node, true
	isRestarted := s.drawBool()
	if isRestarted {
		s.crashNodes(node)
	}
	for _, path := range node.Disk.ListFiles("/") {
		// A merge may remove the file at any time.
		if !strings.HasSuffix(path, ".keyindex") {
			continue
		} else if s.drawBool() {
			s.logEvent("removes a key file", "node", node.Name, "path", path, "error", node.Disk.RemoveFile(path))
		} else {
			s.logEvent("damages a key file", "node", node.Name, "path", path, "error", node.Disk.FlipBit(path, s.random.Int64N(100)))
		}
	}
	s.startNode(node)
	require.True(s.t, node.IsRunning())
}
