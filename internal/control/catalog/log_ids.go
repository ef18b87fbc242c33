package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/saltmarsh/weir/internal/ids"
)

// logIDBits keeps an ID exact as a JSON number.
const logIDBits = 53

// DeriveFirstLogID returns the ID of a new cluster's first user log. It has 51 random bits, so that an ID which a
// client has cached names no log of another cluster at the same address. At least 2^31 IDs follow it before the
// counter overflows.
func DeriveFirstLogID(clusterID string) ids.LogID {
	hash := sha256.Sum256([]byte(clusterID))
	id := ids.LogID(binary.BigEndian.Uint64(hash[:]) >> (64 - logIDBits))
	return (id | 1<<(logIDBits-1)) &^ (1 << (ids.LogCounterBits - 1))
}

// IsForeignLog reports whether id is that of a user log of another cluster.
func (s *State) IsForeignLog(id ids.LogID) bool {
	return !ids.IsSameCluster(id, s.NextLogID)
}
