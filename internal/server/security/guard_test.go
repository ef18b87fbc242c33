package security

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// staleSource is a node whose catalog lacks the token "secret" until it synchronizes.
type staleSource struct {
	state                *catalog.State
	synchronizationErr   error
	synchronizationCount int
}

func newStaleSource() *staleSource {
	return &staleSource{state: catalog.NewState("cluster", catalog.Node{Name: "n1"})}
}

func (s *staleSource) Catalog() *catalog.State { return s.state }

func (*staleSource) RefreshCatalog(context.Context) {}

func (s *staleSource) SyncCatalog(context.Context) (*catalog.State, error) {
	s.synchronizationCount++
	if s.synchronizationErr == nil {
		s.state = s.state.Apply(&catalog.Delta{
			PutTokens: []catalog.Token{{Name: "new", Hash: catalog.HashSecret("secret")}},
		})
	}
	return s.state, s.synchronizationErr
}

func TestTokenNewerThanTheLocalCatalog(t *testing.T) {
	source := newStaleSource()
	guard := NewGuard(source)
	source.synchronizationErr = errors.New("no leader")
	require.Equal(t, errNoCatalog, guard.AuthorizeRoute(t.Context(), "/v1/", []string{"Bearer secret"}))
	source.synchronizationErr = nil
	for range 2 {
		require.NoError(t, guard.AuthorizeRoute(t.Context(), "/v1/", []string{"bearer  secret"}))
	}
	require.Equal(t, 2, source.synchronizationCount)
}

func TestUnknownTokensCauseFewSynchronizations(t *testing.T) {
	source := newStaleSource()
	guard := NewGuard(source)
	guard.synchronizations = rate.NewLimiter(0, 3)
	for range 100 {
		require.Equal(t, ErrUnknownToken, guard.AuthorizeRoute(t.Context(), "/v1/", []string{"Bearer wrong"}))
	}
	require.Equal(t, 3, source.synchronizationCount)
}

func TestMalformedAuthorizationIsRefused(t *testing.T) {
	guard := NewGuard(newStaleSource())
	for _, headers := range [][]string{
		nil, {""}, {"Bearer"}, {"Bearer "}, {"secret"}, {"Basic secret"}, {"Bearer secret", "Bearer secret"},
	} {
		require.Equal(t, errNoToken, guard.AuthorizeRoute(t.Context(), "/v1/", headers), "headers=%q", headers)
	}
}

func TestUnlistedEndpointsAreClosed(t *testing.T) {
	reader := Caller{token: &catalog.Token{Grants: []catalog.Grant{{Right: catalog.RightRead}}}}
	admin := Caller{token: &catalog.Token{Grants: []catalog.Grant{{Right: catalog.RightAdmin}}}}
	for _, err := range []error{
		findHTTPRule("GET /new")(reader, nil), findMethodRule("/new.Service/Method")(admin, nil),
	} {
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, weirv1.ExtractError(err).GetCode())
	}
	require.False(t, NewGuard(newStaleSource()).GetCaller(t.Context()).HasRight(catalog.RightRead, "pay.in"))
}

func BenchmarkHasRight(b *testing.B) {
	caller := Caller{
		token: &catalog.Token{
			Grants: []catalog.Grant{{Right: catalog.RightRead, Prefix: "pay."}, {Right: catalog.RightAppend, Prefix: "pay."}},
		},
	}
	b.ReportAllocs()
	for b.Loop() {
		caller.HasRight(catalog.RightAppend, "pay.merchant-12345")
	}
}
