package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type countingReporter struct {
	Reporter
	errorCount int
}

func (r *countingReporter) Errorf(string, ...any) { r.errorCount++ }

func TestExpectedFailureFailsOnlyIfTheCheckPasses(t *testing.T) {
	reporter := &countingReporter{Reporter: t}
	ExpectFailure(reporter, "open", func(check require.TestingT) {
		require.Equal(check, 1, reporter.errorCount)
		t.Error("the check continued after a failed requirement")
	})
	require.Zero(t, reporter.errorCount)

	ExpectFailure(reporter, "fixed", func(check require.TestingT) { require.Zero(check, reporter.errorCount) })
	require.Equal(t, 1, reporter.errorCount)
}
