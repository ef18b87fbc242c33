package fault

import (
	"fmt"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// RequireProblem waits until the cluster's status lists a problem that isExpected accepts.
func (r *Run) RequireProblem(isExpected func(cause, message string) bool, expectation string) {
	r.WaitUntil(CallTimeout, expectation, func() error {
		status, err := Call(r, r.Client.Admin().GetStatus, &weirv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		for _, problem := range status.Problems {
			if isExpected(problem.Cause, problem.Message) {
				r.Require(true, expectation, "%s", problem.Message)
				return nil
			}
		}
		return fmt.Errorf("problems=%v", status.Problems)
	})
}
