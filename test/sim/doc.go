// Package sim runs the production replica code (packages raft, flow, sequencer, entrycache and replica)
// in one goroutine, over a simulated network, disk, clock, apply and snapshot transfer. A seed determines
// the cluster, its limits, the workload and the faults, and reproduces a run exactly.
//
// A run has three phases. First clients append and read while faults occur. Then the faults stop, and every
// log must acknowledge an append and a read, and finish its membership change. Last, the clients stop: all
// replicas must converge, and the event queue must become empty, which shows that an idle log is silent.
//
// The checks in oracle.go, checks.go and history.go run at every step.
//
//	go test ./test/sim                              # the fixed sample
//	go test ./test/sim -seeds 100000 -timeout 1h    # a long run
//	go test ./test/sim -first 42 -seeds 1 -events -v   # one seed, with every event
//	test/sim/mutate.sh                              # break safety rules and expect failures
package sim
