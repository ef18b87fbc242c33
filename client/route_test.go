package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestLateReplicaIsSelectedOnlyWithoutATimelyOne(t *testing.T) {
	dead := new(node)
	late := new(node)
	other := new(node)
	late.session.Store(new(session))
	late.session.Load().isLate.Store(true)
	selectSession := func() *session {
		r := route{client: new(Client), replicas: []*node{dead, late, other}, leader: dead, refreshing: true}
		selected, _, _ := r.selectTarget(0)
		return selected.session
	}
	require.Same(t, late.session.Load(), selectSession())
	other.session.Store(new(session))
	require.Same(t, other.session.Load(), selectSession())
}

// A lower ID would also give the log's producer a new ID, which does not fence its timed-out appends.
func TestRouteAcceptsALowerLogIDOnlyAfterItsLogIsGone(t *testing.T) {
	c := &Client{nodes: make(map[string]*node)}
	c.closed.Store(true) // Its nodes do not connect.
	r := route{client: c}
	lookUp := func(logID uint64) uint64 {
		r.applyLookup(&weirv1.Route{LogId: logID, ReplicaAddresses: []string{"n1"}}, 0)
		return r.getLogID()
	}
	lookUp(5)
	r.applyLookup(&weirv1.Route{Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED}}, 0)
	require.EqualValues(t, 5, lookUp(4))
	r.applyLookup(&weirv1.Route{Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_NOT_FOUND}}, 0)
	require.EqualValues(t, 4, lookUp(4))
}
