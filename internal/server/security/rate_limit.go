package security

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// minPollInterval bounds the CPU time of a request that waits for its rate limit.
const minPollInterval = 10 * time.Millisecond

// RateLimiters holds the token buckets of the tokens that have a rate limit and were used. The zero value is empty.
type RateLimiters struct {
	mutex sync.Mutex
	// byHash is keyed by catalog.Token.Hash.
	byHash map[string]*rate.Limiter
	// prunedCount is the length of byHash after the latest removal of revoked tokens.
	prunedCount int
}

// AllowRequest counts one append or read of caller, unless it would exceed the token's rate limit on this node. A token can
// save up the requests of one second.
func (g *Guard) AllowRequest(caller Caller) bool {
	return caller.token == nil || g.rates.AllowRequest(caller.token, g.source.Catalog())
}

// WaitForRequest is AllowRequest for a protocol that cannot refuse. It returns false if ctx ends first. It reserves nothing
// while it waits, because that would leave the token's other calls no share.
func (g *Guard) WaitForRequest(ctx context.Context, caller Caller) bool {
	for !g.AllowRequest(caller) {
		timer.Wait(ctx, max(time.Second/time.Duration(caller.token.RateLimit), minPollInterval))
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

// AllowRequest is that of Guard for token, which may be nil.
func (r *RateLimiters) AllowRequest(token *catalog.Token, state *catalog.State) bool {
	return token == nil || token.RateLimit == 0 || r.findLimiter(token, state).Allow()
}

func (r *RateLimiters) findLimiter(token *catalog.Token, state *catalog.State) *rate.Limiter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if limiter := r.byHash[token.Hash]; limiter != nil {
		return limiter
	}
	if len(r.byHash) >= 2*r.prunedCount {
		kept := make(map[string]*rate.Limiter)
		for hash, limiter := range r.byHash {
			if state.TokenByHash(hash) != nil {
				kept[hash] = limiter
			}
		}
		r.byHash, r.prunedCount = kept, len(kept)
	}
	limiter := rate.NewLimiter(rate.Limit(token.RateLimit), int(min(token.RateLimit, math.MaxInt32)))
	r.byHash[token.Hash] = limiter
	return limiter
}
