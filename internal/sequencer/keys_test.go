package sequencer

import (
	"encoding/binary"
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
				key := Key{Hash: createTestHash(uint64(len(keys))), PayloadHash: 7, Offset: uint64(len(keys)), ExpirySeconds: second + windowSeconds}
				table.insert(&key)
				keys = append(keys, key)
			}
			table.expire(time.Duration(second) * time.Second)
			for _, key := range keys {
				if actual, found := table.find(key.Hash); found != (key.ExpirySeconds > second) || found && actual != key {
					t.Fatalf("second=%d key=%+v: found=%v actual=%+v", second, key, found, actual)
				}
			}
			memoryBytes := (len(table.chunks)-2)*keysPerChunk*EncodedKeyBytes + 4*len(table.slots)
			require.LessOrEqual(t, memoryBytes, table.count*KeyMemoryBytes)
		}
		table.expire(time.Hour)
		require.Equal(t, keyTable{}, table)
	}
}
