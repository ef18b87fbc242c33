package catalogsync

// This file is the sending side of a transfer in pages. A large state is encoded once for all receivers, who read byte
// ranges of it and then fetch the deltas that have followed.

import (
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	// maxWholeBytes is about the largest state that one response holds.
	maxWholeBytes = 256 << 10
	// An encoding is dropped when nobody has asked for it for encodingExpiry.
	encodingExpiry = 30 * time.Second
	// maxEncodings lets the transfers of one encoding end while a newer one is in demand.
	maxEncodings = 2
)

// encodedState is a result of State.Encode.
type encodedState struct {
	position catalog.Position
	// id is the hash of data.
	id     uint64
	data   []byte
	expiry *time.Timer
}

// encodings has the states that a node is sending, the newest last.
type encodings struct {
	// encodingMutex makes concurrent requests share one new encoding.
	encodingMutex iolock.Mutex
	mutex         sync.Mutex
	states        []*encodedState
}

// IsSentInPages reports whether a node that accepts pages receives state in them.
func IsSentInPages(state *catalog.State) bool {
	return state.ClusterVersion() >= ids.ClusterVersion4 && state.CountLogs()*catalog.TypicalLogBytes > maxWholeBytes
}

// find returns the newest encoding that matches, or nil, and postpones its expiry.
func (e *encodings) find(matches func(*encodedState) bool) *encodedState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, encoded := range slices.Backward(e.states) {
		if matches(encoded) {
			encoded.expiry.Reset(encodingExpiry)
			return encoded
		}
	}
	return nil
}

func (e *encodings) add(encoded *encodedState) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	encoded.expiry = time.AfterFunc(encodingExpiry, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.states = slices.DeleteFunc(e.states, func(other *encodedState) bool { return other == encoded })
	})
	if len(e.states) == maxEncodings {
		e.states[0].expiry.Stop()
		e.states = slices.Delete(e.states, 0, 1)
	}
	e.states = append(e.states, encoded)
}

// encodeStateAfter returns a state after base, which the cache must be, from which its deltas lead to its newest.
func (c *Cache) encodeStateAfter(base catalog.Position) *encodedState {
	c.encodings.encodingMutex.Lock()
	defer c.encodings.encodingMutex.Unlock()
	encoded := c.encodings.find(func(encoded *encodedState) bool {
		return encoded.position.IsAfter(base) && c.hasDeltasSince(encoded.position)
	})
	if encoded == nil {
		state := c.State()
		encoded = &encodedState{position: state.Position(), data: state.Encode()}
		encoded.id = xxh3.Hash(encoded.data)
		c.encodings.add(encoded)
	}
	return encoded
}

// EncodeNewerState returns a whole state after base, which need not be the newest, or nil.
func (c *Cache) EncodeNewerState(base catalog.Position) []byte {
	switch state := c.State(); {
	case !state.Position().IsAfter(base):
		return nil
	case IsSentInPages(state):
		return c.encodeStateAfter(base).data
	default:
		return state.Encode()
	}
}

// AnswerFetch returns what the sender of request lacks or, if it accepts pages, a first part of that.
func (c *Cache) AnswerFetch(request *clusterv1.FetchCatalogRequest) *clusterv1.FetchCatalogResponse {
	base := catalog.Position{HistoryID: request.Recipient.GetCatalogHistoryId(), Version: request.Version}
	state := c.State()
	if request.PageBytes == 0 || !IsSentInPages(state) || !state.Position().IsAfter(base) {
		if request.LacksState {
			return &clusterv1.FetchCatalogResponse{State: state.Encode()}
		}
		return c.GetChanges(base)
	}
	response := &clusterv1.FetchCatalogResponse{}
	remainder := &clusterv1.CatalogPosition{HistoryId: state.HistoryID(), Version: state.Version}
	deltas := c.listDeltas(base, state.Position())
	if deltas == nil || request.LacksState {
		encoded := c.encodeStateAfter(base)
		response.PagedState = &clusterv1.PagedState{Id: encoded.id, SizeBytes: uint64(len(encoded.data))}
		response.NewestPosition = remainder
		return response
	}
	count, sizeBytes, limitBytes := 0, uint64(0), min(request.PageBytes, maxPageBytes)
	for ; count < len(deltas) && sizeBytes < limitBytes; count++ {
		sizeBytes += uint64(len(deltas[count]))
	}
	if sizeBytes >= limitBytes {
		response.NewestPosition = remainder
	}
	if sizeBytes < limitBytes || request.IsDownload {
		response.Deltas = deltas[:count]
	}
	return response
}

// ReadPage answers a request for a part of a clusterv1.PagedState. Its errors are gRPC statuses.
func (c *Cache) ReadPage(request *clusterv1.FetchCatalogPageRequest) (*clusterv1.FetchCatalogPageResponse, error) {
	encoded := c.encodings.find(func(encoded *encodedState) bool { return encoded.id == request.StateId })
	if encoded == nil {
		return nil, status.Errorf(codes.NotFound, "the node no longer has the encoded catalog with state_id=%x", request.StateId)
	}
	if request.Offset > uint64(len(encoded.data)) {
		return nil, status.Errorf(codes.InvalidArgument, "offset=%d is beyond size_bytes=%d", request.Offset, len(encoded.data))
	}
	data := encoded.data[request.Offset:]
	return &clusterv1.FetchCatalogPageResponse{Data: data[:min(len(data), int(min(request.MaxBytes, maxPageBytes)))]}, nil
}
