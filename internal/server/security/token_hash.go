package security

import "github.com/saltmarsh/weir/internal/control/catalog"

// GetTokenHash returns what identifies the caller to FindForwardedCaller on another node, or "" without a token.
func (c Caller) GetTokenHash() string {
	if c.token == nil {
		return ""
	}
	return c.token.Hash
}

// FindForwardedCaller returns the caller on whose behalf the node c acts. isKnown is false if state lacks its token.
// For any other c, and for an empty tokenHash, it returns c.
func (c Caller) FindForwardedCaller(state *catalog.State, tokenHash string) (caller Caller, isKnown bool) {
	if tokenHash == "" || !c.isUnrestricted {
		return c, true
	}
	caller.token = state.TokenByHash(tokenHash)
	return caller, caller.token != nil
}
