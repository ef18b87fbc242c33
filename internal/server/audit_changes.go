package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// maxLoggedRequestBytes shortens a request that names thousands of logs.
const maxLoggedRequestBytes = 4096

// beginAdministrativeChange records the start of an authorized call that may change the cluster. recordResult adds its
// result to the audit log and, whatever the log level, to stderr. It omits the response, which may hold a secret.
func (s *Server) beginAdministrativeChange(ctx context.Context, fullMethodName string, request any) (recordResult func(error)) {
	if !security.IsAdministrativeChange(fullMethodName) {
		return func(error) {}
	}
	if creation, isCreation := request.(*weirv1.CreateLogsRequest); isCreation {
		request = shortenNames(creation)
	}
	encoded, _ := json.Marshal(request) // No request has a field that JSON cannot represent.
	if len(encoded) > maxLoggedRequestBytes {
		encoded = fmt.Appendf(encoded[:maxLoggedRequestBytes], "... (%d bytes)", len(encoded))
	}
	event := audit.Event{Origin: s.logs.describeOrigin(ctx), Operation: fullMethodName, Detail: string(encoded)}
	kind := audit.KindChange
	if fullMethodName == weirv1.AdminService_TrimLog_FullMethodName {
		kind = audit.KindTrim
	} else if isDestructive(fullMethodName, request) {
		kind = audit.KindDestructive
	}
	change := s.config.Audit.BeginChange(kind, event)
	return func(callErr error) {
		entry := slog.NewRecord(time.Now(), slog.LevelInfo, "administrative change", 0)
		entry.Add("method", fullMethodName, "caller", event.Caller, "remote_address", event.Address)
		entry.Add("request", audit.RemoveSecrets(event.Detail), "result", status.Code(callErr).String())
		if callErr != nil {
			entry.Add("error", audit.RemoveSecrets(status.Convert(callErr).Message()))
		}
		_ = s.config.Logger.Handler().Handle(ctx, entry) // There is nowhere else to report a failure to log.
		change.RecordResult(callErr)
	}
}

// isDestructive reports whether a call can remove records, their protection or redundancy, a node or a token.
func isDestructive(fullMethodName string, request any) bool {
	switch request := request.(type) {
	case *weirv1.UpdateLogRequest:
		return request.Confirm || request.IdempotencyWindowMs != nil || (request.Protected != nil && !*request.Protected)
	case *weirv1.RecoverLogRequest:
		return request.Confirm
	}
	return slices.Contains(destructiveMethods, path.Base(fullMethodName))
}

var destructiveMethods = []string{"DeleteLog", "DeleteArchive", "DecommissionNode", "RevokeToken"}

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
