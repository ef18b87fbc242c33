package replica

// A follower writes each new record twice, to the WAL and to its store, and a transfer writes it once. A voter whose disk has
// little left for its missing history therefore goes on standby: it takes no entries, fetches the history, and then copies
// what it has missed meanwhile. It takes a tail as soon as its log may need it. See journal/standby.md.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// minStandbyFillTime is the shortest fetch for which a replica stops following.
	minStandbyFillTime = 5 * time.Second
	// maxSpareStandbys logs of a node can take their tails at once. Only its busiest stop following by themselves.
	maxSpareStandbys = 16
	// standbyGainTimeout is how long a standby may gain nothing, or get no FillProgress, before that counts.
	standbyGainTimeout = 3 * time.Second
	// pausedSampleInterval is several times as long as the interval at which a paused replica learns the commit index.
	pausedSampleInterval = 2 * time.Second
	// standbyRetryDelay follows a standby that has gained nothing because the sources were the limit.
	standbyRetryDelay = time.Minute
	// recallDelay is the wait of an append, beyond the round trips, from which its leader ends the standbys. It leaves them
	// most of the append's timeout for their tails.
	recallDelay = 250 * time.Millisecond
	// recallRetryDelay follows a standby that the leader has ended for a cause that the replica cannot see.
	recallRetryDelay = 10 * time.Second
)

// FillProgress describes the transfers to a node on which replicas lack history. The rates are in bytes per second.
type FillProgress struct {
	// IsDiskBusy means that the transfers wait for the local disk, rather than for their sources.
	IsDiskBusy bool
	// FillRate is that of the missing ranges, which have MissingBytes in all. TransferRate includes the snapshots.
	FillRate, TransferRate float64
	MissingBytes           uint64
	// WriteRate is the sum of the last results of OnFillProgress.
	WriteRate float64
	// EndByte is where the applied stream of this replica ends.
	EndByte uint64
}

type standbyState struct {
	isActive bool
	// isVoluntary means that the log is among the maxSpareStandbys busiest of those that lack history.
	isVoluntary bool
	// followingRate is FillProgress.FillRate at the start of the standby.
	followingRate float64
	// gainTime is when the transfers last outran the writers. usefulTime is when they last did so by followingRate, or kept
	// the disk busy.
	gainTime, usefulTime time.Duration
	retryTime            time.Duration
	// returnDeadline is when a replica whose standby has ended early stops waiting for its tail, and takes entries instead.
	returnDeadline time.Duration

	writes writeRateMeter
	// entryBytes is the mean size of the latest entries that the replica has sequenced, up to sampledIndex and sampledBytes.
	entryBytes                 float64
	sampledIndex, sampledBytes uint64
}

// OnFillProgress is called about twice a second while the replica has a missing range or a transfer. It returns the log's
// estimated write rate in bytes per second, or 0 if a standby of this replica is out of the question.
func (r *Replica) OnFillProgress(progress FillProgress) (writeRate float64) {
	if r.standby == nil && !r.hasMissingRange {
		return 0
	} else if r.standby == nil {
		r.standby = &standbyState{}
	}
	s, now := r.standby, r.host.Now()
	wasSpare := r.isSpareStandby()
	writeRate = r.measureWriteRate(now)
	// The sum is one call behind.
	progress.WriteRate = max(progress.WriteRate, writeRate)
	if s.isActive {
		if progress.TransferRate > progress.WriteRate {
			s.gainTime = now
		}
		if progress.IsDiskBusy || progress.TransferRate > progress.WriteRate+s.followingRate {
			s.usefulTime = now
		}
	} else {
		r.maybeBeginStandby(now, &progress, writeRate)
	}
	if r.awaitsHistory() {
		// The leader has only an estimate of the lag without it.
		r.recovery.importedByte = progress.EndByte
	}
	if wasSpare || s.isActive {
		r.core.ReportStatus()
	}
	if !r.mayStandBy() {
		return 0
	}
	return writeRate
}

func (r *Replica) measureWriteRate(now time.Duration) float64 {
	s := r.standby
	if totalBytes := r.state.TotalBytes(); r.sequencedIndex > s.sampledIndex && totalBytes >= s.sampledBytes {
		s.entryBytes = float64(totalBytes-s.sampledBytes) / float64(r.sequencedIndex-s.sampledIndex)
		s.sampledIndex, s.sampledBytes = r.sequencedIndex, totalBytes
	}
	if !r.recovery.isPaused || now-s.writes.time >= pausedSampleInterval {
		s.writes.recordSample(now, r.core.LeaderCommitIndex(), s.entryBytes)
	}
	return s.writes.bytesPerSecond
}

// maybeBeginStandby begins one if that would at least double the rate at which the node gains history.
func (r *Replica) maybeBeginStandby(now time.Duration, progress *FillProgress, writeRate float64) {
	s := r.standby
	isContended := progress.IsDiskBusy && progress.FillRate < progress.WriteRate &&
		float64(progress.MissingBytes) > progress.FillRate*minStandbyFillTime.Seconds()
	isVoluntary := writeRate*maxSpareStandbys >= progress.WriteRate
	isPaused := r.core.Recovery().TargetIndex > 0
	if isContended && r.hasMissingRange && (isPaused || (isVoluntary && now >= s.retryTime)) && r.mayStandBy() {
		s.isActive, s.isVoluntary, s.followingRate, s.gainTime, s.usefulTime = true, isVoluntary, progress.FillRate, now, now
	}
}

