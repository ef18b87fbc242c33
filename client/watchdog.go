package client

// This file decides when a node counts as silent. A session is watched only while something waits for the node,
// so an idle connection costs no timer and almost no messages.

import (
	"context"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// watchdogTicksPerTimeout is the resolution of the silence timeout.
	watchdogTicksPerTimeout = 10
	// probeTicks is the silence after which the session asks for a heartbeat.
	probeTicks = 2
)

func (s *session) getWatchdogInterval() time.Duration {
	return s.node.client.config.silenceTimeout / watchdogTicksPerTimeout
}

// beginCall keeps the session watched until endCall, so that a call fails when its node becomes silent.
func (s *session) beginCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	s.startWatchdog()
}

func (s *session) endCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount--
}

// startWatchdog needs the mutex.
func (s *session) startWatchdog() {
	if !s.isWatched {
		s.isWatched = true
		s.watchdogTicker.Reset(s.getWatchdogInterval())
	}
}

// runWatchdog counts ticks instead of reading the clock, so that a pause of this process is not mistaken for
// silence of the node.
func (s *session) runWatchdog(ctx context.Context, cancel context.CancelCauseFunc) {
	interval := s.getWatchdogInterval()
	silence, timeout := time.Duration(0), max(connectTimeout, s.node.client.config.silenceTimeout)
	for isConnected := false; silence < timeout; {
		select {
		case <-ctx.Done():
			return
		case <-s.watchdogTicker.C:
		}
		silence += interval
		if s.heard.Swap(false) {
			silence, timeout, isConnected = 0, s.node.client.config.silenceTimeout, true
		}
		if isConnected && s.handleTick(silence == probeTicks*interval) {
			silence = 0
		}
	}
	cancel(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%s: silent for %v", s.node.address, timeout))
}

// handleTick stops the ticker if nothing waits for the node and it owes no heartbeat.
func (s *session) handleTick(needsProbe bool) (isIdle bool) {
	now := s.node.client.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attempts.removeExpired(now)
	if s.attempts.isEmpty() && s.callCount == 0 && !s.isProbing {
		s.isWatched = false
		s.watchdogTicker.Stop()
		return true
	}
	if needsProbe {
		s.isProbing, s.needsProbe = true, true
		s.wakeup.notify()
	}
	return false
}
