package node

import (
	"github.com/saltmarsh/weir/internal/prefetch"
	"github.com/saltmarsh/weir/internal/replica"
)

// proposalPrefetchBytes is how much of a proposal's payload is prefetched. The CPU continues from there by itself.
const proposalPrefetchBytes = 256

// touchTargets marks the replicas that batch has inputs for, and prefetches those inputs. It affects only speed.
func (s *shard) touchTargets(batch *inputs) {
	for _, write := range s.pendingWrites {
		if write.sequence > batch.durableSequence {
			break
		}
		s.addTarget(write.hosted)
	}
	for _, hosted := range batch.taskTargets {
		s.addTarget(hosted)
	}
	for _, messages := range batch.messages {
		for i := range messages {
			s.addTarget(s.replicas[messages[i].Log])
			prefetch.Slice(messages[i].Entries)
		}
	}
	for i := range batch.proposals {
		p := &batch.proposals[i]
		s.addTarget(s.replicas[p.log])
		prefetch.Slice(p.data[:min(len(p.data), proposalPrefetchBytes)])
	}
	for _, hosted := range s.targets {
		hosted.touch()
	}
	clear(s.targets)
	s.targets = s.targets[:0]
}

func (s *shard) addTarget(hosted *hostedReplica) {
	if hosted != nil {
		prefetch.Object(hosted)
		s.targets = append(s.targets, hosted)
	}
}

// prefetchReplicas overlaps the cache misses of the replicas that this iteration will run.
func (s *shard) prefetchReplicas() {
	for depth := range replica.PrefetchDepth {
		for _, hosted := range s.dirty {
			if hosted.replica != nil {
				hosted.replica.Prefetch(depth)
			}
		}
	}
}
