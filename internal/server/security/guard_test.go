package security

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// staleSource is a node whose catalog lacks the token "secret" until it synchronizes.
type staleSource struct {
	mutex                sync.Mutex
	state                *catalog.State
	synchronizationErr   error
	synchronizationCount int
}

func newStaleSource() *staleSource {
	return &staleSource{state: catalog.NewState("cluster", catalog.Node{Name: "n1"})}
}

func (s *staleSource) Catalog() *catalog.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (*staleSource) RefreshCatalog(context.Context) {}

func (s *staleSource) SyncCatalog(context.Context) (*catalog.State, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.synchronizationCount++
	if s.synchronizationErr == nil {
		s.state = s.state.Apply(&catalog.Delta{
			PutTokens: []catalog.Token{{Name: "new", Hash: catalog.HashSecret("secret")}},
		})
	}
	return s.state, s.synchronizationErr
}

func authorizeHeaders(t *testing.T, guard *Guard, headers []string) error {
	_, err := guard.AuthorizeRoute(t.Context(), "/v1/", headers)
	return err
}

func TestTokenNewerThanTheLocalCatalog(t *testing.T) {
	source := newStaleSource()
	guard := NewGuard(source)
	source.synchronizationErr = errors.New("no leader")
	require.Equal(t, errNoCatalog, authorizeHeaders(t, guard, []string{"Bearer secret"}))
	source.synchronizationErr = nil
	for range 2 {
		require.NoError(t, authorizeHeaders(t, guard, []string{"bearer  secret"}))
	}
	require.Equal(t, 2, source.synchronizationCount)
}

// authorizeForOneSecond starts a call with secret every millisecond, and expects expectedErr from each.
func authorizeForOneSecond(t *testing.T, guard *Guard, secret string, expectedErr error) {
	results := make([]error, 1000)
	var calls sync.WaitGroup
	for index := range results {
		calls.Go(func() { results[index] = authorizeHeaders(t, guard, []string{"Bearer " + secret}) })
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	for index, err := range results {
		require.Equal(t, expectedErr, err, "index=%d", index)
	}
}

func TestUnknownTokensCauseFewSynchronizations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newStaleSource()
		authorizeForOneSecond(t, NewGuard(source), "wrong", ErrUnknownToken)
		require.LessOrEqual(t, source.synchronizationCount, 2*synchronizationsPerSecond+1)
	})
}

func TestTokenIsNeverCalledUnknownWithoutASynchronization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newStaleSource()
		source.synchronizationErr = errors.New("no leader")
		guard := NewGuard(source)
		authorizeForOneSecond(t, guard, "secret", errNoCatalog)
		source.synchronizationErr = nil
		require.NoError(t, authorizeHeaders(t, guard, []string{"Bearer secret"}))
	})
}

func TestMalformedAuthorizationIsRefused(t *testing.T) {
	guard := NewGuard(newStaleSource())
	for _, headers := range [][]string{
		nil, {""}, {"Bearer"}, {"Bearer "}, {"secret"}, {"Basic secret"}, {"Bearer secret", "Bearer secret"},
	} {
		require.Equal(t, errNoToken, authorizeHeaders(t, guard, headers), "headers=%q", headers)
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
