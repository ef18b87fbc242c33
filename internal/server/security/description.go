package security

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

const anonymousCaller = "anonymous"

// FormatTokenCaller returns the audit log's name for the holder of a token.
func FormatTokenCaller(tokenName string) string { return "token:" + tokenName }

// Describe names the caller's token for the audit log.
func (c Caller) Describe() string {
	if c.token == nil {
		return anonymousCaller
	}
	return FormatTokenCaller(c.token.Name)
}

// DescribeCaller names the credential of the incoming call of ctx for the audit log, also if it has been refused.
func (g *Guard) DescribeCaller(ctx context.Context) string {
	if caller := g.GetCaller(ctx); caller.token != nil {
		return caller.Describe()
	}
	authorization := metadata.ValueFromIncomingContext(ctx, authorizationHeader)
	if certificate := findNodeCertificate(ctx); certificate != nil && len(authorization) == 0 {
		return "certificate:" + certificate.Subject.CommonName
	}
	return g.DescribeAuthorization(authorization)
}

// DescribeAuthorization names the token in the values of an Authorization header. A revoked token has no name any more.
func (g *Guard) DescribeAuthorization(authorization []string) string {
	secret := parseSecret(authorization)
	if g == nil || secret == "" {
		return anonymousCaller
	}
	return Caller{token: g.source.Catalog().TokenByHash(catalog.HashSecret(secret))}.Describe()
}

// IsSentByNode reports whether the call of ctx comes from a node, for itself or for a client. Without authentication, it
// holds for every call.
func (g *Guard) IsSentByNode(ctx context.Context) bool {
	return g == nil || findNodeCertificate(ctx) != nil
}
