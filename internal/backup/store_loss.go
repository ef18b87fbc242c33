package backup

// This file stops retention and trims while the upload marks may name objects that the store has lost. From 'weir backup init' on,
// catalog.Log.NeedsReupload does that.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// storeLossState is what the checks of the store have shown to this process.
type storeLossState struct {
	startTime         time.Time
	isChecked, isLost atomic.Bool
}

// recordCheck takes the result of checkStore. isIdentified means that only the probe has failed. Another failure, such as an outage,
// shows neither a loss nor its end.
func (s *storeLossState) recordCheck(err error, isIdentified bool) {
	if err == nil || isIdentified {
		s.isLost.Store(false)
	} else if errors.Is(err, objectstore.ErrWrongStore) || errors.Is(err, objectstore.ErrNoStore) || errors.Is(err, objectstore.ErrNotFound) {
		s.isLost.Store(true)
	}
	s.isChecked.Store(true)
}

// IsStoreLost is node.Config.IsStoreLost. A process knows nothing of a loss before its first check, so that counts as one. A node
// that cannot check, such as one without a catalog, waits no longer than checkInterval.
func (t *Tiering) IsStoreLost() bool {
	s := &t.storeLoss
	return (!s.isChecked.Load() && time.Since(s.startTime) < checkInterval) || s.isLost.Load()
}
