package client

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// createRecords returns about sizeBytes of JSON with random identifiers, or of random bytes.
func createRecords(sizeBytes int, isRandom bool) (records []Record) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for ; sizeBytes > 0; sizeBytes -= len(records[len(records)-1].Value) {
		value := fmt.Appendf(nil, `{"event_id":"%016x","type":"payment.captured","amount":{"value":%d,"currency":"USD"},`+
			`"merchant":{"id":"mer_%08d","category_code":5411},"card":{"brand":"visa","last4":"%04d","funding":"credit"}}`,
			random.Uint64(), random.IntN(100_000), random.IntN(50), random.IntN(10_000))
		if isRandom {
			_, _ = source.Read(value)
		}
		records = append(records, Record{Value: value})
	}
	return records
}

func TestOnlyLargeCompressibleAppendsAreCompressed(t *testing.T) {
	var pool compressorPool
	require.NotNil(t, pool.compressRecords(createRecords(minCompressedBytes, false)))
	require.Nil(t, pool.compressRecords(createRecords(minCompressedBytes, true)))
	require.Nil(t, pool.compressRecords(createRecords(minCompressedBytes/2, false)))
}

func BenchmarkCompression(b *testing.B) {
	for _, isRandom := range []bool{false, true} {
		for _, sizeBytes := range []int{16 << 10, 128 << 10, 1000 << 10} {
			b.Run(fmt.Sprintf("random=%t/bytes=%d", isRandom, sizeBytes), func(b *testing.B) {
				var pool compressorPool
				var compressed []byte
				records := createRecords(sizeBytes, isRandom)
				b.SetBytes(int64(sizeBytes))
				for b.Loop() {
					compressed = pool.compressRecords(records)
				}
				b.ReportMetric(float64(len(compressed))/float64(sizeBytes), "share")
			})
		}
	}
}
