package fault

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

func init() {
	Register("slow-readers", "slow, stuck and catching-up readers beside the main job", runSlowReaders)
}

// followLog reads log from offset 0 until ctx ends or it reaches endOffset, and sleeps for delay after each batch.
func followLog(
	ctx context.Context, r *Run, source *client.Client, log *Log, endOffset uint64, delay time.Duration,
	recordCount *atomic.Int64,
) error {
	reader := source.NewReader(log.Name, client.AtOffset(0))
	defer reader.Close()
	for nextOffset := uint64(0); nextOffset < endOffset; {
		records, err := reader.Next(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: offset=%d: %w", log.Name, nextOffset, err)
		}
		var last history.Observation
		for _, record := range records {
			last = history.Observation{Offset: record.Offset, ID: r.History.IdentifyValue(record.Value)}
			if last.Offset != nextOffset || last.ID == history.InvalidID {
				return fmt.Errorf("%s: received %+v, expectedOffset=%d", log.Name, last, nextOffset)
			}
			nextOffset++
		}
		// A reader may trail the log, so its start time is 0.
		r.History.AddRead(history.Read{
			Log: log.Index, EndTime: r.Now(), EndOffset: nextOffset, Records: []history.Observation{last},
		})
		recordCount.Add(int64(len(records)))
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

func runSlowReaders(r *Run) {
	r.StartCluster(Settings{MemoryLimitBytes: Select[int64](r, 256*MiB, 0)})
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	// Every stuck reader has far more to read than its share of the memory limit.
	r.fillLog(logs[0], Select[int64](r, 16*MiB, 512*MiB))
	load := r.StartMainLoad(logs)
	duration := r.SelectDuration(4*time.Second, time.Minute)
	r.Sleep(duration / 3)
	onsetTime := r.Now()
	initialBytes := r.getPeak(metricPeakResidentBytes)

	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var readers errgroup.Group
	var recordCount atomic.Int64
	const unlimitedOffset = ^uint64(0)
	stuckCount := Select(r, 150, 500)
	slowCount := Select(r, 10, 100)
	catchingUpCount := Select(r, 1, 4)
	stuckClient := r.NewClient()
	slowClient := r.NewClient()
	catchingUpClient := r.NewClient()
	for range stuckCount {
		readers.Go(func() error { return followLog(ctx, r, stuckClient, logs[0], unlimitedOffset, time.Hour, &recordCount) })
	}
	for index := range slowCount {
		readers.Go(func() error {
			return followLog(ctx, r, slowClient, logs[index], unlimitedOffset, time.Second, &recordCount)
		})
	}
	for range catchingUpCount {
		// Each pass reads the whole log, at up to 1 MiB per delay.
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = followLog(ctx, r, catchingUpClient, logs[0], logs[0].acknowledgedEnd.Load(),
					Select(r, 50*time.Millisecond, 5*time.Millisecond), &recordCount)
			}
			return err
		})
	}
	r.Sleep(duration)
	r.StopLoads()
	finalBytes := r.FetchCounter(metricPeakResidentBytes, r.FindLeader(logs[0]))
	cancel()
	err := readers.Wait()
	r.Require(err == nil && recordCount.Load() > 0, "readers get each record once, in order (P2)", "%d stuck, %d slow and %d catching up read %d records; err=%v",
		stuckCount, slowCount, catchingUpCount, recordCount.Load(), err)
	r.Note("peak resident memory", "%s before the readers, %s on their leader",
		formatMiB(initialBytes), formatMiB(finalBytes))
	r.ExpectNoMiss(load, Window{})
	r.Note("without readers", "%s", Summarize(Window{To: onsetTime}, load).FormatLatency())
	r.ExpectLatency(Summarize(Window{From: onsetTime}, load), latencyLimit, "with readers")
}
