package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/statuspage"
)

// maxConcurrentScrapes is the number of requests for /metrics in progress. Another gets the status 503.
const maxConcurrentScrapes = 16

// newHTTPHandler returns the handler of every HTTP route for a listener bound to listenAddress.
func (s *Server) newHTTPHandler(listenAddress net.Addr) http.Handler {
	mux := http.NewServeMux()
	for pattern, handler := range s.newHTTPRoutes() {
		mux.Handle(pattern, s.admitRequests(pattern, handler))
	}
	handler := http.NewCrossOriginProtection().Handler(refuseFormContentTypes(requireCleanPath(mux)))
	if host, _, _ := net.SplitHostPort(listenAddress.String()); s.guard == nil && config.IsLoopbackHost(host) {
		handler = requireLoopbackHost(handler)
	}
	return trackHTTPCalls(handler)
}

// ListHTTPPatterns returns the http.ServeMux pattern of every route.
func (s *Server) ListHTTPPatterns() []string { return slices.Sorted(maps.Keys(s.newHTTPRoutes())) }

// newHTTPRoutes returns the handlers by pattern. A route needs admin rights unless package security lists it.
func (s *Server) newHTTPRoutes() map[string]http.Handler {
	return map[string]http.Handler{
		"/v1/": refuseLateAppends(s.newGateway()),
		"GET /openapi.json": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = writer.Write(weirv1.OpenAPI)
		}),
		"GET /healthz": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "ok\n")
		}),
		"GET /readyz": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if !s.isReady() {
				http.Error(writer, "not ready: the node is stopping or has not joined a cluster",
					http.StatusServiceUnavailable)
				return
			}
			_, _ = io.WriteString(writer, "ok\n")
		}),
		"GET /metrics": promhttp.HandlerFor(s.config.Metrics, promhttp.HandlerOpts{
			// A scrape visits every replica on the event loop.
			MaxRequestsInFlight: maxConcurrentScrapes,
			ErrorHandling:       promhttp.ContinueOnError,
			ErrorLog:            newErrorLog(s.config.Logger),
		}),
		"GET /{$}":                 statuspage.NewHandler(),
		"GET /assets/":             statuspage.NewHandler(),
		"GET /debug/pprof/":        http.HandlerFunc(pprof.Index),
		"GET /debug/pprof/profile": http.HandlerFunc(pprof.Profile),
		"GET /debug/pprof/trace":   http.HandlerFunc(pprof.Trace),
	}
}

// newGateway returns the handler that transcodes HTTP/JSON requests into gRPC calls.
func (s *Server) newGateway() http.Handler {
	marshaler := newJSONMarshaler()
	gateway := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, marshaler),
		runtime.WithMiddlewares(attachRoutedRequest),
		runtime.WithErrorHandler(writeHTTPError),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithWriteContentLength(),
		runtime.WithForwardResponseOption(s.responses.writeRecordsJSON),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
	)
	if err := errors.Join(
		weirv1.RegisterLogServiceHandlerClient(context.Background(), gateway,
			weirv1.NewLogServiceClient(s.localConnection)),
		weirv1.RegisterAdminServiceHandlerClient(context.Background(), gateway,
			weirv1.NewAdminServiceClient(s.localConnection)),
	); err != nil {
		panic(fmt.Sprintf("register HTTP routes: %v", err))
	}
	bodies := newBodyLimiter(s.config.MaxAppendBytes, budget.HTTPBodies.ComputeBytes(s.config.MemoryBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A call may run for longer than the server's WriteTimeout. budgetWriter starts that again with the response.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
		body, releaseBody, err := bodies.readBody(writer, request, s.calls.requests)
		if err != nil {
			writeHTTPError(request.Context(), gateway, marshaler, writer, request, err)
			return
		}
		defer releaseBody()
		request = request.WithContext(request.Context()) // A shallow copy: net/http keeps the original body.
		request.Body = io.NopCloser(body)
		request.ContentLength = body.Size()
		call := connlimit.FindCall(request.Context())
		gateway.ServeHTTP(&budgetWriter{ResponseWriter: writer, budget: s.responses, call: call}, request)
	})
}

// writeHTTPError adds Retry-After to the gateway's response for a busy error.
func writeHTTPError(
	ctx context.Context, gateway *runtime.ServeMux, marshaler runtime.Marshaler, writer http.ResponseWriter,
	request *http.Request, err error,
) {
	setRetryAfter(writer, err)
	if failure := status.Convert(err); !utf8.ValidString(failure.Message()) {
		// The gateway's own errors quote the request, and JSON cannot hold such a message.
		err = status.Error(failure.Code(), strings.ToValidUTF8(failure.Message(), string(utf8.RuneError)))
	}
	runtime.DefaultHTTPErrorHandler(ctx, gateway, marshaler, writer, request, err)
}

// setRetryAfter sets the Retry-After header, in whole seconds, if err is a busy error.
func setRetryAfter(writer http.ResponseWriter, err error) {
	if apiError := weirv1.ExtractError(err); apiError.GetCode() == weirv1.ErrorCode_ERROR_CODE_BUSY {
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, (int(apiError.GetRetryAfterMs())+999)/1000)))
	}
}
