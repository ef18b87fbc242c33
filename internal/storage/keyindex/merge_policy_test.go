package keyindex

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// policyResult describes the second of two windows.
type policyResult struct {
	meanFileCount, writesPerKey, maxStoredWindows float64
	maxFileCount                                  int
}

// simulatePolicy seals sealCount segments in each window, and merges and expires only the files' descriptions.
func simulatePolicy(sealCount int, pickKeyCount func() uint64) (result policyResult) {
	windowSeconds := int(testWindow / time.Second)
	var files []mergeCandidate
	var sealedKeyCount, writtenKeyCount uint64
	for index := range 2 * sealCount {
		if index == sealCount {
			result = policyResult{}
			sealedKeyCount, writtenKeyCount = 0, 0
		}
		nowSeconds := index * windowSeconds / sealCount
		sealed := mergeCandidate{
			&file{identity: identity{Range: Range{uint64(index), uint64(index + 1)}}},
			&footer{keyCount: pickKeyCount(), lastKey: sequencer.Key{TimeSeconds: uint32(nowSeconds)}},
		}
		sealedKeyCount += sealed.keyCount
		writtenKeyCount += sealed.keyCount
		files = append(files, sealed)
		for inputs := planMerge(files, testWindow); inputs != nil; inputs = planMerge(files, testWindow) {
			merged := inputs[0]
			for _, input := range inputs[1:] {
				merged.file.End = input.file.End
				merged.keyCount += input.keyCount
				merged.lastKey = input.lastKey
			}
			writtenKeyCount += merged.keyCount
			start := slices.Index(files, merged)
			files = slices.Delete(files, start+1, start+len(inputs))
		}
		files = slices.DeleteFunc(files, func(c mergeCandidate) bool { return int(c.lastKey.TimeSeconds)+windowSeconds <= nowSeconds })
		result.meanFileCount += float64(len(files)) / float64(sealCount)
		result.maxFileCount = max(result.maxFileCount, len(files))
		result.maxStoredWindows = max(result.maxStoredWindows, float64(index+1-int(files[0].file.Start))/float64(sealCount))
	}
	result.writesPerKey = float64(writtenKeyCount) / float64(sealedKeyCount)
	return result
}

func TestMergePolicyBoundsFilesRewritesAndExpiry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, pickKeyCount := range map[string]func() uint64{
		"even":   func() uint64 { return 62_500 },
		"uneven": func() uint64 { return 1 << random.IntN(17) },
	} {
		for _, sealCount := range []int{24, 400, 6400} {
			result := simulatePolicy(sealCount, pickKeyCount)
			t.Logf("sizes=%s sealCount=%d: %+v", name, sealCount, result)
			require.LessOrEqual(t, result.maxFileCount, 26)
			require.Less(t, result.writesPerKey, 8.0)
			require.LessOrEqual(t, result.maxStoredWindows, 1.125)
		}
	}
}

func TestBacklogIsMergedInBoundedSteps(t *testing.T) {
	var files []mergeCandidate
	for index := range uint64(40) {
		files = append(files, mergeCandidate{&file{identity: identity{Range: Range{index, index + 1}}}, &footer{keyCount: 1 + max(index, 25) - min(index, 25)}})
	}
	require.Equal(t, files[17:33], planMerge(files, testWindow))
}
