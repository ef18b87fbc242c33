package server

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// routedRequest is an HTTP request with the parameters of its route. The gateway ignores the parts of a request that
// it has no use for, and offers no hook that sees both the request and its message. So the decoder receives this value
// as the body, and localConnection finds it in the context.
type routedRequest struct {
	io.ReadCloser
	request        *http.Request
	pathParameters map[string]string
}

type routedRequestKey struct{}

// remoteAddress is the net.Addr of an HTTP client.
type remoteAddress string

func (remoteAddress) Network() string  { return "tcp" }
func (a remoteAddress) String() string { return string(a) }

// attachRoutedRequest is a runtime.Middleware. It also makes the HTTP client the call's peer.
func attachRoutedRequest(next runtime.HandlerFunc) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, pathParameters map[string]string) {
		routed := &routedRequest{ReadCloser: request.Body, request: request, pathParameters: pathParameters}
		ctx := context.WithValue(request.Context(), routedRequestKey{}, routed)
		ctx = peer.NewContext(ctx, &peer.Peer{Addr: remoteAddress(request.RemoteAddr)})
		request = request.WithContext(ctx)
		request.Body = routed
		next(writer, request, pathParameters)
	}
}

// checkPathFields returns an error if message, decoded from body, contradicts the request's path.
func checkPathFields(body io.Reader, message proto.Message) error {
	routed, isRouted := body.(*routedRequest)
	if !isRouted {
		return nil
	}
	reflected := message.ProtoReflect()
	for name, pathValue := range routed.pathParameters {
		bodyValue := reflected.Get(reflected.Descriptor().Fields().ByTextName(name)).String()
		if bodyValue != "" && bodyValue != pathValue {
			return fmt.Errorf("field %q is %.256q in the body and %.256q in the path", name, bodyValue, pathValue)
		}
	}
	return nil
}

// checkUnusedParts returns an INVALID error if message lacks a part of the HTTP request in ctx.
func checkUnusedParts(ctx context.Context, message proto.Message) error {
	routed, isHTTP := ctx.Value(routedRequestKey{}).(*routedRequest)
	if !isHTTP {
		return nil
	}
	request := routed.request
	if err := routed.checkQuery(message.ProtoReflect().Descriptor().Fields()); err != nil {
		return err
	}
	if !routed.takesBody() && request.ContentLength > 0 {
		return newInvalidRequestError("%s takes no body: use query parameters", request.Method)
	}
	if routed.takesBody() && request.ContentLength == 0 {
		return newInvalidRequestError("%s needs a JSON body", request.Method)
	}
	appendRequest, isAppend := message.(*weirv1.AppendRequest)
	if isAppend && appendRequest.IdempotencyKey == "" && request.Header.Get("Idempotency-Key") != "" {
		return newInvalidRequestError("the header Idempotency-Key has no effect: set idempotencyKey in the JSON body")
	}
	return nil
}

func (r *routedRequest) takesBody() bool {
	return r.request.Method != http.MethodGet && r.request.Method != http.MethodDelete
}

func (r *routedRequest) checkQuery(fields protoreflect.FieldDescriptors) error {
	if r.request.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(r.request.URL.RawQuery)
	if err != nil {
		return newInvalidRequestError("the query is malformed: %v", err)
	}
	var validNames []string
	for index := range fields.Len() {
		field := fields.Get(index)
		if _, isInPath := r.pathParameters[field.TextName()]; isInPath || r.takesBody() {
			continue
		}
		validNames = append(validNames, field.JSONName())
		// The gateway has refused a repeated parameter.
		query.Del(field.JSONName())
		query.Del(field.TextName())
	}
	if len(query) == 0 {
		return nil
	}
	unknownName := slices.Min(slices.Collect(maps.Keys(query)))
	if len(validNames) == 0 {
		return newInvalidRequestError("unknown query parameter %q: this request takes none", unknownName)
	}
	return newInvalidRequestError("unknown query parameter %q, expected %s",
		unknownName, strings.Join(validNames, ", "))
}

func newInvalidRequestError(format string, arguments ...any) error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
