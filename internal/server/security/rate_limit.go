package security

import (
	"math"
	"sync"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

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
