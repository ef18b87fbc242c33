package envelope

import (
	"cmp"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// MinBlockBytes and MaxBlockBytes bound the content of a block, and so the memory into which one can expand.
	MinBlockBytes = 1 << 10
	MaxBlockBytes = 4 << 20
	// DefaultBlockBytes is chosen in journal/object-store.md.
	DefaultBlockBytes = 64 << 10
	// MaxBlockCount bounds an index to 1 MiB.
	MaxBlockCount = 1 << 18
)

// Options configures writers and readers. The zero value permits neither: it needs Keyring or AllowsPlaintext.
type Options struct {
	// Keyring encrypts new objects, unless it is nil.
	Keyring *Keyring
	// AllowsPlaintext permits writing without a Keyring, and reading objects that were written so. Their checksums
	// detect accidents, but anybody who can write to the store can forge them.
	AllowsPlaintext bool
	// BlockBytes is the content of each block of a new object but the last. The default is DefaultBlockBytes.
	BlockBytes int
	// RequestBytes is the content that a Reader fetches with one request, rounded to blocks. The default is 4 MiB.
	RequestBytes int
	// ReadAheadCount is the most requests that a Reader has in progress or buffered, besides the one whose content it is
	// returning. The default is 8.
	ReadAheadCount int
}

func (o Options) applyDefaults() (Options, error) {
	o.BlockBytes = cmp.Or(o.BlockBytes, DefaultBlockBytes)
	o.RequestBytes = cmp.Or(o.RequestBytes, 4<<20)
	o.ReadAheadCount = cmp.Or(o.ReadAheadCount, 8)
	if o.BlockBytes < MinBlockBytes || o.BlockBytes > MaxBlockBytes {
		return o, fmt.Errorf("%w: BlockBytes=%d must be from %d to %d", objectstore.ErrInvalidArgument, o.BlockBytes, MinBlockBytes, MaxBlockBytes)
	}
	if o.RequestBytes < 0 || o.ReadAheadCount < 0 {
		return o, fmt.Errorf("%w: RequestBytes=%d and ReadAheadCount=%d must not be negative", objectstore.ErrInvalidArgument, o.RequestBytes, o.ReadAheadCount)
	}
	return o, nil
}
