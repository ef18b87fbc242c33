package replica

import "errors"

var (
	// ErrNotLeader means that only the leader can do what was asked.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrNoTarget means that no suitable voter can take over leadership.
	ErrNoTarget = errors.New("no voter can take over leadership")
)
