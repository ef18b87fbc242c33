package seeded

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// revokeToken revokes an admin token while one node is down or cut off, and uses it on that node as it returns.
func (s *scenario) revokeToken() {
	if s.Nodes[0].Settings.CertificateDirectory == "" {
		return
	}
	s.restoreHealth()
	nodes := s.shuffleNodes(s.members)
	absent := nodes[0]
	admin := nodes[1].Admin
	request := &weirv1.CreateTokenRequest{Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN}}}
	var token *weirv1.CreateTokenResponse
	s.WaitUntil("the token exists", func(ctx context.Context) (err error) {
		request.Name = fmt.Sprintf("token-%d", s.getTime())
		token, err = absent.Admin.CreateToken(ctx, request)
		return err
	})
	isStopped := s.drawBool()
	if isStopped {
		s.crashNodes(absent)
		// The delay lets a caller reach the restarted node before the catalog does.
		conditions := network.Conditions{Delay: 40 * time.Millisecond}
		s.Network.SetLinks([]string{absent.Name}, virtual.ListNames(nodes[1:]...), conditions)
	} else {
		s.isolateNodes(nodes[:1])
	}
	s.WaitUntil("the token is revoked", func(ctx context.Context) error {
		_, err := admin.RevokeToken(ctx, &weirv1.RevokeTokenRequest{Name: request.Name})
		if isNotFound(err) {
			return nil
		}
		return err
	})
	s.startNode(absent)
	time.AfterFunc(operationTimeout/2, s.Network.Heal)
	ctx := virtual.WithToken(s.t.Context(), token.Secret)
	err := virtual.Retry(ctx, 2*operationTimeout, func(ctx context.Context) error {
		// A node that is only cut off cannot know of the revocation, so it may still serve its logs.
		if isStopped {
			_, err := absent.Logs.GetRoutes(ctx, &weirv1.GetRoutesRequest{Logs: []string{s.logs[0].name}})
			return err
		}
		_, err := absent.Admin.CreateToken(ctx, request)
		return err
	})
	require.Error(s.t, err, "%s accepted a revoked token: isStopped=%v", absent.Name, isStopped)
}
