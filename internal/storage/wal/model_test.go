package wal

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// batchNumberKey holds the number of the last batch, which tells a test which model to expect.
const batchNumberKey = "batch"

// model is the expected contents of a WAL after some batches. Unlike Recovered, all its entries have Data.
type model struct {
	batchNumber int
	logs        map[ids.LogID]LogState
	values      map[string][]byte
}

func newModel() model { return model{logs: map[ids.LogID]LogState{}, values: map[string][]byte{}} }

func generateBytes(random *rand.Rand, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// generateBatch returns a random batch and the model after it. Log 1 rarely gets a checkpoint, so that its
// entries must be copied forward.
func (m model) generateBatch(random *rand.Rand) (*Batch, model) {
	next := model{m.batchNumber + 1, maps.Clone(m.logs), maps.Clone(m.values)}
	batch := NewBatch()
	for range 1 + random.IntN(4) {
		next.addRandomRecord(random, batch)
	}
	next.values[batchNumberKey] = []byte(strconv.Itoa(next.batchNumber))
	batch.SetValue(batchNumberKey, next.values[batchNumberKey])
	return batch, next
}

func (m model) addRandomRecord(random *rand.Rand, batch *Batch) {
	log := ids.LogID(1 + random.IntN(5))
	state, exists := m.logs[log]
	choice := random.IntN(100)
	if log == 1 && choice >= 70 && random.IntN(20) > 0 {
		choice = 0
	}
	if !exists || choice == 99 {
		state = LogState{Replica: ids.NewReplicaID(1, max(uint32(m.batchNumber)*10, state.Replica.Generation()+1))}
	}
	switch key := fmt.Sprint("key", random.IntN(20)); {
	case choice < 55:
		keptCount := len(state.Entries)
		if choice >= 45 {
			keptCount -= random.IntN(min(keptCount, 20) + 1)
		}
		state.Entries = slices.Clone(state.Entries[:keptCount])
		for range 1 + random.IntN(4) {
			data := generateBytes(random, 1+random.IntN(1<<random.IntN(12)))
			state.Entries = append(state.Entries, raft.Entry{
				Index: state.CheckpointIndex + uint64(len(state.Entries)) + 1, Term: uint64(m.batchNumber),
				Kind: raft.EntryKind(random.IntN(4)), Size: uint32(len(data)), Data: data,
			})
		}
		batch.AddEntries(log, state.Replica, state.Entries[keptCount:])
	case choice < 60:
		m.values[key] = generateBytes(random, random.IntN(50))
		batch.SetValue(key, m.values[key])
		return
	case choice < 62:
		delete(m.values, key)
		batch.DeleteValue(key)
		return
	case choice < 70 || choice == 99:
		state.HardState = raft.HardState{Term: random.Uint64(), Vote: state.Replica, Commit: random.Uint64()}
		batch.AddHardState(log, state.Replica, state.HardState)
	case choice < 97:
		count := random.IntN(len(state.Entries) + 1)
		state.CheckpointIndex = state.CheckpointIndex + uint64(count)
		state.Entries = state.Entries[count:]
		state.Checkpoint = generateBytes(random, 1+random.IntN(300))
		if choice < 90 {
			batch.AddCheckpoint(log, state.Replica, state.CheckpointIndex, state.Checkpoint)
			break
		}
		if choice >= 93 {
			state.CheckpointIndex = state.CheckpointIndex + uint64(random.IntN(10))
			state.Entries = nil
		}
		batch.AddSnapshot(log, state.Replica, state.CheckpointIndex, state.Checkpoint, choice < 93)
	default:
		batch.AddDelete(log, state.Replica)
		delete(m.logs, log)
		return
	}
	m.logs[log] = state
}

func isEqualEntry(a, b raft.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && a.Size == b.Size && bytes.Equal(a.Data, b.Data)
}

// compareRecovered returns an error unless recovered equals the model.
func (m model) compareRecovered(recovered *Recovered) error {
	if !maps.EqualFunc(m.values, recovered.Values, bytes.Equal) || len(m.logs) != len(recovered.Logs) {
		return fmt.Errorf("batchNumber=%d: values or the set of logs differ", m.batchNumber)
	}
	for log, expected := range m.logs {
		actual := recovered.Logs[log]
		if actual == nil || actual.Replica != expected.Replica || actual.HardState != expected.HardState ||
			actual.CheckpointIndex != expected.CheckpointIndex || !bytes.Equal(actual.Checkpoint,
			expected.Checkpoint) ||
			!slices.EqualFunc(expected.Entries, actual.Entries, func(expected, actual raft.Entry) bool {
				if expected.Kind == raft.EntryClient {
					expected.Data = nil
				}
				return isEqualEntry(expected, actual)
			}) {
			return fmt.Errorf("batchNumber=%d log=%d: recovered state differs", m.batchNumber, log)
		}
	}
	return nil
}

// compareEntries returns an error unless ReadEntries returns exactly the model's entries.
func (m model) compareEntries(w *WAL) error {
	for log, expected := range m.logs {
		if len(expected.Entries) == 0 {
			continue
		}
		actual, err := w.ReadEntries(log, expected.CheckpointIndex+1, math.MaxUint64, math.MaxInt64)
		if err != nil {
			return err
		}
		if !slices.EqualFunc(expected.Entries, actual, isEqualEntry) {
			return fmt.Errorf("batchNumber=%d log=%d: ReadEntries differs", m.batchNumber, log)
		}
	}
	return nil
}

// compareSalvaged checks a WAL whose batches after acknowledged, up to those of m, were in a torn frame. It returns the
// model of what the WAL holds.
func (m model) compareSalvaged(acknowledged model, w *WAL, recovered *Recovered) (model, error) {
	actual := model{m.batchNumber, map[ids.LogID]LogState{}, recovered.Values}
	for log, state := range recovered.Logs {
		complete := *state
		if len(state.Entries) > 0 {
			var err error
			complete.Entries, err = w.ReadEntries(log, state.CheckpointIndex+1, math.MaxUint64, math.MaxInt64)
			if err != nil {
				return actual, err
			}
		}
		actual.logs[log] = complete
	}
	if !maps.EqualFunc(m.values, actual.values, bytes.Equal) {
		return actual, fmt.Errorf("batchNumber=%d: values differ", m.batchNumber)
	}
	for log, expected := range m.logs {
		state := actual.logs[log]
		last := identifyLastEntry(expected.Entries)
		isCovered := !last.isAfter(state.VoteFloor) ||
			last.isReached(identifyLastEntry(state.Entries), state.CheckpointIndex)
		if !isCovered || state.HardState.Term != expected.HardState.Term ||
			state.HardState.Vote != expected.HardState.Vote {
			return actual, fmt.Errorf("batchNumber=%d log=%d: last=%+v VoteFloor=%+v HardState=%+v expected=%+v",
				m.batchNumber, log, last, state.VoteFloor, state.HardState, expected.HardState)
		}
		for _, entry := range acknowledged.logs[log].Entries {
			isEntry := func(other raft.Entry) bool { return isEqualEntry(entry, other) }
			if slices.ContainsFunc(expected.Entries, isEntry) && !slices.ContainsFunc(state.Entries, isEntry) {
				return actual, fmt.Errorf("batchNumber=%d log=%d: lost index=%d", m.batchNumber, log, entry.Index)
			}
		}
	}
	return actual, nil
}

func (m model) releaseCheckpoints(w *WAL) {
	for log, state := range m.logs {
		w.Release(log, state.CheckpointIndex)
	}
}
