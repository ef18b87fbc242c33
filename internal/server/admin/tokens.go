package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	firstTokenName    = "admin"
	secretPrefix      = "weir_"
	maxGrantsPerToken = 100
	maxLifetimeMs     = uint64(math.MaxInt64 / time.Millisecond)
)

// rights is indexed by weirv1.Right.
var rights = []catalog.Right{
	weirv1.Right_RIGHT_READ: catalog.RightRead, weirv1.Right_RIGHT_APPEND: catalog.RightAppend, weirv1.Right_RIGHT_ADMIN: catalog.RightAdmin,
	weirv1.Right_RIGHT_MONITOR: catalog.RightMonitor, weirv1.Right_RIGHT_CURSOR: catalog.RightCursor,
}

func generateToken(name string, grants []catalog.Grant) (token catalog.Token, secret string) {
	secret = secretPrefix + rand.Text()
	return catalog.Token{Name: name, Hash: catalog.HashSecret(secret), Grants: grants}, secret
}

func parseGrants(state *catalog.State, requested []*weirv1.Grant) ([]catalog.Grant, error) {
	if len(requested) == 0 || len(requested) > maxGrantsPerToken {
		return nil, fmt.Errorf("%w: %d grants, expected 1 to %d",
			catalog.ErrInvalidArgument, len(requested), maxGrantsPerToken)
	}
	grants := make([]catalog.Grant, len(requested))
	for i, grant := range requested {
		if grant.Right <= 0 || int(grant.Right) >= len(rights) {
			return nil, fmt.Errorf("%w: right is %v, expected read, cursor, append, admin or monitor",
				catalog.ErrInvalidArgument, grant.Right)
		}
		if grant.Right == weirv1.Right_RIGHT_MONITOR && grant.LogPrefix != "" {
			return nil, fmt.Errorf("%w: the monitor right covers the cluster and takes no log prefix",
				catalog.ErrInvalidArgument)
		}
		if err := state.CheckNewLogName("log prefix", grant.LogPrefix); err != nil && grant.LogPrefix != "" {
			return nil, err
		}
		grants[i] = catalog.Grant{Right: rights[grant.Right], Prefix: grant.LogPrefix}
	}
	return grants, nil
}

// CreateToken returns a new secret and stores its hash. It replaces an expired token of the same name.
func (s *Service) CreateToken(
	ctx context.Context, request *weirv1.CreateTokenRequest,
) (*weirv1.CreateTokenResponse, error) {
	grants, err := parseGrants(s.cluster.Catalog(), request.Grants)
	if err == nil {
		err = catalog.ValidateName("token", request.Name)
	}
	if err == nil && request.LifetimeMs > maxLifetimeMs {
		err = fmt.Errorf("%w: lifetime_ms=%d, the limit is %d", catalog.ErrInvalidArgument, request.LifetimeMs, maxLifetimeMs)
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	token, secret := generateToken(request.Name, grants)
	token.RateLimit = request.RateLimit
	if request.LifetimeMs > 0 {
		token.ExpiryUnixMs = time.Now().UnixMilli() + int64(request.LifetimeMs)
	}
	if err := s.updateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		delta, addedGrantCount := catalog.Delta{PutTokens: []catalog.Token{token}}, len(grants)
		if former := state.TokenByName(token.Name); former != nil {
			if !former.IsExpired(time.Now()) {
				return catalog.Delta{}, fmt.Errorf("token %q %w", token.Name, catalog.ErrAlreadyExists)
			}
			delta.DeleteTokens = []string{former.Hash}
			addedGrantCount -= len(former.Grants)
		}
		if err := state.RequireClusterVersion("lifetime_ms", ids.ClusterVersion4); err != nil && token.ExpiryUnixMs != 0 {
			return catalog.Delta{}, err
		}
		if err := state.RequireClusterVersion("rate_limit", ids.ClusterVersion4); err != nil && token.RateLimit > 0 {
			return catalog.Delta{}, err
		}
		return delta, state.CheckGrantCapacity(addedGrantCount)
	}); err != nil {
		return nil, err
	}
	return &weirv1.CreateTokenResponse{Secret: secret}, nil
}

// ListTokens returns the names and grants of the tokens.
func (s *Service) ListTokens(ctx context.Context, _ *weirv1.ListTokensRequest) (*weirv1.ListTokensResponse, error) {
	state, err := s.readConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	response := &weirv1.ListTokensResponse{}
	for _, token := range state.Tokens() {
		entry := &weirv1.Token{Name: token.Name, RateLimit: token.RateLimit, ExpiryUnixMs: token.ExpiryUnixMs}
		for _, grant := range token.Grants {
			entry.Grants = append(entry.Grants, &weirv1.Grant{
				Right: weirv1.Right(max(0, slices.Index(rights, grant.Right))), LogPrefix: grant.Prefix,
			})
		}
		response.Tokens = append(response.Tokens, entry)
	}
	return response, nil
}

// RevokeToken deletes a token, unless it is the last that can administer the cluster.
func (s *Service) RevokeToken(
	ctx context.Context, request *weirv1.RevokeTokenRequest,
) (*weirv1.RevokeTokenResponse, error) {
	state, err := s.commitChange(ctx, func(state *catalog.State) (catalog.Delta, error) {
		revoked := state.TokenByName(request.Name)
		if revoked == nil {
			return catalog.Delta{}, fmt.Errorf("%w: %q", catalog.ErrTokenNotFound, request.Name)
		}
		isOtherAdmin := func(token *catalog.Token) bool {
			return token != revoked && token.IsClusterAdmin() && !token.IsExpired(time.Now())
		}
		if s.RequireTokens && revoked.IsClusterAdmin() && !slices.ContainsFunc(state.Tokens(), isOtherAdmin) {
			return catalog.Delta{}, fmt.Errorf("%w: %q is the last admin token; create another first",
				catalog.ErrPrecondition, request.Name)
		}
		return catalog.Delta{DeleteTokens: []string{revoked.Hash}}, nil
	})
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	confirmed := s.cluster.WaitForNodes(ctx, state.NodeIDs(), state.Position(), 0, propagationTimeout)
	response := &weirv1.RevokeTokenResponse{}
	for _, member := range state.Nodes() {
		if !confirmed[member.ID] && member.State != catalog.NodeReplaced {
			response.UnconfirmedNodes = append(response.UnconfirmedNodes, member.Name)
		}
	}
	return response, nil
}
