package security

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// AuthenticateSecret returns the caller that has a token's secret. g must not be nil.
func (g *Guard) AuthenticateSecret(ctx context.Context, secret string) (Caller, error) {
	return g.authenticateToken(ctx, []string{"Bearer " + secret})
}

// AddToken adds a token's secret, unless that is empty, to the outgoing calls of ctx.
func AddToken(ctx context.Context, secret string) context.Context {
	if secret == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, authorizationHeader, "Bearer "+secret)
}
