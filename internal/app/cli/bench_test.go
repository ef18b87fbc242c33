package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// leaderlessAdmin is a server that cannot reach the catalog's leader.
type leaderlessAdmin struct {
	weirv1.AdminServiceClient
	nodes []*weirv1.NodeStatus
}

func (leaderlessAdmin) ListNodes(
	context.Context, *weirv1.ListNodesRequest, ...grpc.CallOption,
) (*weirv1.ListNodesResponse, error) {
	return nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no leader of the catalog answered")
}

func (a leaderlessAdmin) GetStatus(
	context.Context, *weirv1.GetStatusRequest, ...grpc.CallOption,
) (*weirv1.GetStatusResponse, error) {
	return &weirv1.GetStatusResponse{Nodes: a.nodes}, nil
}

func TestBenchFindsHTTPAddressesWithoutTheCatalog(t *testing.T) {
	nodes := []*weirv1.NodeStatus{
		{Node: &weirv1.Node{HttpAddress: "127.0.0.1:7402"}},
		{Node: &weirv1.Node{HttpAddress: "127.0.0.2:7402"}, Reachable: true},
	}
	addresses, err := fetchHTTPAddresses(t.Context(), leaderlessAdmin{nodes: nodes})
	require.NoError(t, err)
	require.Equal(t, []string{"127.0.0.2:7402"}, addresses)
	_, err = fetchHTTPAddresses(t.Context(), leaderlessAdmin{nodes: nodes[:1]})
	require.ErrorContains(t, err, "no leader of the catalog")
}
