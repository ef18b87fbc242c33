// Package knownbug marks the tests of docs/known-issues.md as expected failures.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure runs check, which asserts the correct behaviour on its argument, and fails t if no assertion fails.
// Assert the set-up on t before the call, so that a failed set-up does not count as the bug with bugID.
func ExpectFailure(t Reporter, bugID string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var running sync.WaitGroup
	running.Go(func() { check(&recorder) })
	running.Wait()
	if len(recorder.failures) == 0 {
		t.Errorf("bug %s no longer shows: make this an ordinary test, and remove the bug from docs/known-issues.md", bugID)
		return
	}
	t.Logf("expected failure of bug %s: %s", bugID, strings.Join(recorder.failures, "\n"))
}

type failureRecorder struct {
	mutex    sync.Mutex
	failures []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
