package snapshot

import (
	"flag"
	"testing"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var backlogBytes = flag.Int("backlog-bytes", 1e9, "size of the logs at the start of BenchmarkRecovery")

// BenchmarkRecovery brings up an empty node, on real files, while its source takes 40 MB/s of 1 KiB records.
// With a limited disk it reports the duration as a multiple of the lower bound S/(R - W).
func BenchmarkRecovery(b *testing.B) {
	const writeRate, valueBytes, recordsPerWrite = 40e6, 1024, 40
	for _, test := range []struct {
		name     string
		logCount int
		diskRate int64
	}{
		{"logs=1/disk=unlimited", 1, 0}, {"logs=1/disk=100MB", 1, 100e6},
		{"logs=2000/disk=unlimited", 2000, 0}, {"logs=2000/disk=100MB", 2000, 100e6},
	} {
		b.Run(test.name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				disk := vfs.NewFaultFS(vfs.OS)
				leader := startNode(b, leaderID, nodeSetup{
					fileSystem: vfs.OS, directory: b.TempDir(), logCount: test.logCount,
				})
				receiver := startNode(b, receiverID, nodeSetup{
					fileSystem: disk, directory: b.TempDir(), logCount: test.logCount,
				})
				connectNodes(leader, receiver)
				var writers []*logWriter
				var initialBytes uint64
				for log := range ids.LogID(test.logCount) {
					writer := newLogWriter(testLog + log)
					writer.appendRecords(*backlogBytes/valueBytes/test.logCount, valueBytes, leader)
					writers = append(writers, writer)
					initialBytes = initialBytes + leader.getStoredBytes(b, writer.log)
				}
				frameBytes := float64(leader.getStoredBytes(b, testLog)) / float64(writers[0].index)
				disk.SetFaults(vfs.Faults{DiskRate: test.diskRate})

				b.StartTimer()
				start := time.Now()
				writeCount := 0
				stopWriter := repeatInBackground(b, time.Duration(recordsPerWrite*frameBytes/writeRate*1e9), func() {
					writeCount++
					writers[writeCount%len(writers)].appendRecords(recordsPerWrite, valueBytes, leader)
				})
				for _, writer := range writers {
					receiver.StartRecovery(Request{
						Log: writer.log, TargetIndex: 1, Leader: leaderID, Sources: []ids.NodeID{leaderID},
					})
				}
				for receiver.Stats().RecoveryCount > 0 {
					time.Sleep(5 * time.Millisecond)
				}
				seconds := time.Since(start).Seconds()
				b.StopTimer()
				stopWriter()

				var neededBytes uint64
				for _, writer := range writers {
					receiver.requireCopyOf(b, leader, writer.log, 1)
					neededBytes += receiver.getStoredBytes(b, writer.log)
				}
				receivedBytes := float64(receiver.Stats().ReceivedBytes)
				b.ReportMetric(receivedBytes/seconds/1e6, "R-MB/s")
				b.ReportMetric(float64(writeCount)*recordsPerWrite*frameBytes/seconds/1e6, "W-MB/s")
				b.ReportMetric(receivedBytes/float64(neededBytes), "received/needed")
				if test.diskRate > 0 {
					b.ReportMetric(seconds/(float64(initialBytes)/(float64(test.diskRate)-writeRate)), "time/bound")
				}
			}
		})
	}
}
