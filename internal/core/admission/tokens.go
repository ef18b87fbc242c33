package admission

// tokenBucketCount is the number of tokens that a Controller tells apart. Two whose names collide have one share.
const tokenBucketCount = 1 << 12

// tokenTable holds the admitted bytes of each token.
type tokenTable struct {
	heldBytes [tokenBucketCount]int64
	// holderCount is the number of elements of heldBytes that are not 0.
	holderCount int64
}

// findTokenBucket is the FNV-1a hash of name. hash/fnv would allocate.
func findTokenBucket(name string) uint16 {
	hash := uint32(2166136261)
	for index := range len(name) {
		hash = (hash ^ uint32(name[index])) * 16777619
	}
	return uint16(hash % tokenBucketCount)
}

func (t *tokenTable) addBytes(bucket uint16, deltaBytes int64) {
	if t.heldBytes[bucket] != 0 {
		t.holderCount--
	}
	t.heldBytes[bucket] += deltaBytes
	if t.heldBytes[bucket] != 0 {
		t.holderCount++
	}
}

// computeUnusedShare returns what a token lacks of an equal part of limitBytes. That is 0 if it competes with no other.
func (t *tokenTable) computeUnusedShare(bucket uint16, limitBytes int64) int64 {
	otherCount := t.holderCount
	if t.heldBytes[bucket] != 0 {
		otherCount--
	}
	if otherCount == 0 {
		return 0
	}
	return max(limitBytes/(otherCount+1)-t.heldBytes[bucket], 0)
}
