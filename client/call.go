package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// failoverTimeout is the time within which a log with a healthy majority has a leader again.
const failoverTimeout = 5 * time.Second

// errStaleRoute ends an attempt whose log ID came from the route, and belongs to a deleted log.
var errStaleRoute = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the route led to a deleted log")

// checkRoute returns errStaleRoute in place of err if that denies selected.logID and pinnedLogID is 0. A request names
// pinnedLogID, the log to which a reader is bound, or else selected.logID.
func checkRoute(logRoute *route, selected target, pinnedLogID uint64, err error) error {
	if pinnedLogID != 0 || !weirv1.ExtractError(err).IsAbsence() {
		return err
	}
	logRoute.discardLog(selected.logID)
	return errStaleRoute
}

// callLeader runs call against the leader of log, and repeats it after temporary failures until ctx ends. It stores
// each of those in lastFailure. call must be safe to repeat.
func (c *Client) callLeader(
	ctx context.Context, log string, lastFailure *atomic.Pointer[weirv1.Error], call func(target) error,
) error {
	logRoute := &c.getProducer(log).route
	startTime := c.getTime()
	var slot retrySlot
	defer slot.release(failedRetryPause)
	for failureCount := 1; !c.closed.Load(); failureCount++ {
		routeChanged := c.resolver.getChangeChannel()
		selected, failure, _ := logRoute.selectTarget(startTime)
		if failure == nil {
			routeChanged = nil
			selected.session.beginCall()
			overdueTimer := time.AfterFunc(selected.session.node.getLateness(),
				selected.session.node.connectAlternatives)
			err := call(selected)
			overdueTimer.Stop()
			selected.session.endCall()
			if err == nil {
				slot.release(0)
				return nil
			}
			if ctx.Err() != nil {
				return logRoute.newTimeoutError(ctx.Err(), lastFailure.Load())
			}
			if errors.Is(err, errLeaderChanged) {
				continue
			}
			failure = classifyCallError(selected.session.node.address, err)
			if !isPermanent(failure) && failure.Code != weirv1.ErrorCode_ERROR_CODE_BUSY && !failure.AreRecordsUnreadable() {
				logRoute.recordFailure(selected.session, failure.LeaderAddress, failureCount)
			}
		}
		if isPermanent(failure) {
			return convertFailure(failure)
		}
		// Until then an election may be the cause, and the node with the certificate only a follower.
		if c.getTime()-startTime >= failoverTimeout {
			if refusal := logRoute.findCertificateFailure(); refusal != nil {
				return &Error{kind: ErrCertificate, message: refusal.Message}
			}
		}
		lastFailure.Store(failure)
		slot.release(failedRetryPause)
		mayRetry := waitForDelay(ctx, getRetryDelay(failure)+computeBackoff(failureCount-1), routeChanged)
		if mayRetry && failure.Code == weirv1.ErrorCode_ERROR_CODE_BUSY && selected.session != nil {
			mayRetry = slot.acquire(ctx, selected.session.node)
		}
		if !mayRetry {
			return logRoute.newTimeoutError(ctx.Err(), lastFailure.Load())
		}
	}
	return ErrClosed
}

// callUnary is callLeader for one unary method, within the request timeout. An attempt has a timeout of its
// own, which doubles, because a live node may have forwarded the call to a frozen leader. That timeout does not apply
// to a response that has begun to arrive: the session's watchdog ends the call if its bytes stop.
func callUnary[Response any](ctx context.Context, c *Client, log string,
	call func(context.Context, target) (Response, error),
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.requestTimeout)
	defer cancel()
	attemptTimeout := 2 * c.config.silenceTimeout
	err = c.callLeader(ctx, log, new(atomic.Pointer[weirv1.Error]), func(selected target) (err error) {
		boundContext, release := c.getProducer(log).route.bindCall(ctx, selected.session.node)
		defer release()
		attemptContext, cancelAttempt := context.WithCancel(boundContext)
		defer cancelAttempt()
		timer := &attemptTimer{Timer: time.AfterFunc(attemptTimeout, cancelAttempt), timeout: attemptTimeout}
		defer timer.Stop()
		response, err = call(context.WithValue(attemptContext, attemptTimerKey{}, timer), selected)
		if err != nil && attemptContext.Err() != nil && boundContext.Err() == nil {
			err = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%s: no response for %v",
				selected.session.node.address, attemptTimeout)
			attemptTimeout *= 2
		}
		return convertCancellation(boundContext, err)
	})
	return response, err
}

// attemptTimer cancels an attempt of callUnary.
type attemptTimer struct {
	*time.Timer
	timeout time.Duration
}

type attemptTimerKey struct{}

// pauseAttemptTimer is a grpc.UnaryClientInterceptor that stops the attemptTimer in ctx, if any, while the response
// arrives. A node sends the headers only with the response, and only a stream shows their arrival.
func pauseAttemptTimer(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	timer, hasTimer := ctx.Value(attemptTimerKey{}).(*attemptTimer)
	if !hasTimer {
		return invoke(ctx, method, request, response, connection, options...)
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method, options...)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	_, _ = stream.Header() // RecvMsg returns the error.
	timer.Stop()
	defer timer.Reset(timer.timeout) // A cursor update makes several calls in one attempt.
	return stream.RecvMsg(response)
}
