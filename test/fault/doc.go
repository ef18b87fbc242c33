// Package fault runs real node processes under load, injects faults, and checks the recorded client history
// against the promises P1 to P5. It uses only the weir binary and the public API. docs/fault-tests.md lists
// the scenarios and the command that runs them at full size.
//
// A Scenario has two sizes. The small size is an ordinary test, which enforces promises and invariants
// (Run.Require). The full size is a benchmark, which also enforces the performance targets (Run.Target).
//
// A scenario calls StartCluster, CreateLogs and StartLoad, injects its faults, calls StopLoads, and then reports
// its figures. After it returns, the harness checks the resource limits and the history, and runs `weir verify`;
// for that, the scenario must leave every node running or removed from the cluster.
//
// Unless their comments say otherwise, the methods of Run belong to the scenario's goroutine, and end the
// scenario on failure, as testing.T.Fatal does.
package fault
