package server

import (
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"path"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/security"
)

// admitRequests checks a request's token and the limit on calls before its body is read. A refusal has the form of the
// gateway's errors.
func (s *Server) admitRequests(pattern string, next http.Handler) http.Handler {
	class := security.ClassifyRoute(pattern)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.guard.AuthorizeRoute(request.Context(), pattern, request.Header.Values("Authorization"))
		if audit.IsRefusal(err) {
			s.config.Audit.Record(audit.KindRefusal, audit.Event{
				Origin:    audit.Origin{Caller: s.guard.DescribeAuthorization(request.Header.Values("Authorization")), Address: request.RemoteAddr},
				Operation: "HTTP " + request.Method, Detail: request.URL.EscapedPath(),
			}, err)
		}
		weight := int64(1)
		if request.ProtoMajor > 1 && class == security.ClassClient {
			weight = http2CallWeight
		}
		if err == nil {
			err = s.calls.beginCall(connlimit.FindCall(request.Context()), caller, class, weight)
			if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE {
				// The connection is beyond the limit. A client's pool would reuse it before its idle, admitted connections.
				writer.Header().Set("Connection", "close")
			}
		}
		if err != nil {
			writeRefusal(writer, err)
			return
		}
		defer s.calls.endCall(class, weight)
		next.ServeHTTP(writer, request)
	})
}

// writeRefusal answers a request that does not reach its handler.
func writeRefusal(writer http.ResponseWriter, err error) { encodeRefusal(err).ServeHTTP(writer, nil) }

// encodeRefusal returns a handler that answers any request with err.
func encodeRefusal(err error) http.Handler {
	refusal := status.Convert(err)
	body, _ := protojson.Marshal(refusal.Proto()) // The detail's type is linked in, so this cannot fail.
	statusCode := runtime.HTTPStatusFromCode(refusal.Code())
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		setRetryAfter(writer, err)
		if statusCode == http.StatusUnauthorized {
			writer.Header().Set("WWW-Authenticate", `Bearer realm="weir"`)
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(statusCode)
		_, _ = writer.Write(body)
	})
}

// requireCleanPath refuses a path that http.ServeMux would redirect, with its method, to another resource.
func requireCleanPath(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		escapedPath := request.URL.EscapedPath()
		if cleanPath := path.Clean(escapedPath); escapedPath != cleanPath && escapedPath != cleanPath+"/" {
			writeRefusal(writer, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
				`path=%.256q has a segment that is empty, "." or ".."`, escapedPath))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// refuseFormContentTypes stops an HTML form in a browser too old to send Origin. The third form encoding,
// application/x-www-form-urlencoded, is the default of `curl -d` and stays allowed: a form escapes braces
// and quotes in it, so its body is never JSON.
func refuseFormContentTypes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		if request.Method == http.MethodPost && (mediaType == "text/plain" || mediaType == "multipart/form-data") {
			http.Error(writer, fmt.Sprintf("Content-Type is %s, expected application/json", mediaType),
				http.StatusUnsupportedMediaType)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// requireLoopbackHost refuses a request for any other host name. A web page whose name resolves to
// loopback (DNS rebinding) is same-origin for the browser, so it passes the cross-origin check.
func requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !config.IsLoopbackHost(host) {
			http.Error(writer, fmt.Sprintf("Host %q is not a loopback host, and the node listens on loopback", host),
				http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
