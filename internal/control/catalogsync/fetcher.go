package catalogsync

// This file is the receiving side of a transfer of the catalog.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// FirstPageBytes is the size of a page, or of a list of deltas, until the Fetcher has adapted it to its link.
	FirstPageBytes             = 64 << 10
	minPageBytes, maxPageBytes = 16 << 10, 2 << 20
	pageTimeout                = 2 * time.Second
	// maxPageFailures in a row end a download. One from a node that has the same encoding continues it.
	maxPageFailures = 4
	// maxStateBytes limits what the announced size of a state allocates at once.
	maxStateBytes = 1 << 30
)

// Fetcher updates a Cache from other nodes. It is safe for concurrent use.
type Fetcher struct {
	Cache *Cache

	// pageBytes is 0 until adaptPageSize is called.
	pageBytes atomic.Uint64

	mutex sync.Mutex
	// download is the running one, or nil.
	download *download
	// partial has the bytes that a failed download has received, until the next one or the next answer without pages.
	partial partialState
}

type partialState struct {
	id   uint64
	data []byte
}

// download receives one clusterv1.PagedState. It outlasts the call that has started it, whose deadline suits a few deltas.
type download struct {
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (f *Fetcher) getPageBytes() uint64 { return cmp.Or(f.pageBytes.Load(), FirstPageBytes) }

// adaptPageSize takes the outcome of a request for a full page.
func (f *Fetcher) adaptPageSize(duration time.Duration, err error) {
	switch {
	case err != nil || duration > pageTimeout/2:
		f.pageBytes.Store(max(f.getPageBytes()/2, minPageBytes))
	case duration < pageTimeout/8:
		f.pageBytes.Store(min(f.getPageBytes()*2, maxPageBytes))
	}
}

// IsDownloading reports whether a state is arriving in pages.
func (f *Fetcher) IsDownloading() bool { return f.getDownload() != nil }

func (f *Fetcher) getDownload() *download {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.download
}

// Fetch brings the cache to the position that the node of client has at its first answer. It returns the leader of the
// catalog that this node presumes, or 0.
func (f *Fetcher) Fetch(
	ctx context.Context, client NodeClient, mode clusterv1.FetchCatalogRequest_Mode,
) (leader ids.NodeID, err error) {
	return f.fetchWithTimeout(ctx, client, mode, 0)
}

// FetchUntil brings the cache to target, which the node of client must have or be about to get. It needs no deadline, and
// fails once that node stops answering.
func (f *Fetcher) FetchUntil(ctx context.Context, client NodeClient, target catalog.Position) error {
	for failureCount := 0; target.IsAfter(f.Cache.State().Position()); {
		before := f.Cache.State()
		_, err := f.fetchWithTimeout(ctx, client, clusterv1.FetchCatalogRequest_MODE_RELAY, CatalogTimeout)
		if f.Cache.State() != before {
			failureCount = 0
			continue
		}
		failureCount++
		if failureCount == maxPageFailures || !timer.Wait(ctx, RetryDelay) {
			return cmp.Or(err, fmt.Errorf("%w: the node lacks version %d of the catalog", ErrUnavailable, target.Version))
		}
	}
	return nil
}

// fetchWithTimeout is Fetch with a timeout, unless it is 0, for each call outside a download.
func (f *Fetcher) fetchWithTimeout(
	ctx context.Context, client NodeClient, mode clusterv1.FetchCatalogRequest_Mode, timeout time.Duration,
) (leader ids.NodeID, err error) {
	// A request would make its recipient encode another state.
	if running := f.getDownload(); running != nil {
		if err := running.wait(ctx); ctx.Err() != nil {
			return 0, err
		}
	}
	var target *clusterv1.CatalogPosition
	for {
		response, err := f.fetchPart(ctx, client, mode, timeout)
		target = cmp.Or(target, response.GetNewestPosition())
		if err != nil || response.NewestPosition == nil || !ParsePosition(target).IsAfter(f.Cache.State().Position()) {
			return ids.NodeID(response.GetLeaderNodeId()), err
		}
	}
}

// ParsePosition returns the zero position for nil.
func ParsePosition(position *clusterv1.CatalogPosition) catalog.Position {
	return catalog.Position{HistoryID: position.GetHistoryId(), Version: position.GetVersion()}
}

// fetchPart makes one request, and applies its response.
func (f *Fetcher) fetchPart(
	ctx context.Context, client NodeClient, mode clusterv1.FetchCatalogRequest_Mode, timeout time.Duration,
) (*clusterv1.FetchCatalogResponse, error) {
	callCtx := ctx
	if timeout != 0 {
		var cancel context.CancelFunc
		callCtx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	state, startTime := f.Cache.State(), time.Now()
	response, err := client.FetchCatalog(callCtx, &clusterv1.FetchCatalogRequest{
		Recipient: client.NewRecipient(state.HistoryID()), Version: state.Version, Mode: mode,
		MaxClusterVersion: uint32(ids.MaxClusterVersion), PageBytes: f.getPageBytes(), LacksState: state.ClusterID == "",
	})
	if status.Code(err) == codes.DeadlineExceeded || (response.GetNewestPosition() != nil && response.PagedState == nil) {
		f.adaptPageSize(time.Since(startTime), err)
	}
	if err != nil {
		return nil, err
	}
	if response.PagedState != nil {
		return response, f.startDownload(client, response.PagedState).wait(ctx)
	}
	f.mutex.Lock()
	f.partial = partialState{}
	f.mutex.Unlock()
	return response, f.Cache.ApplyChanges(state.Position(), response)
}

func (d *download) wait(ctx context.Context) error {
	select {
	case <-d.done:
		return d.err
	case <-ctx.Done():
		return fmt.Errorf("%w: this node is still receiving the catalog", ErrUnavailable)
	}
}

// startDownload returns the running download if there is one. A download ends soon after the connection of client closes.
func (f *Fetcher) startDownload(client NodeClient, paged *clusterv1.PagedState) *download {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.download != nil {
		return f.download
	}
	started, received := &download{done: make(chan struct{})}, f.partial
	if received.id != paged.Id {
		received = partialState{id: paged.Id}
	}
	f.download, f.partial = started, partialState{}
	go func() {
		defer close(started.done)
		received.data, started.err = f.receivePages(client, paged, received.data)
		if started.err == nil {
			started.err = f.Cache.ApplyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: received.data})
			received = partialState{}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.download, f.partial = nil, received
	}()
	return started
}

// receivePages appends the rest of paged to data. It returns what it has received after an error too.
func (f *Fetcher) receivePages(client NodeClient, paged *clusterv1.PagedState, data []byte) ([]byte, error) {
	data = slices.Grow(data, int(min(paged.SizeBytes, maxStateBytes))-len(data))
	request := &clusterv1.FetchCatalogPageRequest{Recipient: client.Recipient, StateId: paged.Id}
	for failureCount := 0; uint64(len(data)) < paged.SizeBytes; {
		request.Offset, request.MaxBytes = uint64(len(data)), f.getPageBytes()
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), pageTimeout)
		page, err := client.FetchCatalogPage(ctx, request)
		cancel()
		f.adaptPageSize(time.Since(startTime), err)
		if len(page.GetData()) > 0 {
			data, failureCount = append(data, page.Data...), 0
			continue
		}
		failureCount++
		// The code Canceled means that this node has closed the connection.
		if code := status.Code(err); failureCount == maxPageFailures || code == codes.NotFound || code == codes.Canceled {
			return data, fmt.Errorf("%w: the transfer of the catalog stopped at byte %d of %d: %s",
				ErrUnavailable, len(data), paged.SizeBytes, status.Convert(err).Message())
		}
		time.Sleep(RetryDelay)
	}
	return data, nil
}
