// Command keys fills a cluster with idempotency keys, and measures appends beside them. Key number N always has the same log and
// payload, so a later run can repeat any earlier key, and checks that each repeat is reported as a duplicate.
package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

var (
	servers        = flag.String("servers", "127.0.0.1:7400", "comma-separated gRPC addresses")
	logCount       = flag.Int("logs", 100, "number of logs, which get a Zipf load with exponent 0.8")
	replicaCount   = flag.Uint("replicas", 3, "replicas of each log that the run creates")
	retentionBytes = flag.Uint64("retention-bytes", 4<<20, "retention of each log that the run creates")
	firstKey       = flag.Uint64("first-key", 0, "number of the first new key")
	appendCount    = flag.Int("count", 100_000, "number of appends")
	rate           = flag.Int("rate", 0, "appends per second, open loop; 0 sends as fast as the cluster answers")
	recordBytes    = flag.Int("record-bytes", 8, "size of a new record, at least 8; a repeat has 8")
	storedKeyCount = flag.Uint64("stored-keys", 0, "the keys below this number are stored with 8 bytes, and 1% of the appends repeat one")
	hasKeys        = flag.Bool("keys", true, "give the appends idempotency keys")
	deadline       = flag.Duration("deadline", 2*time.Second, "deadline of each append")
)

// maxOutstandingCount bounds a run without a rate.
const maxOutstandingCount = 20_000

type report struct {
	sync.Mutex
	latencies                            []time.Duration
	missedCount, repeatCount, wrongCount int
	firstError                           error
}

func main() {
	flag.Parse()
	ctx := context.Background()
	publisher, err := client.New(strings.Split(*servers, ","), client.WithAppendTimeout(*deadline))
	if err != nil {
		log.Fatal(err)
	}
	names, cumulativeWeights := make([]string, *logCount), make([]float64, *logCount)
	var totalWeight float64
	for index := range names {
		totalWeight += math.Pow(float64(index+1), -0.8)
		names[index], cumulativeWeights[index] = fmt.Sprint("keys-", index), totalWeight
	}
	_, err = publisher.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{
		Names: names, IfAbsent: true, ReplicaCount: uint32(*replicaCount), Settings: &weirv1.LogSettings{RetentionBytes: *retentionBytes},
	})
	if err != nil {
		log.Fatal(err)
	}
	findLog := func(key string) string {
		index, _ := slices.BinarySearch(cumulativeWeights, float64(xxh3.HashString(key)>>11)/(1<<53)*totalWeight)
		return names[index]
	}
	startTime := time.Now()
	result := runLoad(ctx, publisher, findLog)
	fmt.Printf("seconds=%.1f missed=%d repeats=%d wrong=%d", time.Since(startTime).Seconds(), result.missedCount, result.repeatCount, result.wrongCount)
	slices.Sort(result.latencies)
	if count := len(result.latencies); count > 0 {
		fmt.Printf(" p50=%v p99=%v max=%v", result.latencies[count/2], result.latencies[count*99/100], result.latencies[count-1])
	}
	fmt.Printf(" firstError=%v\n", result.firstError)
	if result.wrongCount > 0 {
		os.Exit(1)
	}
}

func runLoad(ctx context.Context, publisher *client.Client, findLog func(key string) string) *report {
	result := &report{}
	var calls sync.WaitGroup
	slots := make(chan struct{}, maxOutstandingCount)
	startTime := time.Now()
	for index := range *appendCount {
		number, valueBytes := *firstKey+uint64(index), *recordBytes
		isRepeat := *hasKeys && *storedKeyCount > 0 && index%100 == 0
		if isRepeat {
			number, valueBytes = rand.Uint64N(*storedKeyCount), 8
		}
		key := strconv.FormatUint(number, 10)
		batch := client.Batch{Records: []client.Record{{Value: make([]byte, valueBytes)}}}
		binary.LittleEndian.PutUint64(batch.Records[0].Value, number)
		if *hasKeys {
			batch.IdempotencyKey = key
		}
		var dueTime time.Time
		if *rate == 0 {
			slots <- struct{}{}
		} else {
			dueTime = startTime.Add(time.Duration(index) * time.Second / time.Duration(*rate))
			time.Sleep(time.Until(dueTime))
		}
		calls.Add(1)
		publisher.AppendAsync(ctx, findLog(key), batch, func(answer client.AppendResult, err error) {
			defer calls.Done()
			if *rate == 0 {
				<-slots
			}
			result.addAnswer(dueTime, isRepeat, answer, err)
		})
	}
	calls.Wait()
	return result
}

func (r *report) addAnswer(dueTime time.Time, isRepeat bool, answer client.AppendResult, err error) {
	r.Lock()
	defer r.Unlock()
	if !dueTime.IsZero() {
		r.latencies = append(r.latencies, time.Since(dueTime))
	}
	switch {
	case err != nil:
		r.missedCount++
		r.firstError = cmp.Or(r.firstError, err)
	case isRepeat && !answer.Duplicate:
		r.wrongCount++
	case isRepeat:
		r.repeatCount++
	}
}
