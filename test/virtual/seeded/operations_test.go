package seeded

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

const operationTimeout = time.Second

type adminClient = weirv1.AdminServiceClient

// tryOperation makes one administrative call to any member. It returns nil if that fails, which faults may cause.
func tryOperation[Request, Response any](s *scenario,
	call func(adminClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) *Response {
	ctx, cancel := context.WithTimeout(s.t.Context(), operationTimeout)
	defer cancel()
	node := s.drawMember()
	response, err := call(node.Admin, ctx, request)
	s.logEvent("has called", "node", node.Name, "request", request, "error", err)
	return response
}

func isNotFound(err error) bool {
	return weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND
}

func (s *scenario) tryDescribeLog(log *logState) *weirv1.DescribeLogResponse {
	return tryOperation(s, adminClient.DescribeLog, &weirv1.DescribeLogRequest{Name: log.name})
}

func (s *scenario) moveReplica() { s.moveReplicaOfLog(s.drawLog()) }

func (s *scenario) moveReplicaOfLog(log *logState) {
	description := s.tryDescribeLog(log)
	if description == nil {
		return
	}
	replicas := s.ListReplicas(description)
	if others := s.ListOthers(replicas...); len(others) > 0 {
		tryOperation(s, adminClient.MoveReplica, &weirv1.MoveReplicaRequest{
			Log:      description.Name,
			FromNode: drawElement(s.random, replicas...).Name,
			ToNode:   drawElement(s.random, others...).Name,
		})
	}
}

func (s *scenario) changeReplicaCount() {
	request := &weirv1.UpdateLogRequest{Name: s.drawLog().name, ReplicaCount: new(s.drawReplicaCount())}
	tryOperation(s, adminClient.UpdateLog, request)
}

func (s *scenario) transferLeader() {
	logName := drawElement(s.random, s.drawLog().name, s.drawLog().name, catalogLogName)
	request := &weirv1.TransferLeaderRequest{Log: logName, ToNode: s.drawMember().Name}
	tryOperation(s, adminClient.TransferLeader, request)
}

func (s *scenario) drainNode() {
	name := s.drawMember().Name
	tryOperation(s, adminClient.DrainNode, &weirv1.DrainNodeRequest{Node: name})
	s.sleepBetween(0, time.Second)
	tryOperation(s, adminClient.DrainNode, &weirv1.DrainNodeRequest{Node: name, Cancel: true})
}

// cancelDrains ends the drains whose cancellation a fault has prevented.
func (s *scenario) cancelDrains(ctx context.Context) (err error) {
	for _, node := range s.members {
		_, cancelErr := node.Admin.DrainNode(ctx, &weirv1.DrainNodeRequest{Node: node.Name, Cancel: true})
		err = errors.Join(err, cancelErr)
	}
	return err
}

// addOrRemoveNode alternates between the two, so that every log has enough nodes.
func (s *scenario) addOrRemoveNode() {
	if s.leavingNode != nil {
		s.restoreHealth()
	}
	if len(s.members) == s.initialNodeCount {
		node := s.AddNode()
		s.addMember(node)
		node.Start()
		return
	}
	s.restoreHealth()
	node := s.drawMember()
	s.leavingNode = node
	s.members = slices.DeleteFunc(s.members, func(member *virtual.Node) bool { return member == node })
	tryOperation(s, adminClient.DecommissionNode, &weirv1.DecommissionNodeRequest{Node: node.Name})
}

func (s *scenario) finishDecommissioning() {
	if s.leavingNode == nil {
		return
	}
	s.WaitUntil(s.leavingNode.Name+" has left", func(ctx context.Context) error {
		_, err := s.members[0].Admin.DecommissionNode(ctx, &weirv1.DecommissionNodeRequest{Node: s.leavingNode.Name})
		if isNotFound(err) {
			return nil
		}
		return errors.Join(errors.New("the node is still in the catalog"), err, s.cancelDrains(ctx))
	})
	s.leavingNode.Kill()
	s.leavingNode = nil
}
