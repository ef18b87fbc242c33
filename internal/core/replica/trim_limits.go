package replica

import "github.com/saltmarsh/weir/internal/core/sequencer"

// FindTrimLimits is sequencer.State.FindTrimLimits on a leader.
func (r *Replica) FindTrimLimits() sequencer.TrimLimits {
	return r.state.FindTrimLimits(r.buildPolicy())
}
