package catalogsync

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// ErrUnavailable means that the node is not a member yet, or that the catalog's leader did not answer.
var ErrUnavailable = errors.New("unavailable")

// ErrOtherHistory means that a forced recovery of the catalog separates two positions.
var ErrOtherHistory = fmt.Errorf("%w: the node follows another history of the catalog", ErrUnavailable)

// NodeClient calls the ClusterService of one node.
type NodeClient struct {
	clusterv1.ClusterServiceClient
	Recipient *clusterv1.Recipient
}

// NewRecipient returns the client's recipient for a request whose versions refer to the given history.
func (c NodeClient) NewRecipient(historyID uint64) *clusterv1.Recipient {
	return &clusterv1.Recipient{
		ClusterId: c.Recipient.ClusterId, NodeId: c.Recipient.NodeId, CatalogHistoryId: historyID,
	}
}

// Config is all that a Client uses of its node.
type Config struct {
	Cache    *Cache
	DialNode func(ids.NodeID) (NodeClient, error)
	// FindLocalLeader returns the leader that the local replica of the catalog knows, or 0.
	FindLocalLeader func() ids.NodeID
	// NewNotMemberError returns the error for a call while Cache is empty.
	NewNotMemberError func() error
}

// Client reads and changes the catalog through its leader. It is safe for concurrent use.
type Client struct {
	config Config
	// Fetcher updates config.Cache.
	Fetcher Fetcher
	// LeaderHint is the ids.NodeID of the presumed leader, or 0.
	LeaderHint atomic.Uint32
	// updateSlots has maxConcurrentUpdates, all of which most of this node's catalog updates take.
	updateSlots *semaphore.Weighted
	// syncSlot serialises its linearizable fetches.
	syncSlot     chan struct{}
	startedSyncs atomic.Uint64
	finishedSync uint64 // guarded by syncSlot
}

// NewClient returns a Client.
func NewClient(config Config) *Client {
	return &Client{
		config: config, Fetcher: Fetcher{Cache: config.Cache},
		updateSlots: semaphore.NewWeighted(maxConcurrentUpdates), syncSlot: make(chan struct{}, 1),
	}
}
