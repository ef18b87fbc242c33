package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/security"
)

// maxLoggedRequestBytes shortens a request that names thousands of logs.
const maxLoggedRequestBytes = 4096

// logAdministrativeChange logs an authorized call that may have changed the cluster, whatever the log level. It omits
// the response, which may hold a secret.
func (s *Server) logAdministrativeChange(ctx context.Context, fullMethodName string, request any, callErr error) {
	if !security.IsAdministrativeChange(fullMethodName) {
		return
	}
	if creation, isCreation := request.(*weirv1.CreateLogsRequest); isCreation {
		request = shortenNames(creation)
	}
	encoded, _ := json.Marshal(request) // No request has a field that JSON cannot represent.
	if len(encoded) > maxLoggedRequestBytes {
		encoded = fmt.Appendf(encoded[:maxLoggedRequestBytes], "... (%d bytes)", len(encoded))
	}
	entry := slog.NewRecord(time.Now(), slog.LevelInfo, "administrative change", 0)
	entry.Add("method", fullMethodName, "caller", s.guard.DescribeCaller(ctx))
	if remote, isKnown := peer.FromContext(ctx); isKnown {
		entry.Add("remote_address", remote.Addr.String())
	}
	entry.Add("request", string(encoded), "result", status.Code(callErr).String())
	if callErr != nil {
		entry.Add("error", status.Convert(callErr).Message())
	}
	_ = s.config.Logger.Handler().Handle(ctx, entry) // There is nowhere else to report a failure to log.
}

// shortenNames omits the names beyond maxEncodedNameBytes, because JSON can take six times their size.
func shortenNames(request *weirv1.CreateLogsRequest) *weirv1.CreateLogsRequest {
	const maxEncodedNameBytes = 1 << 20
	sizeBytes := 0
	for index, name := range request.Names {
		sizeBytes += len(name)
		if sizeBytes > maxEncodedNameBytes {
			return &weirv1.CreateLogsRequest{Names: request.Names[:index]}
		}
	}
	return request
}
