//go:build linux

package main

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// phase is a part of the verified load, in the order of the schedule.
type phase int

const (
	phaseColdStart phase = iota
	phaseSteady
	phaseSlowNode
	phaseTwoFaults
	phaseRepair
	phaseZoneLoss
	phaseZoneReturn
	phasePublisherRestart
	phaseRollingRestart
	// phaseCount begins when the verified load ends.
	phaseCount
)

var phaseNames = [phaseCount]string{
	"publishers start", "steady", "one node slow", "one slow, one lost", "lost node repaired", "zone lost", "zone returns",
	"publishers restart", "rolling restart",
}

const (
	transitionDuration = 10 * time.Second
	// finalLoadDuration is that of the load under which the cluster is destroyed.
	finalLoadDuration = 20 * time.Second
	// generatorLead is the time that a generator gets to find its logs.
	generatorLead = 25 * time.Second
)

func (s *scenario) getDuration(p phase) time.Duration {
	switch p {
	case phaseSteady, phaseTwoFaults, phaseZoneLoss:
		return s.phaseDuration
	case phaseRepair:
		return s.repairDuration
	case phaseZoneReturn:
		return s.phaseDuration / 2
	case phaseRollingRestart:
		return time.Duration(len(s.nodeHosts)) * s.restartInterval
	default:
		return transitionDuration
	}
}

// getOffset returns the time from the start of the load to that of p.
func (s *scenario) getOffset(p phase) (offset time.Duration) {
	for earlier := range p {
		offset += s.getDuration(earlier)
	}
	return offset
}

func (s *scenario) getStartTime(p phase) time.Time {
	return s.startTime.Add(s.preparation + generatorLead + s.getOffset(p))
}

// getRestartTime orders the restarts by zone, so that two that overlap hit no log twice.
func (s *scenario) getRestartTime(nodeIndex int) time.Time {
	position := nodeIndex%zoneCount*len(s.nodeHosts)/zoneCount + nodeIndex/zoneCount
	return s.getStartTime(phaseRollingRestart).Add(time.Duration(position) * s.restartInterval)
}

func (s *scenario) getFinalLoadTime() time.Time {
	return s.getStartTime(phaseCount).Add(s.verification + generatorLead)
}

func (s *scenario) getDestructionTime() time.Time { return s.getFinalLoadTime().Add(finalLoadDuration) }

// getReplacementTime is when the nodes of the new cluster start.
func (s *scenario) getReplacementTime() time.Time {
	return s.getDestructionTime().Add(transitionDuration)
}

// step is an action that is due at a time.
type step struct {
	dueTime time.Time
	run     func() error
}

// runSteps runs steps in turn, each once it is due.
func runSteps(ctx context.Context, steps ...step) error {
	for _, next := range steps {
		if !timer.WaitUntil(ctx, next.dueTime) {
			return ctx.Err()
		}
		if err := next.run(); err != nil {
			return err
		}
	}
	return nil
}
