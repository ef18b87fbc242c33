package kafka

import (
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/server/kafka/group"
)

// api describes one type of request.
type api struct {
	minVersion, maxVersion int16
	// handle may block until ctx ends with the connection. It is nil for the requests that the reader handles.
	handle func(s *Server, ctx context.Context, sender *call, request kmsg.Request) kmsg.Response
}

func newAPI[Request kmsg.Request, Response kmsg.Response](
	minVersion, maxVersion int16, handle func(*Server, context.Context, *call, Request) Response,
) api {
	handleAny := func(s *Server, ctx context.Context, sender *call, request kmsg.Request) kmsg.Response {
		return handle(s, ctx, sender, request.(Request))
	}
	return api{minVersion: minVersion, maxVersion: maxVersion, handle: handleAny}
}

// apis has every request that the server answers. Clients report any other as unsupported without sending it.
var apis = map[kmsg.Key]api{
	kmsg.ApiVersions:      {maxVersion: 4},
	kmsg.SASLHandshake:    {maxVersion: 1},
	kmsg.SASLAuthenticate: {maxVersion: 2},
	// librdkafka compresses only for a broker that lists version 0.
	kmsg.Produce: {maxVersion: 12},

	kmsg.InitProducerID:       newAPI(0, 5, (*Server).initProducerID),
	kmsg.Fetch:                newAPI(4, 13, (*Server).fetchRecords),
	kmsg.ListOffsets:          newAPI(1, 7, (*Server).listOffsets),
	kmsg.OffsetForLeaderEpoch: newAPI(2, 4, (*Server).findEpochOffsets),
	kmsg.Metadata:             newAPI(0, 12, (*Server).getMetadata),

	kmsg.CreateTopics:            newAPI(0, 7, (*Server).createTopics),
	kmsg.CreatePartitions:        newAPI(0, 3, (*Server).createPartitions),
	kmsg.DeleteTopics:            newAPI(0, 6, (*Server).deleteTopics),
	kmsg.DescribeConfigs:         newAPI(0, 4, (*Server).describeConfigs),
	kmsg.DeleteRecords:           newAPI(0, 2, (*Server).deleteRecords),
	kmsg.AlterConfigs:            newAPI(0, 2, (*Server).replaceConfigs),
	kmsg.IncrementalAlterConfigs: newAPI(0, 1, (*Server).alterConfigs),
	kmsg.DescribeLogDirs:         newAPI(0, 3, (*Server).describeLogDirectories),

	kmsg.ConsumerGroupHeartbeat: newAPI(0, 1, (*Server).refuseGroupHeartbeat),
	kmsg.DescribeACLs:           newAPI(0, 3, (*Server).refuseACLs),

	kmsg.FindCoordinator: newAPI(0, 4, (*Server).findCoordinators),
	kmsg.JoinGroup:       newGroupAPI(0, 9, (*group.Service).JoinGroup),
	kmsg.SyncGroup:       newGroupAPI(0, 5, (*group.Service).SyncGroup),
	kmsg.Heartbeat:       newGroupAPI(0, 4, (*group.Service).Heartbeat),
	kmsg.LeaveGroup:      newGroupAPI(0, 5, (*group.Service).LeaveGroup),
	kmsg.OffsetCommit:    newGroupAPI(1, 8, (*group.Service).OffsetCommit),
	kmsg.OffsetFetch:     newGroupAPI(1, 7, (*group.Service).OffsetFetch),
	kmsg.OffsetDelete:    newGroupAPI(0, 0, (*group.Service).OffsetDelete),
	kmsg.ListGroups:      newGroupAPI(0, 5, (*group.Service).ListGroups),
	kmsg.DescribeGroups:  newGroupAPI(0, 6, (*group.Service).DescribeGroups),
	kmsg.DeleteGroups:    newGroupAPI(0, 2, (*group.Service).DeleteGroups),
}

// answerAPIVersions answers a request whose header is unsupported with version 0, from which a client selects another.
func answerAPIVersions(header requestHeader, headerError error) *exchange {
	response := kmsg.NewPtrApiVersionsResponse()
	if headerError != nil {
		header.version = 0
		response.ErrorCode = kerr.UnsupportedVersion.Code
	}
	for _, key := range slices.Sorted(maps.Keys(apis)) {
		response.ApiKeys = append(response.ApiKeys, kmsg.ApiVersionsResponseApiKey{
			ApiKey: key.Int16(), MinVersion: apis[key].minVersion, MaxVersion: apis[key].maxVersion,
		})
	}
	return newAnsweredExchange(header, response)
}
