package client

// This file moves calls to a new leader. A node that wins an election says so on all its append streams, so a client
// needs no answer from the old leader, only a session with the new one.

import (
	"context"
	"errors"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

var errLeaderChanged = errors.New("another node has become the leader")

// handleLeaderNotices must be called with no lock held.
func (c *Client) handleLeaderNotices(leader *node, logIDs []uint64) {
	for _, logID := range logIDs {
		if log, isUsed := c.logNames.Load(logID); isUsed {
			c.getProducer(log.(string)).followLeader(leader)
		}
	}
}

// followLeader resends at once what is in flight to another node. Those attempts keep their sequence numbers.
func (p *producer) followLeader(leader *node) {
	p.mutex.Lock()
	defer p.unlock()
	p.route.setLeader(leader)
	if current := p.target.session; current != nil && (current.isEntry.Load() || (current.node == leader && !p.interrupted)) {
		return
	}
	now := p.client.getTime()
	p.interrupted = true
	p.resumeTime = now
	p.failureCount = 0
	if p.inFlightCount > 0 && p.client.config.retriesEnabled {
		p.abandonAttempts(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v", errLeaderChanged), now)
	}
	p.advance(now)
}

// setLeader also cancels the calls that wait for other nodes.
func (r *route) setLeader(leader *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.replicas) > 0 {
		r.leader = leader
	}
	for cancel, recipient := range r.calls {
		if recipient != leader {
			(*cancel)(errLeaderChanged)
		}
	}
}

// bindCall returns a context that ends with errLeaderChanged once a node other than recipient becomes the leader.
func (r *route) bindCall(parent context.Context, recipient *node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.calls == nil {
		r.calls = make(map[*context.CancelCauseFunc]*node)
	}
	r.calls[&cancel] = recipient
	return ctx, func() {
		cancel(nil)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.calls, &cancel)
		if len(r.calls) == 0 {
			r.calls = nil
		}
	}
}

// convertCancellation returns errLeaderChanged in place of err if that ended ctx, which is from bindCall.
func convertCancellation(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), errLeaderChanged) {
		return errLeaderChanged
	}
	return err
}
