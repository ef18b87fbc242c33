package iosched

// Class is a kind of disk I/O.
type Class uint8

const (
	// WAL is for group commits, and for other I/O without which a log cannot commit.
	WAL Class = iota
	// Apply is for the writes and syncs of segments.
	Apply
	// CatchUp is for the WAL reads for a follower that no quorum needs.
	CatchUp
	// Snapshot is for both ends of a snapshot transfer, and for the search for known damage.
	Snapshot
	// ClientRead is for large reads, verification and the rebuilding of indexes.
	ClientRead
	// Maintenance is for the scrub, and for the pre-writing and removal of WAL segments.
	Maintenance
	// ClassCount is the number of classes.
	ClassCount
)

// policies is indexed by Class. Beside a load that keeps the disk 85% busy, the minimum shares together still fit.
var policies = [ClassCount]struct {
	name string
	// weight is the class's part of the window, relative to the other classes that have requests waiting.
	weight float64
	// minShare is the number of bytes that each byte of the WAL earns the class.
	minShare float64
	// minRate is the number of bytes that each second earns it. Small group commits alone can fill a slow disk.
	minRate float64
}{
	WAL:         {name: "wal"},
	Apply:       {name: "apply", weight: 8, minShare: 1.25},
	CatchUp:     {name: "catch_up", weight: 1, minShare: 0.03, minRate: 256 << 10},
	Snapshot:    {name: "snapshot", weight: 4, minShare: 0.02, minRate: 2 << 20},
	ClientRead:  {name: "client_read", weight: 2, minShare: 0.03},
	Maintenance: {name: "maintenance", weight: 1, minShare: 0.01},
}

// fullBacklogFactor multiplies the weight and the minimum share of Apply when its backlog is full.
const fullBacklogFactor = 3

// String returns the class's name in metrics.
func (c Class) String() string { return policies[c].name }
