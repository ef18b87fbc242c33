// Package seeded runs whole clusters through random faults and administrative operations, and checks what their
// clients saw with package history.
//
// A seed selects a cluster and a sequence of actions. Faults accumulate until an action heals them. At most one node at
// a time has a disk that lost synced data, so every promise of docs/guarantees.md applies: no operator step may be
// needed, and no node may exit by itself. Each run ends with a healthy cluster whose replicas are equal.
//
//	go test ./test/virtual/seeded -seeds 10000 -timeout 0
//	go test ./test/virtual/seeded -first-seed 1234 -seeds 1 -count 50
//
// The second form repeats one seed, because the order of goroutines differs between runs.
package seeded
