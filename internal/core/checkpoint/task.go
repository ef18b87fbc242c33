package checkpoint

import (
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// CommittedEntry is an entry together with the sequencer's decision. Data is nil if the payload was evicted;
// the WAL then has it.
type CommittedEntry struct {
	raft.Entry
	Result sequencer.Result
}

// ApplyTask is a run of consecutive committed entries, of about 1 MiB at most.
type ApplyTask struct {
	Entries []CommittedEntry
	// Configuration is the configuration as of the last entry. It is immutable.
	Configuration raft.Configuration
}
