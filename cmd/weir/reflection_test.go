package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
)

// The test acts like grpcurl: it builds an append from the descriptors that the server returns.
func TestClientWithoutProtoFilesAppendsThroughReflection(t *testing.T) {
	cluster := startCluster(t, 1)
	runner := commandRunner{t: t, servers: cluster.Addresses()}
	runner.requireSuccess("log", "create", "payments", "--replicas=1")
	connection, err := grpc.NewClient(cluster.Nodes[0].Address,
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := reflectionv1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	sendQuery := func(requestJSON string) *reflectionv1.ServerReflectionResponse {
		var request reflectionv1.ServerReflectionRequest
		require.NoError(t, protojson.Unmarshal([]byte(requestJSON), &request))
		require.NoError(t, stream.Send(&request))
		response, err := stream.Recv()
		require.NoError(t, err)
		return response
	}

	var serviceNames []string
	for _, service := range sendQuery(`{"listServices": ""}`).GetListServicesResponse().GetService() {
		serviceNames = append(serviceNames, service.Name)
	}
	require.Subset(t, serviceNames, []string{"weir.v1.LogService", "weir.v1.AdminService", "grpc.health.v1.Health"})

	var fileSet descriptorpb.FileDescriptorSet
	for _, encoded := range sendQuery(`{"fileContainingSymbol": "weir.v1.LogService"}`).GetFileDescriptorResponse().GetFileDescriptorProto() {
		file := new(descriptorpb.FileDescriptorProto)
		require.NoError(t, proto.Unmarshal(encoded, file))
		fileSet.File = append(fileSet.File, file)
	}
	files, err := protodesc.NewFiles(&fileSet)
	require.NoError(t, err, "every import must resolve")
	descriptor, err := files.FindDescriptorByName("weir.v1.LogService.Append")
	require.NoError(t, err)
	method := descriptor.(protoreflect.MethodDescriptor)
	request := dynamicpb.NewMessage(method.Input())
	require.NoError(t, protojson.Unmarshal([]byte(`{"log": "payments", "records": [{"value": "aGVsbG8="}]}`), request))
	require.NoError(t,
		connection.Invoke(t.Context(), "/weir.v1.LogService/Append", request, dynamicpb.NewMessage(method.Output())))
	require.Equal(t, "hello\n", runner.requireSuccess("read", "payments"))
}
