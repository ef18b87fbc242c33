package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// localConnection is a gRPC client connection that calls unary handlers in this process. The HTTP gateway
// uses it because the gateway's own in-process mode bypasses interceptors.
type localConnection struct {
	interceptor grpc.UnaryServerInterceptor
	methods     map[string]localMethod
}

type localMethod struct {
	service any
	handler grpc.MethodHandler
}

func newLocalConnection(interceptor grpc.UnaryServerInterceptor) *localConnection {
	return &localConnection{interceptor: interceptor, methods: make(map[string]localMethod)}
}

// RegisterService implements grpc.ServiceRegistrar.
func (c *localConnection) RegisterService(description *grpc.ServiceDesc, service any) {
	for _, method := range description.Methods {
		c.methods["/"+description.ServiceName+"/"+method.MethodName] = localMethod{service, method.Handler}
	}
}

// Invoke implements grpc.ClientConnInterface.
func (c *localConnection) Invoke(
	ctx context.Context, fullMethodName string, request, response any, _ ...grpc.CallOption,
) error {
	method, ok := c.methods[fullMethodName]
	if !ok {
		return status.Errorf(codes.Unimplemented, "unknown method %s", fullMethodName)
	}
	headers, _ := metadata.FromOutgoingContext(ctx)
	ctx = metadata.NewIncomingContext(metadata.NewOutgoingContext(ctx, nil), headers)
	copyRequest := func(destination any) error {
		copyFields(destination, request)
		return nil
	}
	result, err := method.handler(method.service, ctx, copyRequest, c.interceptCall)
	if err != nil {
		return err
	}
	copyFields(response, result)
	return nil
}

// interceptCall checks the HTTP request once the interceptor has authorized it.
func (c *localConnection) interceptCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	return c.interceptor(ctx, request, info, func(ctx context.Context, request any) (any, error) {
		if err := checkUnusedParts(ctx, request.(proto.Message)); err != nil {
			return nil, err
		}
		return handler(ctx, request)
	})
}

// copyFields makes the empty message destination a shallow copy of source.
func copyFields(destination, source any) {
	target := destination.(proto.Message).ProtoReflect()
	source.(proto.Message).ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
}

// NewStream implements grpc.ClientConnInterface. No streaming method has an HTTP route.
func (*localConnection) NewStream(
	_ context.Context, _ *grpc.StreamDesc, fullMethodName string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "streaming method %s is not available over HTTP", fullMethodName)
}
