package client

import (
	"context"
	"errors"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// failoverTimeout is the time within which a log with a healthy majority has a leader again.
const failoverTimeout = 5 * time.Second

// callLeader runs call against the leader of log, and repeats it after temporary failures until ctx ends.
// call must be safe to repeat.
func (c *Client) callLeader(ctx context.Context, log string, call func(target) error) error {
	logRoute := &c.getProducer(log).route
	startTime := c.getTime()
	var lastFailure *weirv1.Error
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
				return nil
			}
			if ctx.Err() != nil {
				return logRoute.newTimeoutError(ctx.Err(), lastFailure)
			}
			if errors.Is(err, errLeaderChanged) {
				continue
			}
			failure = classifyCallError(selected.session.node.address, err)
			if !isPermanent(failure) && failure.Code != weirv1.ErrorCode_ERROR_CODE_BUSY {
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
		lastFailure = failure
		if !waitForDelay(ctx, getRetryDelay(failure)+computeBackoff(failureCount-1), routeChanged) {
			return logRoute.newTimeoutError(ctx.Err(), lastFailure)
		}
	}
	return ErrClosed
}

// callUnary is callLeader for one unary method, within the request timeout. An attempt has a timeout of its
// own, which doubles, because a live node may have forwarded the call to a frozen leader.
func callUnary[Response any](ctx context.Context, c *Client, log string,
	call func(context.Context, weirv1.LogServiceClient) (Response, error),
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.requestTimeout)
	defer cancel()
	attemptTimeout := 2 * c.config.silenceTimeout
	err = c.callLeader(ctx, log, func(selected target) (err error) {
		boundContext, release := c.getProducer(log).route.bindCall(ctx, selected.session.node)
		defer release()
		attemptContext, cancelAttempt := context.WithTimeout(boundContext, attemptTimeout)
		defer cancelAttempt()
		response, err = call(attemptContext, selected.session.service)
		if errors.Is(attemptContext.Err(), context.DeadlineExceeded) {
			attemptTimeout *= 2
		}
		return convertCancellation(boundContext, err)
	})
	return response, err
}
