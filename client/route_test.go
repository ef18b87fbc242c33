package client

import (
	"testing"

	"github.com/stretchr/testify/require"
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
