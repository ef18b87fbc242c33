package cluster

import (
	"context"
	"strings"

	"google.golang.org/grpc/credentials"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// clusterHeader adds ids.ClusterHeader to each call to another node, whose address a node of another cluster may have
// taken. The ClusterService names its recipient in the request instead, because some of its calls precede a join.
type clusterHeader struct{ cluster *Cluster }

var _ credentials.PerRPCCredentials = clusterHeader{}

func (h clusterHeader) GetRequestMetadata(_ context.Context, uris ...string) (map[string]string, error) {
	headers := map[string]string{}
	if !strings.HasSuffix(uris[0], clusterv1.ClusterService_ServiceDesc.ServiceName) {
		headers[ids.ClusterHeader] = h.cluster.Catalog().ClusterID
	}
	return headers, nil
}

func (clusterHeader) RequireTransportSecurity() bool { return false }
