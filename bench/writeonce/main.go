// Command writeonce compares two ways to store interleaved logs on a disk: a WAL followed by one file per log,
// and a single copy in shared segments with an index. It measures ingest, cold reads and retention for three
// stores that share the disk, and verifies every record that it reads. It has no network, consensus or recovery.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	logCount   = 2000
	storeCount = 3
)

// layout is one node's storage. commit makes one record durable for each element of logs.
type layout interface {
	commit(logs []int)
	flush()
	readLog(log int) (recordCount int)
}

var (
	dataDirectory = flag.String("data-dir", os.TempDir(), "directory on the disk to measure")
	layoutName    = flag.String("layout", "once", "once or twice")
	duration      = flag.Duration("duration", 5*time.Second, "duration of the ingest")
	groupRecords  = flag.Int("group-records", 1024, "records per group commit")
	retainRecords = flag.Int("retain-records", 0, "records retained per log; 0 retains all and measures reads")
	spaceFactor   = flag.Float64("space-factor", 1.5, "disk space of the layout once, relative to its live records")
	writtenBytes  atomic.Int64
)

func main() {
	flag.Parse()
	stores := make([]layout, storeCount)
	for i := range stores {
		directory, err := os.MkdirTemp(*dataDirectory, "writeonce")
		checkError(err)
		defer func() { checkError(os.RemoveAll(directory)) }()
		if *layoutName == "once" {
			stores[i] = newSharedLayout(directory)
		} else {
			stores[i] = newPerLogLayout(directory)
		}
	}
	if *retainRecords > 0 {
		measureIngest("until retention is steady", stores)
	}
	measureIngest("ingest", stores)
	if *retainRecords == 0 {
		for _, rank := range []int{0, 10, 1000} {
			measureReads(fmt.Sprintf("read log of rank %d", rank), stores[0], []int{rank})
		}
		measureReads("read logs in random order", stores[1], rand.Perm(logCount))
	}
}

func measureIngest(name string, stores []layout) {
	weights := make([]float64, logCount)
	total := 0.0
	for i := range weights {
		total += math.Pow(float64(i+1), -0.8)
		weights[i] = total
	}
	var recordCount atomic.Int64
	var group sync.WaitGroup
	writtenBytes.Store(0)
	start := time.Now()
	for _, store := range stores {
		group.Go(func() {
			logs := make([]int, *groupRecords)
			for time.Since(start) < *duration {
				for i := range logs {
					logs[i], _ = slices.BinarySearch(weights, rand.Float64()*total)
				}
				slices.Sort(logs)
				store.commit(logs)
				recordCount.Add(int64(len(logs)))
			}
			store.flush()
		})
	}
	group.Wait()
	fmt.Printf("%s, %s: %.0f appends/s, %.2f bytes written per byte\n", *layoutName, name,
		float64(recordCount.Load())/storeCount/time.Since(start).Seconds(),
		float64(writtenBytes.Load())/float64(recordCount.Load()*recordBytes))
}

// measureReads reads logs in order, for at most 3 s.
func measureReads(name string, store layout, logs []int) {
	recordCount, start := 0, time.Now()
	for i := 0; i < len(logs) && time.Since(start) < 3*time.Second; i++ {
		recordCount += store.readLog(logs[i])
	}
	fmt.Printf("%s, %s: %.0f MB/s (%d records)\n", *layoutName, name,
		float64(recordCount*recordBytes)/1e6/time.Since(start).Seconds(), recordCount)
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
