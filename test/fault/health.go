package fault

import (
	"context"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// WaitUntilHealthy waits until the cluster's status is healthy, and returns the time that this took.
func (r *Run) WaitUntilHealthy(timeout time.Duration) time.Duration {
	startTime := r.Now()
	r.WaitUntil(timeout, "the cluster is healthy", func() error {
		ctx, cancel := context.WithTimeout(r.ctx, resumeLimit)
		defer cancel()
		status, err := r.Client.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
		if err == nil && status.Health != "healthy" {
			err = fmt.Errorf("health=%s, problems=%v", status.Health, status.Problems)
		}
		return err
	})
	return r.Now() - startTime
}
