package machine

import (
	"flag"
	"testing"
)

// RunsLongTests reports whether the command line selects tests with -run. "go test -run . ./..." therefore runs every
// test, and "go test ./..." omits the long ones. .ci/run finds those by their calls of this function or SkipLongTest.
func RunsLongTests() bool { return flag.Lookup("test.run").Value.String() != "" }

// SkipLongTest skips t unless RunsLongTests.
func SkipLongTest(t *testing.T) {
	t.Helper()
	if !RunsLongTests() {
		t.Skip("long test; select it with -run")
	}
}
