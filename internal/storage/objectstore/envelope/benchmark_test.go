package envelope_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const benchmarkContentBytes = 32 << 20

// generatePayments returns synthetic JSON payments with three random IDs each, and Zipf-distributed merchants and
// customers. If recordsPerFrame is not 0, so many share a frame with an idempotency key. jsonBytes is their size without the frames.
func generatePayments(sizeBytes, recordsPerFrame int) (content []byte, jsonBytes int) {
	random := rand.New(rand.NewPCG(1, 1))
	merchants, customers := rand.NewZipf(random, 1.2, 1, 50_000), rand.NewZipf(random, 1.05, 10, 10_000_000)
	selectValue := func(values ...string) string { return values[min(random.IntN(len(values)), random.IntN(len(values)))] }
	generateUUID := func() string {
		high, low := random.Uint64(), random.Uint64()
		return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", high>>32, high>>16&0xffff, high&0xfff, 0x8000|low>>50, low&(1<<48-1))
	}
	const idMultiplier = 0x9e3779b97f4a7c15
	var data []byte
	var end store.Position
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for offset := 0; len(content) < sizeBytes; offset++ {
		now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Millisecond)))
		merchant, customer := (merchants.Uint64()+1)*idMultiplier, (customers.Uint64()+1)*idMultiplier
		data = fmt.Appendf(data, `{"id":"%s","type":"payment.%s","created_at":"%s","amount":%d,"currency":"%s","merchant_id":"mer_%012x",`+
			`"customer_id":"cus_%012x","payment_method":{"type":"card","brand":"%s","last4":"%04d","exp_month":%d,"exp_year":%d,"country":"%s"},`+
			`"capture_method":"%s","risk":{"score":%d,"three_d_secure":"%s"},"authorization_code":"%06d","order_id":"ord_%010x","trace_id":"%016x"}`,
			generateUUID(), selectValue("authorized", "captured", "settled", "declined", "refunded"), now.Format("2006-01-02T15:04:05.000Z"),
			int(random.ExpFloat64()*5000), selectValue("USD", "EUR", "GBP", "CAD"), merchant>>16, customer>>16,
			[]string{"visa", "mastercard", "amex"}[customer%3], customer%10000, 1+customer%12, 2027+customer%5,
			[]string{"US", "US", "GB", "DE", "FR", "CA", "NL"}[customer%7], selectValue("automatic", "manual"), random.IntN(100),
			selectValue("not_required", "authenticated", "attempted"), random.IntN(1_000_000), random.Uint64()>>24, random.Uint64())
		if recordsPerFrame > 0 && (offset+1)%recordsPerFrame != 0 {
			continue
		}
		jsonBytes += len(data)
		if recordsPerFrame == 0 {
			content = append(content, data...)
		} else {
			// The wall clock and the log time of a leader are read at different moments.
			logTime := now.UnixNano()%1e15 + random.Int64N(200)
			key := sequencer.Key{
				Hash: xxh3.HashString128(generateUUID()).Bytes(), PayloadHash: xxh3.Hash(data), Offset: end.Offset,
				TimeSeconds: uint32(logTime / 1e9), HasCreationTime: true,
			}
			batch := store.Batch{Timestamp: now.UnixNano(), RecordCount: uint32(recordsPerFrame), Records: data, Annotation: sequencer.AppendKey(nil, &key)}
			content, end = store.AppendRecordsFrame(content, end, batch, store.Progress{LogTime: logTime, TotalBytes: uint64(jsonBytes)})
		}
		data = data[:0]
	}
	return content, jsonBytes
}

func TestKeyedPaymentsTakeAtMostAQuarterOfTheirSize(t *testing.T) {
	content, jsonBytes := generatePayments(1<<20, 1)
	options := envelope.Options{Keyring: newOptions(t, firstKey).Keyring}
	stored := encodeObject(t, objectName, content, options)
	require.Less(t, len(stored), jsonBytes/4)
	objects, _ := newStore(t, stored)
	object, err := envelope.Open(t.Context(), objects, objectName, options)
	require.NoError(t, err)
	reader, err := object.NewReader(t.Context(), 0, object.Size())
	require.NoError(t, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCPUTime runs the benchmark's loop, and reports the CPU time of the whole process per GB of content.
func measureCPUTime(b *testing.B, contentBytes int, processContent func()) {
	b.SetBytes(int64(contentBytes))
	startTime := readCPUTime(b)
	for b.Loop() {
		processContent()
	}
	b.ReportMetric((readCPUTime(b)-startTime).Seconds()/float64(b.N)/float64(contentBytes)*1e9, "CPU-s/GB")
}

func benchmarkWrite(b *testing.B, content []byte, jsonBytes int, options envelope.Options) {
	var output bytes.Buffer
	measureCPUTime(b, len(content), func() {
		output.Reset()
		writer, err := envelope.NewWriter(&output, objectName, options)
		require.NoError(b, err)
		_, err = writer.Write(content)
		require.NoError(b, err)
		require.NoError(b, writer.Close())
	})
	b.ReportMetric(100*float64(output.Len())/float64(jsonBytes), "%stored")
}

func benchmarkRead(b *testing.B, content []byte, options envelope.Options, isDelayed bool) {
	store, _ := newStore(b, encodeObject(b, objectName, content, options))
	if isDelayed {
		store = &delayedStore{Store: store}
	}
	actual := make([]byte, len(content))
	measureCPUTime(b, len(content), func() {
		object, err := envelope.Open(b.Context(), store, objectName, options)
		require.NoError(b, err)
		reader, err := object.NewReader(b.Context(), 0, object.Size())
		require.NoError(b, err)
		_, err = io.ReadFull(reader, actual)
		require.NoError(b, err)
		require.NoError(b, reader.Close())
	})
	require.True(b, bytes.Equal(content, actual))
}

func BenchmarkPayments(b *testing.B) {
	keyring := newOptions(b, firstKey).Keyring
	for _, recordsPerFrame := range []int{0, 1, 10} {
		content, jsonBytes := generatePayments(benchmarkContentBytes, recordsPerFrame)
		for _, blockKiB := range []int{4, 16, 64, 256, 1024, 4096} {
			options := envelope.Options{Keyring: keyring, BlockBytes: blockKiB << 10}
			name := fmt.Sprintf("recordsPerFrame=%d/blockKiB=%d", recordsPerFrame, blockKiB)
			b.Run(name+"/write", func(b *testing.B) { benchmarkWrite(b, content, jsonBytes, options) })
			b.Run(name+"/read", func(b *testing.B) { benchmarkRead(b, content, options, false) })
		}
	}
}

func BenchmarkPlaintext(b *testing.B) {
	content, _ := generatePayments(benchmarkContentBytes, 0)
	b.Run("write", func(b *testing.B) { benchmarkWrite(b, content, len(content), envelope.Options{AllowsPlaintext: true}) })
	b.Run("read", func(b *testing.B) { benchmarkRead(b, content, envelope.Options{AllowsPlaintext: true}, false) })
}

// BenchmarkReadWithDelay opens and reads an object with requestDelay added to each request.
func BenchmarkReadWithDelay(b *testing.B) {
	content, _ := generatePayments(4*benchmarkContentBytes, 0)
	for _, readAheadCount := range []int{1, 4, 8, 16} {
		options := envelope.Options{Keyring: newOptions(b, firstKey).Keyring, ReadAheadCount: readAheadCount}
		b.Run(fmt.Sprint("readAheadCount=", readAheadCount), func(b *testing.B) { benchmarkRead(b, content, options, true) })
	}
}
