package cluster

// This file has both sides of DescribeCopies.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// copyQueryTimeout allows a few reads for each of some hundred queries.
const copyQueryTimeout = 10 * time.Second

// CopyQuery has the arguments of node.Node.DescribeCopy.
type CopyQuery struct {
	Log     ids.LogID
	Replica ids.ReplicaID
	End     store.Position
}

// DescribeCopies sends each query to the node of its replica. The result lacks those that got no answer.
func (c *Cluster) DescribeCopies(ctx context.Context, queries []CopyQuery) map[CopyQuery]node.CopyDescription {
	queriesByNode := map[ids.NodeID][]CopyQuery{}
	for _, query := range queries {
		queriesByNode[query.Replica.Node()] = append(queriesByNode[query.Replica.Node()], query)
	}
	responses, _ := rpc.CallClusterService(ctx, c.dialNode, slices.Sorted(maps.Keys(queriesByNode)), copyQueryTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.DescribeCopiesResponse, error) {
			request := &clusterv1.DescribeCopiesRequest{Recipient: client.Recipient}
			for _, query := range queriesByNode[ids.NodeID(client.Recipient.NodeId)] {
				request.Queries = append(request.Queries, &clusterv1.CopyQuery{
					LogId: uint64(query.Log), ReplicaId: uint64(query.Replica), End: store.AppendPosition(nil, query.End),
				})
			}
			return client.DescribeCopies(ctx, request)
		})
	descriptions := map[CopyQuery]node.CopyDescription{}
	for id, response := range responses {
		if len(response.GetCopies()) != len(queriesByNode[id]) {
			continue
		}
		for index, answer := range response.Copies {
			if description, err := decodeCopyDescription(answer); err == nil {
				descriptions[queriesByNode[id][index]] = description
			}
		}
	}
	return descriptions
}

func (v *service) DescribeCopies(ctx context.Context, request *clusterv1.DescribeCopiesRequest) (*clusterv1.DescribeCopiesResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	response := &clusterv1.DescribeCopiesResponse{}
	for _, query := range request.Queries {
		end, err := store.DecodePosition(query.End)
		if err != nil || ctx.Err() != nil {
			return nil, ConvertError(cmp.Or(err, ctx.Err()))
		}
		answer := &clusterv1.CopyDescription{}
		if description, err := s.node.DescribeCopy(ctx, ids.LogID(query.LogId), ids.ReplicaID(query.ReplicaId), end); err == nil {
			answer = encodeCopyDescription(description)
		}
		response.Copies = append(response.Copies, answer)
	}
	return response, nil
}

func encodeCopyDescription(description node.CopyDescription) *clusterv1.CopyDescription {
	encoded := &clusterv1.CopyDescription{
		Start: store.AppendPosition(nil, description.Start), IsDiverged: description.IsDiverged, FirstOffset: description.FirstOffset,
	}
	for _, history := range description.Uploads {
		encoded.Uploads = append(encoded.Uploads, &clusterv1.UploadedHistory{
			Generation: history.Generation, Nonce: history.Nonce, EndByte: history.EndByte, EndOffset: history.EndOffset, IsOrigin: history.IsOrigin,
		})
	}
	return encoded
}

// decodeCopyDescription fails for the answer about a replica that does not run.
func decodeCopyDescription(encoded *clusterv1.CopyDescription) (node.CopyDescription, error) {
	start, err := store.DecodePosition(encoded.Start)
	description := node.CopyDescription{Start: start, IsDiverged: encoded.IsDiverged, FirstOffset: encoded.FirstOffset}
	for _, history := range encoded.Uploads {
		description.Uploads = append(description.Uploads, sequencer.UploadedHistory{
			Generation: history.Generation, Nonce: history.Nonce, EndByte: history.EndByte, EndOffset: history.EndOffset, IsOrigin: history.IsOrigin,
		})
	}
	return description, err
}
