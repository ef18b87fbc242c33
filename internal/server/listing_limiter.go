package server

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxConcurrentListings is the number of calls of one method that may visit every log at one time. Others wait.
const maxConcurrentListings = 4

// listingLimiter bounds the calls whose memory follows from the number of logs, and not from their request.
type listingLimiter struct {
	// slots is keyed by full method name. Each method has its own, because some of them call another.
	slots map[string]*semaphore.Weighted
	// localSlots are for the calls that a listing of the cluster makes to each node, with the same method.
	localSlots *semaphore.Weighted
	// responses is separate from the budget of reads, so that stuck readers do not hide the status.
	responses responseBudget
}

func newListingLimiter(bufferBytes int64) *listingLimiter {
	limiter := &listingLimiter{
		slots: map[string]*semaphore.Weighted{}, responses: responseBudget{limitBytes: bufferBytes},
		localSlots: semaphore.NewWeighted(maxConcurrentListings),
	}
	for _, fullMethodName := range []string{
		weirv1.AdminService_GetStatus_FullMethodName, weirv1.AdminService_GetNodeStatus_FullMethodName,
		weirv1.AdminService_ListLogs_FullMethodName, weirv1.AdminService_Verify_FullMethodName,
		weirv1.AdminService_GetUsage_FullMethodName, weirv1.AdminService_ListAuditEvents_FullMethodName,
	} {
		limiter.slots[fullMethodName] = semaphore.NewWeighted(maxConcurrentListings)
	}
	return limiter
}

// callHandler runs the handler of any unary call.
func (l *listingLimiter) callHandler(
	ctx context.Context, fullMethodName string, request any, handler grpc.UnaryHandler,
) (any, error) {
	slots := l.slots[fullMethodName]
	if query, isQuery := request.(interface{ GetLocal() bool }); isQuery && query.GetLocal() {
		slots = l.localSlots
	}
	if slots != nil && !namesItsLogs(request) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		defer slots.Release(1)
	}
	response, err := handler(ctx, request)
	if listing := findLargeListing(response); err == nil && listing != nil {
		err = l.responses.checkRoom(listing)
	}
	return response, err
}

// namesItsLogs reports whether request selects logs by a list, which the requestBudget has charged.
func namesItsLogs(request any) bool {
	statusRequest, _ := request.(*weirv1.GetNodeStatusRequest)
	verifyRequest, _ := request.(*weirv1.VerifyRequest)
	return len(statusRequest.GetLogIds())+len(verifyRequest.GetLogs()) > 0
}

// findLargeListing returns response if it is charged to listingLimiter.responses, and otherwise nil.
func findLargeListing(response any) sizedMessage {
	switch response.(type) {
	case *weirv1.GetStatusResponse, *weirv1.GetNodeStatusResponse, *weirv1.ListLogsResponse, *weirv1.ListNodesResponse,
		*weirv1.ListTokensResponse, *weirv1.ListCursorsResponse, *weirv1.GetRoutesResponse,
		*weirv1.GetUsageResponse, *weirv1.ListAuditEventsResponse:
		if listing := response.(sizedMessage); listing.SizeVT() > minReadBytes {
			return listing
		}
	}
	return nil
}
