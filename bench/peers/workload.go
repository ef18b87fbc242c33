package main

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// appendID is a step's index in the upper bits, and the append's number within the step in the lower bits.
type appendID uint64

const (
	appendNumberBits = 40
	appendIDBytes    = 8
)

func newAppendID(stepIndex, number int) appendID {
	return appendID(stepIndex<<appendNumberBits | number)
}

func (id appendID) split() (stepIndex, number int) {
	return int(id >> appendNumberBits), int(id & (1<<appendNumberBits - 1))
}

// workload derives each append's log and value from its ID.
type workload struct {
	seed uint64
	// cumulativeWeights is the Zipf distribution function over the logs, not normalized.
	cumulativeWeights []float64
}

func newWorkload(logCount int, zipfExponent float64) *workload {
	w := &workload{seed: rand.Uint64()}
	total := 0.0
	for logIndex := range logCount {
		total += math.Pow(float64(logIndex+1), -zipfExponent)
		w.cumulativeWeights = append(w.cumulativeWeights, total)
	}
	return w
}

func (w *workload) newSource(id appendID) (source rand.PCG) {
	source.Seed(w.seed, uint64(id)*0x9e3779b97f4a7c15)
	return source
}

// selectLog assigns the warm-up step's appends to the logs in rotation, and the others by Zipf.
func (w *workload) selectLog(id appendID) int {
	logCount := len(w.cumulativeWeights)
	if stepIndex, number := id.split(); stepIndex == warmUpStepIndex {
		return number % logCount
	}
	source := w.newSource(id)
	logIndex, _ := slices.BinarySearch(w.cumulativeWeights,
		float64(source.Uint64()>>11)/(1<<53)*w.cumulativeWeights[logCount-1])
	return logIndex
}

// fillValue writes id and then incompressible bytes.
func (w *workload) fillValue(value []byte, id appendID) {
	binary.LittleEndian.PutUint64(value, uint64(id))
	source := w.newSource(id)
	for value = value[appendIDBytes:]; len(value) >= 8; value = value[8:] {
		binary.LittleEndian.PutUint64(value, source.Uint64())
	}
	clear(value)
}
