package keyindex

import (
	"math/bits"
	"time"
)

const (
	// periodsPerWindow is the number of time periods into which a window is divided. No merge joins files of two periods, so expiry,
	// which removes whole files, is late by about one period.
	periodsPerWindow = 8
	// mergeFileCount files of a size class make one of the next class.
	mergeFileCount = 4
	// maxMergeFileCount bounds the buffers and handles of a merge.
	maxMergeFileCount = 16
)

// mergeCandidate is an undamaged file.
type mergeCandidate struct {
	file *file
	*footer
}

// getSizeClass is 0 for a file of about one block, and rises by one with each factor of mergeFileCount.
func (c mergeCandidate) getSizeClass() int { return (bits.Len64(c.keyCount/128) + 1) / 2 }

// planMerge returns neighbours without a gap that should become one file, or nil. candidates is sorted by start.
//
// A file belongs to the period of its last key, and one without keys to that of its predecessor. The files of a period that has
// ended become one. Those of the current period merge by size class.
func planMerge(candidates []mergeCandidate, window time.Duration) []mergeCandidate {
	periodSeconds := max(int64(window/time.Second)/periodsPerWindow, 1)
	getPeriod := func(c mergeCandidate) int64 { return int64(c.lastKey.TimeSeconds) / periodSeconds }
	for len(candidates) > 0 {
		count := 1
		for count < len(candidates) && candidates[count].file.Start <= candidates[count-1].file.End &&
			(candidates[count].keyCount == 0 || getPeriod(candidates[count]) == getPeriod(candidates[0])) {
			count++
		}
		inputs := candidates[:count]
		candidates = candidates[count:]
		if len(candidates) == 0 {
			inputs = findFullSizeClass(inputs)
		}
		if len(inputs) > 1 {
			return limitInputs(inputs)
		}
	}
	return nil
}

// findFullSizeClass counts a file to the highest class among itself and the later files. So uneven sizes cannot keep the files of a
// class apart, and fewer than mergeFileCount remain in each class.
func findFullSizeClass(candidates []mergeCandidate) []mergeCandidate {
	for len(candidates) > 0 {
		lastIndex := 0
		for index, candidate := range candidates {
			if candidate.getSizeClass() >= candidates[lastIndex].getSizeClass() {
				lastIndex = index
			}
		}
		if lastIndex+1 >= mergeFileCount {
			return candidates[:lastIndex+1]
		}
		candidates = candidates[lastIndex+1:]
	}
	return nil
}

// limitInputs returns the maxMergeFileCount neighbours with the fewest keys, so that a backlog is not rewritten for each of them.
func limitInputs(inputs []mergeCandidate) []mergeCandidate {
	count := min(len(inputs), maxMergeFileCount)
	var bestStart int
	var difference, bestDifference int64
	for start := 1; start+count <= len(inputs); start++ {
		difference += int64(inputs[start+count-1].keyCount) - int64(inputs[start-1].keyCount)
		if difference < bestDifference {
			bestStart = start
			bestDifference = difference
		}
	}
	return inputs[bestStart:][:count]
}
