package client

// This file keeps a client in one cluster. A node of another cluster may take the address of a dead member, and have
// logs of the same names.

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/credentials"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// clusterBinding holds the cluster of a client: that of the first server given to New that names one. The client
// changes to another cluster only once that has replaced all those servers, and no other known node is reachable.
type clusterBinding struct {
	// servers are the nodes given to New.
	servers []*node

	mutex     sync.Mutex
	clusterID string
	// reportedIDs has the cluster of each node's latest session, or "" if that named none.
	reportedIDs map[*node]string
}

// admitNode returns an error unless reporter, a member of clusterID, may serve the client. nodes are all known ones.
func (b *clusterBinding) admitNode(reporter *node, clusterID string, nodes []*node) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reportedIDs[reporter] = clusterID
	mayBeMember := func(other *node) bool {
		reportedID, isTried := b.reportedIDs[other]
		return reportedID != clusterID && (!isTried || reportedID == b.clusterID || slices.Contains(b.servers, other))
	}
	if slices.Contains(b.servers, reporter) && (b.clusterID == "" || !slices.ContainsFunc(nodes, mayBeMember)) {
		b.clusterID = clusterID
	}
	if b.clusterID != "" && b.clusterID != clusterID {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"%s: the node is a member of cluster %s, expected %s", reporter.address, clusterID, b.clusterID)
	}
	return nil
}

// recordUnreachable notes a direct session with target that ended without naming a cluster.
func (b *clusterBinding) recordUnreachable(target *node) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reportedIDs[target] = ""
}

// GetRequestMetadata implements credentials.PerRPCCredentials. The header covers a node that joins a cluster after its
// session has begun. An append stream has none, so that its node can name another cluster.
func (b *clusterBinding) GetRequestMetadata(ctx context.Context, _ ...string) (headers map[string]string, _ error) {
	request, _ := credentials.RequestInfoFromContext(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clusterID != "" && request.Method != weirv1.LogService_AppendStream_FullMethodName {
		headers = map[string]string{ids.ClusterHeader: b.clusterID}
	}
	return headers, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*clusterBinding) RequireTransportSecurity() bool { return false }
