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

// download receives one clusterv1.PagedState, or a backlog of deltas. It outlasts the call that has started it, whose
// deadline suits a few deltas, and all other calls wait for it instead of competing for the link.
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

// IsDownloading reports whether a state or a backlog of deltas is arriving in pages.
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
	response, err := f.requestChanges(callCtx, client, &clusterv1.FetchCatalogRequest{Mode: mode, PageBytes: minPageBytes})
	switch {
	case response.GetPagedState() != nil:
		err = f.startDownload(func(partial *partialState) error { return f.receiveState(client, response.PagedState, partial) }).wait(ctx)
	case response.GetNewestPosition() != nil:
		err = f.startDownload(func(*partialState) error { return f.receiveDeltas(client, ParsePosition(response.NewestPosition)) }).wait(ctx)
	case err == nil:
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.partial = partialState{}
	}
	return response, err
}

// requestChanges completes request with the cache's position, and applies the state or the deltas of the response.
func (f *Fetcher) requestChanges(
	ctx context.Context, client NodeClient, request *clusterv1.FetchCatalogRequest,
) (*clusterv1.FetchCatalogResponse, error) {
	state := f.Cache.State()
	request.Recipient, request.Version = client.NewRecipient(state.HistoryID()), state.Version
	request.MaxClusterVersion, request.LacksState = uint32(ids.MaxClusterVersion), state.ClusterID == ""
	response, err := client.FetchCatalog(ctx, request)
	if err == nil {
		err = f.Cache.ApplyChanges(state.Position(), response)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// receiveDeltas ends at target, or once the node of client lacks the next delta.
func (f *Fetcher) receiveDeltas(client NodeClient, target catalog.Position) error {
	for target.IsAfter(f.Cache.State().Position()) {
		startTime := time.Now()
		// A page ends with a whole delta, so it may be larger than requested.
		ctx, cancel := context.WithTimeout(context.Background(), 2*pageTimeout)
		response, err := f.requestChanges(ctx, client, &clusterv1.FetchCatalogRequest{PageBytes: f.getPageBytes(), IsDownload: true})
		cancel()
		if err != nil || response.NewestPosition != nil {
			f.adaptPageSize(time.Since(startTime), err)
		}
		if len(response.GetDeltas()) == 0 {
			return err
		}
	}
	return nil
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
func (f *Fetcher) startDownload(receive func(*partialState) error) *download {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.download != nil {
		return f.download
	}
	started, partial := &download{done: make(chan struct{})}, f.partial
	f.download, f.partial = started, partialState{}
	go func() {
		defer close(started.done)
		started.err = receive(&partial)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.download, f.partial = nil, partial
	}()
	return started
}

// receiveState continues partial if that is of paged, and leaves in it what it has received before an error.
func (f *Fetcher) receiveState(client NodeClient, paged *clusterv1.PagedState, partial *partialState) (err error) {
	if partial.id != paged.Id {
		*partial = partialState{id: paged.Id}
	}
	partial.data, err = f.receivePages(client, paged, partial.data)
	if err != nil {
		return err
	}
	encoded := partial.data
	*partial = partialState{}
	return f.Cache.ApplyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: encoded})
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
