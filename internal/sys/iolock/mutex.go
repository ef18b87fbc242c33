// Package iolock provides the mutex for critical sections that wait for a disk, a network or a timer.
//
// Under testing/synctest, virtual time does not advance while a goroutine waits for a sync.Mutex, so a holder that
// waits for a simulated disk would never continue. The waiters of this mutex block on a channel instead.
package iolock

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"
)

// writerWeight is the whole capacity of the semaphore. A reader takes 1.
const writerWeight = math.MaxInt32

// Mutex is a reader-writer lock that serves its waiters in order. The zero value is unlocked.
type Mutex struct {
	initialize sync.Once
	semaphore  *semaphore.Weighted
}

func (m *Mutex) getSemaphore() *semaphore.Weighted {
	m.initialize.Do(func() { m.semaphore = semaphore.NewWeighted(writerWeight) })
	return m.semaphore
}

func (m *Mutex) acquireWeight(weight int64) {
	_ = m.getSemaphore().Acquire(context.Background(), weight) // It fails only when the context ends.
}

// Lock locks m for writing.
func (m *Mutex) Lock() { m.acquireWeight(writerWeight) }

// TryLock locks m for writing if that needs no wait.
func (m *Mutex) TryLock() bool { return m.getSemaphore().TryAcquire(writerWeight) }

// Unlock undoes Lock or TryLock.
func (m *Mutex) Unlock() { m.semaphore.Release(writerWeight) }

// RLock locks m for reading.
func (m *Mutex) RLock() { m.acquireWeight(1) }

// RUnlock undoes RLock.
func (m *Mutex) RUnlock() { m.semaphore.Release(1) }
