package raft

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	configurationVersion = 1
	// MaxMembers limits each of a Configuration's three lists.
	MaxMembers = 16
)

// Configuration is the membership of one log. It is joint while OutgoingVoters is not empty: decisions
// then need a majority of Voters and a majority of OutgoingVoters. A voter that is being demoted is in
// both OutgoingVoters and Learners. The slices are immutable.
type Configuration struct {
	Voters         []ids.ReplicaID
	OutgoingVoters []ids.ReplicaID
	Learners       []ids.ReplicaID
}

// IsJoint reports whether a change of voters is in progress.
func (c Configuration) IsJoint() bool { return len(c.OutgoingVoters) > 0 }

// IsVoter reports whether id is an incoming or outgoing voter.
func (c Configuration) IsVoter(id ids.ReplicaID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.OutgoingVoters, id)
}

// hasVoter reports whether an incoming or outgoing voter satisfies predicate.
func (c Configuration) hasVoter(predicate func(ids.ReplicaID) bool) bool {
	return slices.ContainsFunc(c.Voters, predicate) || slices.ContainsFunc(c.OutgoingVoters, predicate)
}

// Members returns all voters and learners, sorted, in a new slice.
func (c Configuration) Members() []ids.ReplicaID {
	members := slices.Concat(c.Voters, c.OutgoingVoters, c.Learners)
	slices.Sort(members)
	return slices.Compact(members)
}

// Equal reports whether both configurations hold the same sets, in any order.
func (c Configuration) Equal(other Configuration) bool {
	return isSameSet(c.Voters, other.Voters) && isSameSet(c.OutgoingVoters, other.OutgoingVoters) &&
		isSameSet(c.Learners, other.Learners)
}

func isSameSet(a, b []ids.ReplicaID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id ids.ReplicaID) bool { return !slices.Contains(b, id) })
}

// Transition returns the configuration that follows c on the way to the given voters and learners. It
// is joint if the voters differ from c's.
func (c Configuration) Transition(voters, learners []ids.ReplicaID) (Configuration, error) {
	if c.IsJoint() {
		return Configuration{}, ErrConfigurationPending
	}
	next := Configuration{Voters: slices.Clone(voters), Learners: slices.Clone(learners)}
	members := next.Members()
	if len(voters) == 0 || len(members) != len(voters)+len(learners) || len(members) > MaxMembers || members[0] == 0 {
		return Configuration{}, fmt.Errorf("%w: voters=%v learners=%v: expected at least 1 voter and at most %d distinct, non-zero IDs",
			ErrInvalidConfiguration, voters, learners, MaxMembers)
	}
	if !isSameSet(voters, c.Voters) {
		next.OutgoingVoters = c.Voters
	}
	return next, nil
}

// LeaveJoint returns c without its outgoing voters.
func (c Configuration) LeaveJoint() Configuration {
	return Configuration{Voters: c.Voters, Learners: c.Learners}
}

// HasQuorum reports whether the voters that satisfy predicate form a quorum.
func (c Configuration) HasQuorum(predicate func(ids.ReplicaID) bool) bool {
	return hasMajority(c.Voters, predicate) && (!c.IsJoint() || hasMajority(c.OutgoingVoters, predicate))
}

func hasMajority(voters []ids.ReplicaID, predicate func(ids.ReplicaID) bool) bool {
	count := 0
	for _, id := range voters {
		if predicate(id) {
			count++
		}
	}
	return count > len(voters)/2
}

// QuorumValue returns the highest value that a quorum of voters has reached.
func (c Configuration) QuorumValue(getValue func(ids.ReplicaID) uint64) uint64 {
	outgoing := uint64(math.MaxUint64)
	if c.IsJoint() {
		outgoing = computeMajorityValue(c.OutgoingVoters, getValue)
	}
	return min(computeMajorityValue(c.Voters, getValue), outgoing)
}

func computeMajorityValue(voters []ids.ReplicaID, getValue func(ids.ReplicaID) uint64) uint64 {
	if len(voters) == 0 {
		return 0
	}
	var buffer [MaxMembers]uint64
	values := buffer[:0]
	for _, id := range voters {
		values = append(values, getValue(id))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// AppendConfiguration appends the encoding of c to buffer.
func AppendConfiguration(buffer []byte, c Configuration) []byte {
	buffer = append(buffer, configurationVersion)
	for _, list := range [...][]ids.ReplicaID{c.Voters, c.OutgoingVoters, c.Learners} {
		buffer = append(buffer, byte(len(list)))
		for _, id := range list {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(id))
		}
	}
	return buffer
}

// DecodeConfiguration decodes the configuration at the start of data and returns the bytes after it.
func DecodeConfiguration(data []byte) (c Configuration, rest []byte, err error) {
	d := decoder{data: data}
	if version := d.readByte(); version != configurationVersion {
		return c, nil, fmt.Errorf("%w: configuration version=%d, expected %d",
			ErrMalformed, version, configurationVersion)
	}
	for _, list := range [...]*[]ids.ReplicaID{&c.Voters, &c.OutgoingVoters, &c.Learners} {
		count := d.readByte()
		if count > MaxMembers {
			return Configuration{}, nil, fmt.Errorf("%w: member count=%d exceeds %d", ErrMalformed, count, MaxMembers)
		}
		for range count {
			*list = append(*list, ids.ReplicaID(d.readUint64()))
		}
	}
	if d.truncated {
		return Configuration{}, nil, fmt.Errorf("%w: configuration is truncated at %d bytes", ErrMalformed, len(data))
	}
	return c, d.data, nil
}