// mayStandBy reports whether the log commits just as well without the replica, which could return with a tail.
func (r *Replica) mayStandBy() bool { return !r.credit.isUrgent && r.hasHealthyPeersForStandby() }

// hasHealthyPeersForStandby is mayStandBy without the leader's opinion.
func (r *Replica) hasHealthyPeersForStandby() bool {
	configuration, _ := r.core.Configuration()
	isUnhealthyPeer := func(id ids.ReplicaID) bool {
		node := id.Node()
		// The verdict on a hung disk takes longer than appends can wait.
		return id != r.id && (r.host.GetHealth(node).State != health.Healthy || slices.Contains(r.suspectedNodes, node) ||
			!CanTakeOverInTime(r.getFsyncDelay(node)))
	}
	return !r.isLeader() && r.allowsTail() && !r.defersHistory() &&
		configuration.IsVoter(r.id) && !configuration.IsJoint() && !slices.ContainsFunc(configuration.Voters, isUnhealthyPeer)
}

// updateStandby ends the standby once the log may need the replica, or it has caught up, or its sources are too slow.
func (r *Replica) updateStandby(now time.Duration) {
	s := r.standby
	if s == nil {
		return
	}
	wasActive := s.isActive
	if !r.hasMissingRange && (!r.recovery.isPaused || !s.isActive) {
		r.standby = nil
	} else if s.isActive && !r.mayStandBy() {
		s.isActive, s.returnDeadline = false, now+reportedStallDuration
		if r.hasHealthyPeersForStandby() {
			s.retryTime = now + recallRetryDelay
		}
	} else if s.isActive && r.isDue(now, s.usefulTime+standbyGainTimeout) {
		s.isActive, s.retryTime = false, now+standbyRetryDelay
	}
	if s.returnDeadline != 0 && r.isDue(now, s.returnDeadline) {
		s.returnDeadline = 0
		r.core.ReportStatus()
	}
	if wasActive && !r.isOnStandby() {
		r.core.ReportStatus()
	} else if s.isActive {
		r.scheduleTick(now + speedCheckInterval)
	}
}

// isReturning reports whether the replica skips what it has missed on standby or on a slow disk. Its leader may not have paused it
// yet, and would then send up to a checkpoint interval of entries before any new one.
func (r *Replica) isReturning() bool {
	hasLeftStandby := r.standby != nil && r.standby.returnDeadline != 0 && !r.standby.isActive
	return (hasLeftStandby || (r.lag.isSkipping && r.credit.isUrgent)) && !r.isLeader() && r.allowsTail() && r.lacksCommittedEntry()
}

// planReturn returns the request for the tail of a replica that isReturning, or zero. The leader has committed its target.
func (r *Replica) planReturn() raft.SnapshotRequest {
	if !r.isReturning() {
		return raft.SnapshotRequest{}
	}
	return raft.SnapshotRequest{TargetIndex: r.core.LastIndex() + 1, Urgent: true}
}

// finishReturn follows the installation of a snapshot.
func (r *Replica) finishReturn() {
	r.lag = lagState{}
	if r.standby != nil {
		r.standby.returnDeadline = 0
	}
}

func (r *Replica) isOnStandby() bool { return r.standby != nil && r.standby.isActive }

// awaitsHistory reports whether the replica takes neither entries nor a snapshot until it has fetched its missing ranges.
func (r *Replica) awaitsHistory() bool { return r.isOnStandby() && r.hasMissingRange }

// isSpareStandby reports whether the replica would replace a lost voter in time, and its disk would then carry the log.
func (r *Replica) isSpareStandby() bool {
	return r.isOnStandby() && r.standby.isVoluntary && r.host.Now() < r.standby.gainTime+standbyGainTimeout
}

// observeStandbys lets appends wait for the tail of a standby as for a hand-over. It ends the standby if they wait long,
// because the other voters can be too slow without any verdict on their health, as behind a limited link.
func (r *Replica) observeStandbys(now time.Duration) {
	for _, follower := range r.getFollowers() {
		if !follower.Reachable || follower.Health != hintStandby {
			continue
		}
		r.leadership.standbyEndTime = now + reportedStallDuration
		if r.measureAppendWait(now) >= recallDelay+r.computeHandoverDelay() {
			r.core.SetUrgent(follower.ID, r.leadership.standbyEndTime)
			r.needsCoreFlush = true
		}
	}
}

// measureAppendWait returns for how long the oldest append has waited for the followers.
func (r *Replica) measureAppendWait(now time.Duration) (wait time.Duration) {
	if pending := &r.proposals.pending; pending.length > 0 {
		wait = now - pending.get(0).time
	}
	if waiting := &r.admission.waiting; waiting.length > 0 && r.admission.waitRefusal.cause == CauseQuorumCredit {
		wait = max(wait, now-waiting.get(0).arrivalTime)
	}
	return wait
}
