package security

import (
	"context"
	"errors"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// ErrExpiredToken is the refusal of a token after its catalog.Token.ExpiryUnixMs.
var ErrExpiredToken = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired")

// CheckRevocation is Caller.CheckRevocation for the call whose handler was given ctx. A handler
// calls it after every wait, before it acts.
func CheckRevocation(ctx context.Context, state *catalog.State) error {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller.CheckRevocation(state)
}

// GetTokenHash returns the hash of the token of the call whose handler was given ctx, or "".
func GetTokenHash(ctx context.Context) string {
	if caller, _ := ctx.Value(callerKey{}).(Caller); caller.token != nil {
		return caller.token.Hash
	}
	return ""
}

// CheckRevocation returns ErrUnknownToken if state lacks the caller's token, and ErrExpiredToken if that has expired by
// this node's clock. The grants and the expiry of a secret never change.
func (c Caller) CheckRevocation(state *catalog.State) error {
	switch {
	case c.token == nil:
		return nil
	case state.TokenByHash(c.token.Hash) == nil:
		return ErrUnknownToken
	default:
		return checkExpiry(c.token)
	}
}

// checkExpiry reads the clock only for a token that expires, because every append calls it.
func checkExpiry(token *catalog.Token) error {
	if token.ExpiryUnixMs != 0 && token.IsExpired(time.Now()) {
		return ErrExpiredToken
	}
	return nil
}

func admitToken(token *catalog.Token) (Caller, error) {
	if err := checkExpiry(token); err != nil {
		return Caller{}, err
	}
	return Caller{token: token}, nil
}

// IsEndedToken reports whether err is a result of CheckRevocation.
func IsEndedToken(err error) bool {
	return errors.Is(err, ErrUnknownToken) || errors.Is(err, ErrExpiredToken)
}

// CheckResponse is CheckRevocation before a stream sends response. The results of earlier appends always pass.
func (c Caller) CheckResponse(state *catalog.State, response any) error {
	if appendResponse, _ := response.(*weirv1.AppendStreamResponse); len(appendResponse.GetResults()) > 0 {
		return nil
	}
	return c.CheckRevocation(state)
}

// waitForFirstRefresh returns once the catalog that the node loaded from its disk has been refreshed. That copy lacks
// the revocations from the time in which the node was down.
func (g *Guard) waitForFirstRefresh(ctx context.Context) error {
	g.firstRefresh.Do(func() {
		go func() {
			// A caller must not be able to shorten the refresh by its deadline.
			g.source.RefreshCatalog(context.WithoutCancel(ctx))
			close(g.refreshed)
		}()
	})
	select {
	case <-g.refreshed:
		return nil
	case <-ctx.Done():
		return errNoCatalog
	}
}
