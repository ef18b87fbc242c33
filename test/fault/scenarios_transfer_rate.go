package fault

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/vfs"
)

func init() {
	Register("snapshot-rate", "the rate of a snapshot transfer with no injected limit, against the disk's write rate", runSnapshotRate)
}

// measureDiskRate returns the bytes per second at which writerCount goroutines write and sync sizeBytes in new files.
func (r *Run) measureDiskRate(parent string, sizeBytes int64, writerCount int, flags vfs.Flags) float64 {
	directory, buffer := r.CreateDirectory(parent), vfs.NewAlignedBuffer(4*MiB)
	_, _ = rand.Read(buffer) // Documented never to fail.
	var writtenBytes atomic.Int64
	var group errgroup.Group
	startTime := r.Now()
	for index := range writerCount {
		group.Go(func() error {
			file, err := vfs.OS.Open(filepath.Join(directory, fmt.Sprint(index)), vfs.Create|flags)
			if err != nil {
				return err
			}
			for offset := int64(0); err == nil && writtenBytes.Load() < sizeBytes; offset += int64(len(buffer)) {
				writtenBytes.Add(int64(len(buffer)))
				_, err = file.WriteAt(buffer, offset)
			}
			return errors.Join(err, file.Sync(), file.Close())
		})
	}
	r.CheckError(group.Wait(), "measure the disk's write rate")
	elapsed := r.Now() - startTime
	r.CheckError(os.RemoveAll(directory), "delete the files")
	return float64(writtenBytes.Load()) / elapsed.Seconds()
}

// measureTransferRate waits until node's replica of log has applied sizeBytes, and returns the bytes per second
// from its first received byte until then. The installation includes the last fsync.
func (r *Run) measureTransferRate(node *Node, log *Log, sizeBytes uint64) float64 {
	var startTime time.Duration
	var startByte uint64
	for deadline := r.Now() + r.getRecoveryTimeout(); r.Now() < deadline; r.Sleep(10 * time.Millisecond) {
		replica := r.FetchReplica(node, log)
		if replica.GetAppliedBytes() >= sizeBytes {
			return float64(replica.StreamEndByte-startByte) / (r.Now() - startTime).Seconds()
		}
		if startByte == 0 {
			startTime, startByte = r.Now(), replica.GetRecovery().GetPositionByte()
		}
	}
	r.Fatalf("%s has not applied %d bytes after timeout=%v", node.Name, sizeBytes, r.getRecoveryTimeout())
	return 0
}

func runSnapshotRate(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	log := r.CreateLogs(1, 3)[0]
	a, b, c := r.FindRoles(log)
	r.Kill(c)
	r.fillLog(log, int64(r.SelectDuration(10*time.Second, 100*time.Second).Seconds()*float64(r.getMainRate()*RecordBytes)))
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), a, b)
	sizeBytes := r.FetchReplica(a, log).GetCommittedBytes()
	bufferedRate := r.measureDiskRate(c.DataDirectory, int64(sizeBytes), 1, 0)
	directRate := r.measureDiskRate(c.DataDirectory, int64(sizeBytes), 4, vfs.Direct)
	r.Note("disk's write rate", "%.0f MB/s buffered, %.0f MB/s direct with 4 writers", bufferedRate/1e6, directRate/1e6)
	diskRate := max(bufferedRate, directRate)

	r.CheckError(c.Start(), "restart "+c.Name)
	rate := r.measureTransferRate(c, log, sizeBytes)
	r.Target(rate >= 0.7*diskRate, "snapshot transfer >= 70% of the disk's write rate", "%.0f%%: %.0f of %.0f MB/s, for %.2f GB",
		100*rate/diskRate, rate/1e6, diskRate/1e6, float64(sizeBytes)/1e9)
	if len(r.Directories) == 1 {
		r.Note("the source reads from the same disk", "reads and writes together are %.0f%% of its write rate", 200*rate/diskRate)
	}
	r.WaitUntilHealthy(r.getRecoveryTimeout())

	r.Kill(c)
	r.EraseDisk(c)
	load, startTime := r.StartMainLoad(r.Logs), r.Now()
	r.CheckError(c.Start(), "restart "+c.Name)
	rate = r.measureTransferRate(c, log, sizeBytes)
	window := Window{From: startTime, To: r.Now()}
	r.StopLoads()
	r.Note("the same under the main load", "%.0f MB/s; %s", rate/1e6, Summarize(window, load).FormatLatency())
	r.ExpectNoMiss(load, Window{})
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}
