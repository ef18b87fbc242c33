// Package seeded runs whole clusters through random faults and administrative operations, and checks what their
// clients saw with package history.
//
// A seed selects a cluster and a sequence of actions. Faults accumulate until an action heals them. At most one node at
// a time has a disk that lost synced data, so every promise of docs/guarantees.md applies: no operator step may be
// needed, and a node may exit only after a failed write. While faults last, a log with one faulty replica must take
// appends, and the status must tell which logs take none. Each run ends with a healthy cluster whose replicas are equal.
//
// Other actions follow the restores, forced recoveries and forced deletions of docs/recovery.md. Every acknowledged
// record must then be in its log or in an archive, unless the action has erased all its copies.
//
// Half of the seeds have an object store with faults of its own, and end with a restore of each log.
//
// Seeds from 1000000 on start at cluster version 3, and upgrade among the faults.
//
//	go test ./test/virtual/seeded -seeds 10000 -timeout 0
//	go test ./test/virtual/seeded -first-seed 1234 -seeds 1 -count 50
//
// The second form repeats one seed, because the order of goroutines differs between runs.
package seeded
