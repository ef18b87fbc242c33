package promises

import (
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault"
)

// loseAndRestoreCluster destroys the cluster under load, shortly after the loss of one node.
func (s *scenario) loseAndRestoreCluster() {
	r := s.run
	restored := &restore{uploadedTime: r.Now(), uploadedOffsets: map[uint32]uint64{}, nextOffsets: map[uint32]uint64{}}
	endOffsets := map[*logSpec]uint64{}
	for _, log := range s.logs {
		endOffsets[log] = s.describeLog(log).NextOffset
	}
	s.start()
	r.Sleep(fault.Select(r, 0, 15*time.Second))
	for _, log := range s.logs {
		r.WaitUntil(fault.HealthTimeout, "a new record of "+log.name+" is uploaded", func() error {
			uploadedOffset := s.describeLog(log).UploadedOffset
			restored.uploadedOffsets[log.index] = uploadedOffset
			if uploadedOffset <= endOffsets[log] {
				return fmt.Errorf("uploadedOffset=%d", uploadedOffset)
			}
			return nil
		})
	}
	r.Kill(drawElement(r.Cluster.Nodes))
	r.Sleep(time.Duration(r.Seed%8) * time.Second)
	restored.lossTime = r.Now()
	r.DestroyCluster()
	s.stop()

	s.startCluster(r, 1)
	response, err := r.Client.Admin().Restore(r.Context(), &weirv1.RestoreRequest{ObjectStore: s.store.url, Confirm: true})
	r.CheckError(err, "restore the cluster")
	restored.endTime = r.Now()
	r.Require(response.Restored && response.FailureCount == 0, "the restore succeeds", "%d logs, warnings=%q", response.LogCount, response.Warnings)
	s.clients = newClients(r, r.AdminToken)
	s.restore = restored
	for _, log := range s.logs {
		index := slices.IndexFunc(response.Logs, func(other *weirv1.BackupLog) bool { return other.Name == log.name })
		if index < 0 {
			r.Fatalf("the restore lacks log=%s", log.name)
		}
		nextOffset := response.Logs[index].NextOffset
		restored.nextOffsets[log.index] = nextOffset
		// Consumers come back with the offsets of lost records, and then continue with those that remain.
		samples := s.samples[log]
		for len(samples) > 0 && samples[len(samples)-1].offset >= nextOffset {
			s.readPage(log, &weirv1.ReadRequest{From: new(samples[len(samples)-1].offset + 1)}, callTimeout)
			samples = samples[:len(samples)-1]
		}
		s.samples[log] = samples
		r.WaitUntil(fault.CallTimeout, "the cursor is read", func() error {
			if !s.readCursor(log, viaGo) {
				return fmt.Errorf("log=%s", log.name)
			}
			return nil
		})
	}
}

// checkRestoreToTime copies a log as it was at the time of a record, which must give exactly the records up to that time.
func (s *scenario) checkRestoreToTime(c *checker) {
	r := s.run
	log := s.logs[slices.IndexFunc(s.logs, func(log *logSpec) bool { return log.name == "five" })]
	facts := c.facts[log.index]
	toTimeNanos := facts.byOffset[facts.offsets[len(facts.offsets)/2]].timestampNanos
	// A step of a node's clock can have put the timestamps into the future.
	toTimeNanos = min(toTimeNanos, time.Now().Add(-r.Now()/2).UnixNano())
	var all, actual []observation
	expectedCount := 0
	for _, offset := range facts.offsets {
		record := facts.byOffset[offset]
		all = append(all, record.observation)
		if record.timestampNanos <= toTimeNanos {
			expectedCount++
		}
	}
	const copyName = "earlier"
	_, err := r.Client.Admin().Restore(r.Context(), &weirv1.RestoreRequest{
		ObjectStore: s.store.url, Log: log.name, NewName: copyName, ToTimeUnixNanos: toTimeNanos, Confirm: true,
	})
	r.CheckError(err, "restore to a time")
	r.WaitUntil(fault.HealthTimeout, "the copy is read", func() error {
		for {
			page, err := r.Client.Read(r.Context(), copyName, client.AtOffset(uint64(len(actual))), 0)
			if err != nil || len(page.Records) == 0 {
				return err
			}
			for _, record := range convertGoRecords(page.Records) {
				actual = append(actual, s.observeRecord(record))
			}
		}
	})
	r.Require(slices.Equal(all[:expectedCount], actual), "a restore to a time has the records up to it",
		"%d records, expected %d", len(actual), expectedCount)
}
