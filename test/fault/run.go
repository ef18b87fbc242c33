package fault

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/fault/history"
)

// Scenario is one sequence of load and faults.
type Scenario struct {
	Name        string
	Description string
	Execute     func(*Run)
}

var scenarios = map[string]Scenario{}

// Register adds a scenario to the tests and to the benchmark command. Call it from an init function.
func Register(name, description string, execute func(*Run)) {
	scenarios[name] = Scenario{name, description, execute}
}

// ListScenarios returns the registered scenarios in name order.
func ListScenarios() (list []Scenario) {
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		list = append(list, scenarios[name])
	}
	return list
}

// Options configures one run of a scenario.
type Options struct {
	// Binary is the path of the weir executable.
	Binary string
	// Directories are assigned to the nodes in rotation. The run creates and deletes a subdirectory in each.
	Directories []string
	// IsFullSize selects the benchmark size and enforces all performance targets.
	IsFullSize bool
	// Duration, if not 0, replaces the duration of the scenario's main phase.
	Duration time.Duration
	// Rate, if not 0, replaces the appends per second of the main job.
	Rate int
	// DiskBytesPerSecond, if not 0, replaces the rate of the receiver's disk in s2.
	DiskBytesPerSecond int
	// HasIdempotencyKeys gives each append of the main job an idempotency key.
	HasIdempotencyKeys bool
	// Seed selects the faults of the scenario "random".
	Seed uint64
	// NodeArguments are passed to every node, after the scenario's own.
	NodeArguments []string
	// TimelinePath, if not empty, receives a CSV file with one row per node and second.
	TimelinePath string
	// KeepData keeps the data directories and the nodes' diagnostic logs.
	KeepData bool
	// Logf prints one line of the report.
	Logf func(format string, arguments ...any)
}

// Run is the state of one execution of a scenario.
type Run struct {
	Options
	// Cluster and Client are set by StartCluster.
	Cluster *devcluster.Cluster
	Client  *client.Client
	// TLSConfig and AdminToken are set by StartCluster with Settings.Secure.
	TLSConfig  *tls.Config
	AdminToken string
	// History holds every operation of the run.
	History history.History
	// Logs lists the logs that CreateLogs created.
	Logs []*Log

	ctx       context.Context
	startTime time.Time
	cleanups  []func()
	settings  Settings
	monitor   *monitor
	stalls    stallDetector
	loads     []*Load
	// isExternal is true if the run did not start the nodes, and so cannot inspect their processes.
	isExternal bool

	mutex         sync.Mutex
	failures      []string
	connections   map[string]*connection
	expectedExits map[int]bool
}

// abortError is the panic value that ends a scenario.
type abortError string

// Execute runs scenario and returns its failures: broken promises and missed targets.
func Execute(ctx context.Context, scenario Scenario, options Options) []string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &Run{
		Options: options, ctx: ctx, startTime: time.Now(), connections: map[string]*connection{},
		expectedExits: map[int]bool{},
	}
	defer func() {
		cancel()
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
	}()
	r.catchAbort(func() {
		scenario.Execute(r)
		if !r.isExternal {
			r.verifyRun()
		}
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.failures)
}

func (r *Run) catchAbort(action func()) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case abortError:
			r.Require(false, "scenario completes", "%s", string(value))
			r.printDiagnostics()
		default:
			panic(value)
		}
	}()
	action()
}

// Select returns small in a test and full in a benchmark.
func Select[T any](r *Run, small, full T) T {
	if r.IsFullSize {
		return full
	}
	return small
}

// SelectDuration is Select for the duration of the main phase, which Options.Duration overrides.
func (r *Run) SelectDuration(small, full time.Duration) time.Duration {
	if r.Duration > 0 {
		return r.Duration
	}
	return Select(r, small, full)
}

// Context returns a context that ends with the run.
func (r *Run) Context() context.Context { return r.ctx }

// Now returns the time since the run began. It is safe for concurrent use.
func (r *Run) Now() time.Duration { return time.Since(r.startTime) }

// AddCleanup registers a function that runs when the run ends, in reverse order of registration.
func (r *Run) AddCleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

// Fatalf ends the scenario with a failure.
func (r *Run) Fatalf(format string, arguments ...any) {
	panic(abortError(fmt.Sprintf(format, arguments...)))
}

// CheckError ends the scenario if err is not nil.
func (r *Run) CheckError(err error, operation string) {
	if err != nil {
		r.Fatalf("%s: %v", operation, err)
	}
}

// Sleep waits for duration.
func (r *Run) Sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-r.ctx.Done():
		r.Fatalf("interrupted: %v", r.ctx.Err())
	}
}

// WaitUntil polls check until it returns nil, and ends the scenario with its last error after timeout.
func (r *Run) WaitUntil(timeout time.Duration, description string, check func() error) {
	for deadline := r.Now() + timeout; ; r.Sleep(Select(r, 50*time.Millisecond, 250*time.Millisecond)) {
		err := check()
		if err == nil {
			return
		}
		if r.Now() > deadline {
			r.Fatalf("timeout=%v expired while waiting until %s: %v", timeout, description, err)
		}
	}
}

// Require reports a promise or an invariant, which must hold at both sizes. It is safe for concurrent use.
func (r *Run) Require(isMet bool, expectation, format string, arguments ...any) {
	r.printResult(isMet, true, "FAIL", expectation, fmt.Sprintf(format, arguments...))
}

// Target reports a bound on time that must hold at both sizes, unless the machine has stalled during a small run.
func (r *Run) Target(isMet bool, expectation, format string, arguments ...any) {
	measurement := fmt.Sprintf(format, arguments...)
	if now := r.Now(); !isMet && !r.IsFullSize && r.stalls.hasStall(now, 0, now) {
		r.printResult(isMet, false, "-", expectation, measurement+"; the machine has stalled")
		return
	}
	r.printResult(isMet, true, "MISS", expectation, measurement)
}

// ExpectAtFullSize reports a target that depends on the speed of the machine, or that a small run is too short for.
func (r *Run) ExpectAtFullSize(isMet bool, expectation, format string, arguments ...any) {
	r.printResult(isMet, r.IsFullSize, Select(r, "-", "MISS"), expectation, fmt.Sprintf(format, arguments...))
}

// Note reports a figure that has no target. It is safe for concurrent use.
func (r *Run) Note(name, format string, arguments ...any) {
	r.printResult(false, false, "", name, fmt.Sprintf(format, arguments...))
}

func (r *Run) printResult(isMet, isEnforced bool, label, expectation, measurement string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isMet {
		label = "ok"
	} else if isEnforced {
		r.failures = append(r.failures, expectation+": "+measurement)
	}
	r.Logf("%6.1fs %-4s %-52s %s", r.Now().Seconds(), label, expectation, measurement)
}

// CreateDirectory returns a new directory under parent, which is deleted when the run ends.
func (r *Run) CreateDirectory(parent string) string {
	r.CheckError(os.MkdirAll(parent, 0o755), "create the data directory")
	path, err := os.MkdirTemp(parent, "weir-fault-")
	r.CheckError(err, "create the data directory")
	r.AddCleanup(func() {
		if r.KeepData {
			r.Note("data directory", "%s", path)
		} else if err := os.RemoveAll(path); err != nil {
			r.Note("data directory not deleted", "%v", err)
		}
	})
	return path
}
