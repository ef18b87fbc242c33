package security

import (
	"context"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// CheckRevocation returns ErrUnknownToken if state lacks the token of the call whose handler was given ctx. A handler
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

// CheckRevocation returns ErrUnknownToken if state lacks the caller's token. The grants of a secret never change.
func (c Caller) CheckRevocation(state *catalog.State) error {
	if c.token != nil && state.TokenByHash(c.token.Hash) == nil {
		return ErrUnknownToken
	}
	return nil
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
