package sequencer

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func createTestHash(number uint64) KeyHash {
	var data [8]byte
	binary.LittleEndian.PutUint64(data[:], number)
	return xxh3.Hash128(data[:]).Bytes()
}

// The table grows, stays level and shrinks, while its serial numbers wrap around.
func TestKeyTableFindsExactlyTheLiveKeys(t *testing.T) {
	const windowSeconds = 20
	for _, firstSerial := range []uint32{0, 1<<31 - 5000, 1<<32 - 5000} {
		table := keyTable{firstSerial: firstSerial}
		var keys []Key
		for second := range uint32(100) {
			for range max(500-10*int(max(second, 40)-40), 1) {
				key := Key{
					Hash: createTestHash(uint64(len(keys))), PayloadHash: 7, Offset: uint64(len(keys)),
					TimeSeconds: second + windowSeconds,
				}
				table.insert(&key)
				keys = append(keys, key)
			}
			table.expire(&logState{logTime: time.Duration(second) * time.Second})
			for _, key := range keys {
				if actual, found := table.find(key.Hash); found != (key.TimeSeconds > second) || (found && actual != key) {
					t.Fatalf("second=%d key=%+v: found=%v actual=%+v", second, key, found, actual)
				}
			}
			memoryBytes := (len(table.chunks)-2)*keysPerChunk*EncodedKeyBytes + 4*len(table.index)
			require.LessOrEqual(t, memoryBytes, table.count*KeyMemoryBytes)
		}
		table.expire(&logState{logTime: time.Hour})
		require.Equal(t, keyTable{}, table)
	}
}

// Bursts make resizes and removals overlap, and expired keys are inserted again before they are removed.
func TestKeyTableBoundsTheWorkOfEachCall(t *testing.T) {
	const windowSeconds, distinctKeyCount = 3, 60_000
	var table keyTable
	expected := map[KeyHash]Key{}
	random := rand.New(rand.NewPCG(1, 2))
	maxUnmigratedCount := 0
	maxExpiredCount := 0
	for second := range uint32(40) {
		for step := range []int{20_000, 20_000, 3000, 50, 50, 2000, 50}[second%7] {
			before := table
			table.expire(&logState{logTime: time.Duration(second) * time.Second})
			hash := createTestHash(random.Uint64N(distinctKeyCount))
			actual, found := table.find(hash)
			if key := expected[hash]; found != (key.TimeSeconds > second) || (found && actual != key) {
				t.Fatalf("second=%d step=%d key=%+v: found=%v actual=%+v", second, step, key, found, actual)
			}
			if !found {
				expected[hash] = Key{Hash: hash, Offset: uint64(step), TimeSeconds: second + windowSeconds}
				table.insert(new(expected[hash]))
			}
			removedCount := int(table.firstSerial - before.firstSerial)
			if table.count > keysPerChunk+1 && removedCount > minRemovalKeys+maxRemovalKeys {
				t.Fatalf("second=%d step=%d: removedCount=%d", second, step, removedCount)
			}
			maxUnmigratedCount = max(maxUnmigratedCount, table.unmigratedCount)
			maxExpiredCount = max(maxExpiredCount, table.expiredCount)
		}
	}
	require.Greater(t, maxUnmigratedCount, 10_000)
	require.Greater(t, maxExpiredCount, 10_000)
}

// BenchmarkKeyTable reports the longest call at 40,000 keys per second of log time, with 4.8 million live keys.
func BenchmarkKeyTable(b *testing.B) {
	const keyRate, windowSeconds = 40_000, 120
	var longest time.Duration
	for b.Loop() {
		var table keyTable
		for number := range uint64(keyRate * (windowSeconds + 30)) {
			startTime := time.Now()
			key := Key{Hash: createTestHash(number), TimeSeconds: uint32(number/keyRate) + windowSeconds}
			table.expire(&logState{logTime: time.Duration(number) * time.Second / keyRate})
			if _, found := table.find(key.Hash); !found {
				table.insert(&key)
			}
			longest = max(longest, time.Since(startTime))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}
