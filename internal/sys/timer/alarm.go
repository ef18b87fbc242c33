package timer

import (
	"sync"
	"time"
)

// Alarm wakes one goroutine at a time that any goroutine sets, as precisely as Sleep. Setting it wakes no thread.
type Alarm struct {
	// precise is nil in virtual time, and if the kernel has no such timer. fallback then expires instead.
	precise  *kernelTimer
	fallback *time.Timer
	closed   chan struct{}

	mutex sync.Mutex
	// wakeTime is zero unless the alarm is set.
	wakeTime time.Time
}

// NewAlarm returns an alarm that is not set. The caller must close it.
func NewAlarm() *Alarm {
	a := &Alarm{fallback: time.NewTimer(time.Hour), closed: make(chan struct{})}
	a.fallback.Stop()
	if !IsVirtual(time.Now()) {
		a.precise = newKernelTimer()
	}
	return a
}

// Set replaces the time at which Wait returns. It never blocks.
func (a *Alarm) Set(wakeTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.wakeTime = wakeTime
	if a.precise != nil {
		a.precise.set(time.Until(wakeTime))
	} else {
		a.fallback.Reset(time.Until(wakeTime))
	}
}

// Wait returns true once the time of the latest Set has come, and false after Close. Its calls must not overlap.
func (a *Alarm) Wait() bool {
	if a.precise != nil {
		return a.precise.waitUntil(a.takeExpiry)
	}
	select {
	case <-a.fallback.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *Alarm) takeExpiry(uintptr) (isExpired bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isExpired = !a.wakeTime.IsZero() && time.Until(a.wakeTime) <= 0
	if isExpired {
		a.wakeTime = time.Time{}
	}
	return isExpired
}

// Close ends Wait. It may be called once.
func (a *Alarm) Close() {
	close(a.closed)
	a.fallback.Stop()
	if a.precise != nil {
		a.precise.close()
	}
}
