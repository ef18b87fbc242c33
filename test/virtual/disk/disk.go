// Package disk simulates a machine's disk, for use under testing/synctest: a vfs.MemFS behind a request queue, which
// outlives the processes that mount it.
//
// There is no page cache in the timing: every read and write takes its turn in one first-in, first-out queue.
// Durability is that of vfs.MemFS.
package disk

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// Speed is the timing of a disk. A zero rate means no limit.
type Speed struct {
	// SyncLatency follows the turn of each sync in the queue. Concurrent syncs overlap.
	SyncLatency         time.Duration
	BytesPerSecond      int64
	OperationsPerSecond int64
}

// DefaultSpeed is the speed of a new disk.
var DefaultSpeed = Speed{SyncLatency: 500 * time.Microsecond}

// Write describes a completed write to a file.
type Write struct {
	Path   string
	Offset int64
	// Data is valid only until the observer returns.
	Data []byte
}

// Disk is goroutine-safe, but LosePower and the methods that change files require that it is not mounted.
type Disk struct {
	files atomic.Pointer[vfs.MemFS]
	// capacityBytes is nil unless SetFull has limited it.
	capacityBytes atomic.Pointer[int64]

	mutex sync.Mutex
	speed Speed
	// idleTime is when the queue will be empty.
	idleTime time.Time
	// queueLifetime ends when the requests in the queue must complete at once.
	queueLifetime context.Context
	endQueue      context.CancelFunc
}

// New returns an empty disk.
func New() *Disk { return newDisk(vfs.NewMemFS()) }

func newDisk(files *vfs.MemFS) *Disk {
	d := &Disk{speed: DefaultSpeed}
	d.files.Store(files)
	d.queueLifetime, d.endQueue = context.WithCancel(context.Background())
	return d
}

// Files returns the contents of the disk, without any delay. The result is valid until LosePower.
func (d *Disk) Files() *vfs.MemFS { return d.files.Load() }

// Clone returns a block-level copy of what is durable. Its files keep their inodes and times.
func (d *Disk) Clone() *Disk { return newDisk(d.Files().CrashClone(nil)) }

// LosePower discards the unsynced changes. Unless random is nil, some of their sectors survive.
func (d *Disk) LosePower(random *rand.Rand) { d.files.Store(d.Files().CrashClone(random)) }

// SetSpeed changes the speed, and completes the requests that are waiting.
func (d *Disk) SetSpeed(speed Speed) {
	d.mutex.Lock()
	d.speed = speed
	d.mutex.Unlock()
	d.completeRequests()
}

func (d *Disk) completeRequests() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endQueue()
	d.queueLifetime, d.endQueue = context.WithCancel(context.Background())
	d.idleTime = time.Time{}
}

// waitForRequest returns when the disk has served a request that transfers sizeBytes.
func (d *Disk) waitForRequest(sizeBytes int, isSync bool) {
	d.mutex.Lock()
	delay := max(time.Until(d.idleTime), 0)
	if d.speed.BytesPerSecond > 0 {
		delay += time.Duration(sizeBytes) * time.Second / time.Duration(d.speed.BytesPerSecond)
	}
	if d.speed.OperationsPerSecond > 0 {
		delay += time.Second / time.Duration(d.speed.OperationsPerSecond)
	}
	d.idleTime = time.Now().Add(delay)
	if isSync {
		delay += d.speed.SyncLatency
	}
	lifetime := d.queueLifetime
	d.mutex.Unlock()
	timer.Wait(lifetime, delay)
}
