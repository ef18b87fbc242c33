package wal

import (
	"cmp"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// DefaultMaxSegmentBytes is the default of Options.MaxSegmentBytes.
const DefaultMaxSegmentBytes = 32 << 20

// Options configures a WAL. Only Directory is required. The hooks run on the WAL's goroutines, and must not
// block or call Close.
type Options struct {
	// FS defaults to vfs.OS.
	FS vfs.FS
	// Scheduler is that of the disk. By default the WAL has its own.
	Scheduler *iosched.Scheduler
	// Directory holds the WAL's files and nothing else. Open creates it.
	Directory string
	// MinSegmentBytes and MaxSegmentBytes bound the size of new segments, which grows with the WAL so that
	// a node with little load uses little disk. The defaults are 2 MiB and 32 MiB. Only the large group commits
	// of a slow disk get larger segments.
	MinSegmentBytes, MaxSegmentBytes int64
	// CheckpointBytes is the length of the WAL above which OnCheckpointNeeded is called. The WAL stays
	// below about live+max(1.5*CheckpointBytes, live/2) bytes plus three segments, where live is the size
	// of the unreleased records. The default is 512 MiB.
	CheckpointBytes int64
	// OnCheckpointNeeded names the logs whose entries keep the oldest segments in use. The node should
	// checkpoint and Release them. It is repeated about twice a second while that is so.
	OnCheckpointNeeded func(logs []ids.LogID)
	// OnSync reports the duration and size of each group commit, for metrics.
	OnSync func(duration time.Duration, sizeBytes int)
	// OnFatal is called once, when a write or fsync fails or a live record is corrupt. The WAL then fails
	// every batch, and the node must stop.
	OnFatal func(err error)
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.OS
	}
	o.Scheduler = cmp.Or(o.Scheduler, iosched.New())
	o.MaxSegmentBytes = vfs.AlignUp(min(cmp.Or(o.MaxSegmentBytes, DefaultMaxSegmentBytes), maxFrameBytes/maxSegmentFactor))
	o.MinSegmentBytes = vfs.AlignUp(min(cmp.Or(o.MinSegmentBytes, 2<<20), o.MaxSegmentBytes))
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, 512<<20)
	return o
}
