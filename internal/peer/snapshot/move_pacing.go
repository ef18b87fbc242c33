package snapshot

// This file paces the transfers that restore no redundancy while the source is busy. They would otherwise take all of
// its CPU time and bandwidth, which the disk scheduler does not see. See journal/cluster-roofline.md.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// isMove reports whether the receiver is to join a replicated log, all of whose voters are alive.
func (p *servedPull) isMove(configuration raft.Configuration) bool {
	config := &p.manager.config
	needsTransfer := func(voter ids.ReplicaID) bool {
		node := voter.Node()
		return node == p.peer || (node != config.Node && !config.PeerStatus(node).Alive)
	}
	voters := slices.Concat(configuration.Voters, configuration.OutgoingVoters)
	return !p.request.Urgent && len(configuration.Voters) > 1 && !slices.ContainsFunc(voters, needsTransfer)
}

// movePacer limits the rate at which one pull gains on its log's writers, so that a busy log can move too.
type movePacer struct {
	// limiter is shared by the pulls of the node.
	limiter *rate.Limiter
	// sourceEnd is that of the previous chunk, and creditBytes the growth of the log that no chunk has used yet.
	sourceEnd, creditBytes uint64
	nextChunkTime          time.Time
}

// recordChunk sets the time of the next chunk. A bytesPerSecond of 0 means no limit.
func (p *movePacer) recordChunk(chunk *store.Chunk, bytesPerSecond float64) {
	if bytesPerSecond == 0 {
		*p = movePacer{limiter: p.limiter}
		return
	}
	if p.sourceEnd != 0 {
		p.creditBytes += max(chunk.SourceEnd, p.sourceEnd) - p.sourceEnd
	}
	p.sourceEnd = chunk.SourceEnd
	freeBytes := min(p.creditBytes, uint64(len(chunk.Frames)))
	p.creditBytes -= freeBytes
	if chargedBytes := len(chunk.Frames) - int(freeBytes); chargedBytes > 0 {
		now := time.Now()
		p.limiter.SetLimitAt(now, rate.Limit(bytesPerSecond))
		for ; chargedBytes > 0; chargedBytes -= p.limiter.Burst() {
			reservation := p.limiter.ReserveN(now, min(chargedBytes, p.limiter.Burst()))
			p.nextChunkTime = now.Add(reservation.DelayFrom(now))
		}
	}
}

func (p *servedPull) waitForPacer() error {
	ctx, cancel := context.WithDeadline(context.Background(), p.pacer.nextChunkTime)
	defer cancel()
	return p.response.Wait(ctx.Done())
}
