package snapshot

// This file transfers the catalog to a node that reaches its peers only on their peer port.

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// catalogRequest has the receiver's catalog position. The answer is one frame with the result of Config.EncodeNewerCatalog.
type catalogRequest struct {
	Kind                      transfer.RequestKind
	HistoryID, CatalogVersion uint64
}

// FetchCatalog returns the encoded catalog of the peer source if it is after the given position, and otherwise no bytes.
func (m *Manager) FetchCatalog(ctx context.Context, source ids.NodeID, historyID, version uint64) ([]byte, error) {
	request := catalogRequest{Kind: transfer.RequestCatalog, HistoryID: historyID, CatalogVersion: version}
	return m.config.Endpoint.Exchange(ctx, source, transfer.Encode(request))
}

func (m *Manager) serveCatalog(stream *transport.Stream, body []byte) error {
	var request catalogRequest
	if rest, err := transfer.Decode(body, &request); err != nil || len(rest) > 0 {
		return fmt.Errorf("%w: catalog request has bodyBytes=%d", transport.ErrMalformed, len(body))
	}
	var encoded []byte
	if m.config.EncodeNewerCatalog != nil {
		encoded = m.config.EncodeNewerCatalog(request.HistoryID, request.CatalogVersion)
	}
	return stream.WriteFrame(encoded, nil)
}
