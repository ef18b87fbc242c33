package fault

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func init() {
	Register("snapshot-rate", "the rate of a snapshot transfer with no injected limit, against the disk's write rate",
		runSnapshotRate)
}

// measureDiskRate returns the bytes per second at which writerCount goroutines write and sync sizeBytes in new files
// in directory. Unless sourceDirectory is empty, each first reads the bytes from its file of an earlier call there.
func (r *Run) measureDiskRate(
	directory, sourceDirectory string, sizeBytes int64, writerCount int, flags vfs.Flags,
) float64 {
	const blockBytes = 4 * MiB
	buffers := vfs.NewAlignedBuffer(writerCount * blockBytes)
	_, _ = rand.Read(buffers) // Documented never to fail.
	blockCount := sizeBytes/blockBytes/int64(writerCount) + 1
	var group errgroup.Group
	startTime := r.Now()
	for index := range writerCount {
		group.Go(func() (err error) {
			var source vfs.File
			if sourceDirectory != "" {
				source, err = vfs.OS.Open(filepath.Join(sourceDirectory, fmt.Sprint(index)), vfs.ReadOnly|flags)
				if err != nil {
					return err
				}
				defer func() { err = errors.Join(err, source.Close()) }()
			}
			file, err := vfs.OS.Open(filepath.Join(directory, fmt.Sprint(index)), vfs.Create|flags)
			if err != nil {
				return err
			}
			buffer := buffers[index*blockBytes:][:blockBytes]
			for offset := int64(0); err == nil && offset < blockCount*blockBytes; offset += blockBytes {
				if source != nil {
					_, err = source.ReadAt(buffer, offset)
				}
				if err == nil {
					_, err = file.WriteAt(buffer, offset)
				}
			}
			return errors.Join(err, file.Sync(), file.Close())
		})
	}
	r.CheckError(group.Wait(), "measure the disk's rate")
	return float64(blockCount*blockBytes*int64(writerCount)) / (r.Now() - startTime).Seconds()
}

// measureDiskRates returns the best write rate of node's disk, and the rate at which it copies its own files.
func (r *Run) measureDiskRates(node *Node, sizeBytes int64) (writeRate, copyRate float64) {
	const writerCount = 4
	buffered := r.CreateDirectory(node.DataDirectory)
	direct := r.CreateDirectory(node.DataDirectory)
	copied := r.CreateDirectory(node.DataDirectory)
	bufferedRate := r.measureDiskRate(buffered, "", sizeBytes, 1, 0)
	r.CheckError(os.RemoveAll(buffered), "delete the files")
	directRate := r.measureDiskRate(direct, "", sizeBytes, writerCount, vfs.Direct)
	copyRate = r.measureDiskRate(copied, direct, sizeBytes, writerCount, vfs.Direct)
	r.CheckError(errors.Join(os.RemoveAll(direct), os.RemoveAll(copied)), "delete the files")
	r.Note("disk's write rate", "%.0f MB/s buffered, %.0f MB/s direct with %d writers",
		bufferedRate/1e6, directRate/1e6, writerCount)
	return max(bufferedRate, directRate), copyRate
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
			startTime = r.Now()
			startByte = replica.GetRecovery().GetPositionByte()
		}
	}
	r.Fatalf("%s has not applied %d bytes after timeout=%v", node.Name, sizeBytes, r.getRecoveryTimeout())
	return 0
}

func runSnapshotRate(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	log := r.CreateLogs(1, 3)[0]
	// The receiver is the first node, so that the first data directory selects its disk.
	a := r.Cluster.Nodes[1]
	b := r.Cluster.Nodes[2]
	c := r.Cluster.Nodes[0]
	r.TransferLeader(log, a)
	r.Kill(c)
	r.fillLog(log,
		int64(r.SelectDuration(10*time.Second, 100*time.Second).Seconds()*float64(r.getMainRate()*RecordBytes)))
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), a, b)
	sizeBytes := r.FetchReplica(a, log).GetCommittedBytes()
	diskRate, copyRate := r.measureDiskRates(c, int64(sizeBytes))

	r.CheckError(c.Start(), "restart "+c.Name)
	rate := r.measureTransferRate(c, log, sizeBytes)
	r.ExpectAtFullSize(rate >= 0.7*diskRate, "snapshot transfer >= 70% of the disk's write rate", "%.0f%%: %.0f of %.0f MB/s, for %.2f GB",
		100*rate/diskRate, rate/1e6, diskRate/1e6, float64(sizeBytes)/1e9)
	if len(r.Directories) == 1 {
		r.Note("the source reads from the same disk", "the transfer has %.0f%% of its copy rate of %.0f MB/s",
			100*rate/copyRate, copyRate/1e6)
	}
	r.WaitUntilHealthy(r.getRecoveryTimeout())

	r.Kill(c)
	r.EraseDisk(c)
	load := r.StartMainLoad(r.Logs)
	startTime := r.Now()
	r.CheckError(c.Start(), "restart "+c.Name)
	rate = r.measureTransferRate(c, log, sizeBytes)
	window := Window{From: startTime, To: r.Now()}
	r.StopLoads()
	r.Note("the same under the main load", "%.0f MB/s; %s", rate/1e6, Summarize(window, load).FormatLatency())
	r.ExpectNoMiss(load, Window{})
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}
