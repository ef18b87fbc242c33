package snapshot

// This file transfers the catalog to a node that reaches its peers only on their peer port.

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// catalogRequestVersion differs from every protocolVersion, which is the first byte of the other kind of request.
const catalogRequestVersion = 128

// catalogRequest has the receiver's catalog position. The answer is one frame with the result of Config.EncodeNewerCatalog.
type catalogRequest struct {
	Version                   uint8
	HistoryID, CatalogVersion uint64
}

// FetchCatalog returns the encoded catalog of the peer source if it is after the given position, and otherwise no bytes.
func (m *Manager) FetchCatalog(ctx context.Context, source ids.NodeID, historyID, version uint64) ([]byte, error) {
	stream, err := m.config.Transport.DialStream(ctx, source)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	stream.SetProgressTimeout(m.config.ProgressTimeout)
	request := catalogRequest{Version: catalogRequestVersion, HistoryID: historyID, CatalogVersion: version}
	if err := stream.WriteFrame(encodeFixed(request), nil); err != nil {
		return nil, err
	}
	return stream.ReadFrame()
}

func (m *Manager) serveCatalog(stream *transport.Stream, body []byte) error {
	var request catalogRequest
	if size, err := binary.Decode(body, binary.LittleEndian, &request); err != nil || size != len(body) {
		return fmt.Errorf("%w: catalog request has bodyBytes=%d", transport.ErrMalformed, len(body))
	}
	var encoded []byte
	if m.config.EncodeNewerCatalog != nil {
		encoded = m.config.EncodeNewerCatalog(request.HistoryID, request.CatalogVersion)
	}
	return stream.WriteFrame(encoded, nil)
}
