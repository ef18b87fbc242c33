package weirv1

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

const (
	// minPoolExponent puts the smallest buffer above the size up to which gRPC does not return one.
	minPoolExponent, maxPoolExponent = 11, 23
	// Each power of two is divided into 1<<stepBits size classes, so at most a fifth of a buffer is unused.
	stepBits = 2
)

// BufferPool holds the buffers of encoded messages and received frames. gRPC's default pool has no size between
// 32 KiB and 1 MiB, and clears the whole buffer at each use. This one returns buffers with their old contents.
var BufferPool mem.BufferPool = &bufferPool{}

type bufferPool struct {
	classes [(maxPoolExponent-minPoolExponent)<<stepBits + 1]sync.Pool
}

// findSizeClass returns the index and the capacity of the smallest class that holds length bytes.
func findSizeClass(length int) (index, capacity int) {
	last := max(length, 1<<minPoolExponent) - 1
	shift := bits.Len(uint(last)) - 1 - stepBits
	stepCount := last>>shift + 1
	return (shift+stepBits-minPoolExponent-1)<<stepBits + stepCount, stepCount << shift
}

func (p *bufferPool) Get(length int) *[]byte {
	index, capacity := findSizeClass(length)
	if index >= len(p.classes) {
		capacity = length
	} else if buffer, found := p.classes[index].Get().(*[]byte); found {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, capacity))
}

func (p *bufferPool) Put(buffer *[]byte) {
	if index, capacity := findSizeClass(cap(*buffer)); index < len(p.classes) && capacity == cap(*buffer) {
		p.classes[index].Put(buffer)
	}
}
