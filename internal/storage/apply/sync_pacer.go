package apply

import "time"

// syncStagger is several times the duration of a segment write or fsync on a healthy disk.
const syncStagger = 10 * time.Millisecond

// syncPacer admits one batch of checkpoints at a time while the disk is fast, and one more for each syncStagger
// in which the latest one has made no progress. Concurrent batches fill the disk's queue ahead of the WAL's writes,
// so they are worth their price only on a disk with a high latency. See journal/checkpoint-pacing.md.
type syncPacer struct {
	// token is taken by the latest fsync, and returned when it ends or syncStagger has passed.
	token chan struct{}
}

func newSyncPacer() syncPacer { return syncPacer{token: make(chan struct{}, 1)} }

// acquire waits until an fsync may start.
func (p syncPacer) acquire() { p.token <- struct{}{} }

func (p syncPacer) release() { <-p.token }

// run calls sync and releases the token, which the caller has acquired. An urgent fsync releases it at once: on a
// saturated disk every fsync is slow, and one start per syncStagger would cap the checkpoints below the load.
func (p syncPacer) run(isUrgent bool, sync func(reportProgress func()) error) error {
	if isUrgent {
		p.release()
		return sync(func() {})
	}
	timer := time.AfterFunc(syncStagger, p.release)
	err := sync(func() {
		if timer.Stop() {
			timer.Reset(syncStagger)
		}
	})
	if timer.Stop() {
		p.release()
	}
	return err
}
