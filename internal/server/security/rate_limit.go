package security

import (
	"context"
	"math"
	"sync"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

type tokenLimiter struct {
	*rate.Limiter
	// waitSlot has an element during Wait. With several reservations, a cancelled one would still delay the later ones.
	waitSlot chan struct{}
}

// RateLimiters holds the token buckets of the tokens that have a rate limit and were used. The zero value is empty.
type RateLimiters struct {
	mutex sync.Mutex
	// byHash is keyed by catalog.Token.Hash.
	byHash map[string]*tokenLimiter
	// prunedCount is the length of byHash after the latest removal of revoked tokens.
	prunedCount int
}

// AllowRequest counts one append or read of caller, unless it would exceed the token's rate limit on this node. A token can
// save up the requests of one second.
func (g *Guard) AllowRequest(caller Caller) bool {
	return caller.token == nil || g.rates.AllowRequest(caller.token, g.source.Catalog())
}

// WaitForRequest is AllowRequest for a protocol that cannot refuse. It returns false if ctx ends first. Requests that wait have
// a bucket of their own: in a shared one, either they or the requests that are refused would get no share.
func (g *Guard) WaitForRequest(ctx context.Context, caller Caller) bool {
	if caller.token == nil || caller.token.RateLimit == 0 {
		return true
	}
	limiter := g.waitingRates.findLimiter(caller.token, g.source.Catalog())
	select {
	case limiter.waitSlot <- struct{}{}:
		defer func() { <-limiter.waitSlot }()
		return limiter.Wait(ctx) == nil
	case <-ctx.Done():
		return false
	}
}

// AllowRequest is that of Guard for token, which may be nil.
func (r *RateLimiters) AllowRequest(token *catalog.Token, state *catalog.State) bool {
	return token == nil || token.RateLimit == 0 || r.findLimiter(token, state).Allow()
}

func (r *RateLimiters) findLimiter(token *catalog.Token, state *catalog.State) *tokenLimiter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if limiter := r.byHash[token.Hash]; limiter != nil {
		return limiter
	}
	if len(r.byHash) >= 2*r.prunedCount {
		kept := make(map[string]*tokenLimiter)
		for hash, limiter := range r.byHash {
			if state.TokenByHash(hash) != nil {
				kept[hash] = limiter
			}
		}
		r.byHash, r.prunedCount = kept, len(kept)
	}
	limiter := &tokenLimiter{
		Limiter:  rate.NewLimiter(rate.Limit(token.RateLimit), int(min(token.RateLimit, math.MaxInt32))),
		waitSlot: make(chan struct{}, 1),
	}
	r.byHash[token.Hash] = limiter
	return limiter
}
