package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// refreshInterval limits how often one log's route is fetched while calls to it fail.
const refreshInterval = 200 * time.Millisecond

// route tracks the replicas and the presumed leader of one log.
type route struct {
	client *Client
	log    string
	// fencingTokens maps a cursor's name to the token from its latest update.
	fencingTokens   sync.Map
	cursorProducers cursorProducers

	mutex sync.Mutex
	logID uint64
	// isLogGone means that a node with a current catalog has denied that the name has logID.
	isLogGone bool
	replicas  []*node
	leader    *node
	// hintExpiry is the silence timeout after a node last named leader.
	hintExpiry time.Duration
	// nextBypassTime is the time before which no append bypasses the entry node.
	nextBypassTime time.Duration
	// calls maps each unary call or tail in progress to its recipient.
	calls map[*context.CancelCauseFunc]*node
	// recoveryGeneration is the highest that any node has reported for logID.
	recoveryGeneration uint32
	// catalogHistoryID is the highest that a lookup has reported. undoneGeneration is the last that its rise has removed.
	catalogHistoryID uint64
	undoneGeneration uint32
	readHistory      readHistory
	// nextReplica is the index in replicas of the next node to try without a hint.
	nextReplica int
	refreshing  bool
	// lookupFailure is the result of the latest lookup, which began at lookupTime.
	lookupFailure *weirv1.Error
	lookupTime    time.Duration
}

// target is where to send a request.
type target struct {
	session            *session
	logID              uint64
	recoveryGeneration uint32
}

// selectTarget returns the presumed leader, or else any live replica, without blocking. A caller that
// gets a temporary failure asks again after a backoff. A permanent failure holds for the requests that
// began by validUntil, such as a lookup that says that the log did not exist at that time.
func (r *route) selectTarget(
	startTime time.Duration,
) (selected target, failure *weirv1.Error, validUntil time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.replicas) == 0 {
		if isPermanent(r.lookupFailure) && startTime <= r.lookupTime {
			return target{}, r.lookupFailure, r.lookupTime
		}
		r.requestRefresh()
		if r.lookupFailure != nil && !isPermanent(r.lookupFailure) {
			return target{}, r.lookupFailure, 0
		}
		return target{}, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no route to log %q yet", r.log), 0
	}
	for range len(r.replicas) + 1 {
		if live := r.leader.getLeaderSession(); live != nil {
			return target{session: live, logID: r.logID, recoveryGeneration: r.recoveryGeneration}, nil, 0
		}
		failure = r.leader.describeOutage()
		if r.leader.lastFailure.Load() == nil && r.client.getTime() < r.hintExpiry {
			return target{}, failure, 0 // Its first connection is under way, and a follower would only name it again.
		}
		r.rotateLeader()
	}
	r.maybeRequestRefresh()
	return target{}, failure, r.client.getTime()
}

// recordFailure moves the presumed leader away from the node of carrier, to leaderAddress if that is not empty.
// It returns true if leaderAddress names another node, with which the client has a session.
func (r *route) recordFailure(carrier *session, leaderAddress string, failureCount int) (isRedirected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isRedirected = r.updateLeader(carrier, leaderAddress) == leaderNamed && r.leader.getLeaderSession() != nil
	// One failure is routine. More suggest that the replicas have moved or that the log is gone, unless one leads.
	namesReplica := slices.ContainsFunc(r.replicas, func(replica *node) bool { return replica.address == leaderAddress })
	if failureCount > 1 && !namesReplica {
		r.maybeRequestRefresh()
	}
	return isRedirected
}

// leaderUpdate is the effect of a failure on the presumed leader.
type leaderUpdate uint8

const (
	leaderUnchanged leaderUpdate = iota
	// leaderNamed means that the failure has named another node, and leaderGuessed that the next replica is presumed.
	leaderNamed
	leaderGuessed
)

// updateLeader applies a failure on carrier, which is a direct or an entry session. It requires r.mutex.
func (r *route) updateLeader(carrier *session, leaderAddress string) leaderUpdate {
	switch {
	case len(r.replicas) == 0, errors.Is(context.Cause(carrier.lifetime), errPathChanged):
		return leaderUnchanged
	case leaderAddress != "" && leaderAddress != carrier.node.address:
		r.followHint(leaderAddress)
		return leaderNamed
	case r.leader == carrier.node:
		r.rotateLeader()
		return leaderGuessed
	default:
		return leaderUnchanged
	}
}

func (r *route) followHint(leaderAddress string) {
	r.leader = r.client.getNode(leaderAddress)
	r.hintExpiry = r.client.getTime() + r.client.config.silenceTimeout
}

// findCertificateFailure returns the refusal of the certificate of a node that the log may need, or nil.
func (r *route) findCertificateFailure() *weirv1.Error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	candidates := r.replicas
	if len(candidates) == 0 {
		candidates = r.client.listNodes()
	}
	for _, candidate := range candidates {
		if failure := candidate.getCertificateFailure(); failure != nil {
			return failure
		}
	}
	return nil
}

// newTimeoutError names a refused certificate in place of lastFailure, which is then usually a redirect to that node.
func (r *route) newTimeoutError(reason error, lastFailure *weirv1.Error) error {
	return newTimeoutError(reason, cmp.Or(r.findCertificateFailure(), lastFailure))
}

func (r *route) getLogID() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.logID
}

// discardLog makes the next selectTarget wait for a lookup if the route still leads to logID, which does not exist.
func (r *route) discardLog(logID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.logID == logID {
		r.isLogGone = true
		r.replicas = nil
		r.leader = nil
	}
}

// rotateLeader presumes the next replica to be the leader. It skips late ones only if another has a timely session.
func (r *route) rotateLeader() {
	previous := r.leader
	r.hintExpiry = 0
	hasTimelyReplica := slices.ContainsFunc(r.replicas, func(replica *node) bool {
		return replica != previous && replica.session.Load() != nil && !replica.isLate()
	})
	for range r.replicas {
		r.nextReplica %= len(r.replicas)
		candidate := r.replicas[r.nextReplica]
		r.nextReplica++
		if candidate != previous && (!hasTimelyReplica || !candidate.isLate()) {
			r.leader = candidate
			return
		}
	}
}

func (r *route) maybeRequestRefresh() {
	if r.client.getTime()-r.lookupTime >= refreshInterval {
		r.requestRefresh()
	}
}

func (r *route) requestRefresh() {
	if !r.refreshing {
		r.refreshing = true
		r.client.resolver.local.enqueueRoute(r)
	}
}

// applyLookup stores the result of a lookup that began at lookupTime. It returns false if the node failed temporarily
// or is known to be out of date.
func (r *route) applyLookup(result *weirv1.Route, lookupTime time.Duration) (isAnswered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refreshing = false
	r.lookupFailure = result.Error
	r.lookupTime = lookupTime
	if isPermanent(result.Error) {
		r.isLogGone = r.isLogGone || result.Error.Code == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND
		r.replicas = nil
		r.leader = nil
	}
	// Log IDs increase within a cluster, so a lower one comes from a node whose catalog is out of date.
	if result.Error != nil || len(result.ReplicaAddresses) == 0 || (result.LogId < r.logID && !r.isLogGone) {
		return isPermanent(result.Error)
	}
	isAnswered = !r.isLogGone || result.LogId > r.logID
	r.isLogGone = false
	r.followCatalogHistory(result)
	if result.LogId != r.logID ||
		selectGeneration(r.recoveryGeneration, result.RecoveryGeneration) != r.recoveryGeneration {
		r.recoveryGeneration = result.RecoveryGeneration
		r.leader = nil
	}
	r.replicas = r.replicas[:0]
	for _, address := range result.ReplicaAddresses {
		r.replicas = append(r.replicas, r.client.getNode(address))
	}
	for _, replica := range r.replicas {
		for _, other := range r.replicas {
			if other != replica {
				replica.alternatives.LoadOrStore(other, nil)
			}
		}
	}
	if result.LogId != r.logID {
		r.client.logNames.Delete(r.logID)
		r.client.logNames.Store(result.LogId, r.log)
	}
	if r.leader == nil || result.LogId != r.logID {
		r.logID = result.LogId
		r.leader = r.replicas[0]
		if result.LeaderAddress != "" {
			r.followHint(result.LeaderAddress)
		}
	}
	return isAnswered
}
