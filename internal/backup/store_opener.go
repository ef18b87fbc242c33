package backup

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// StoreOpener has a node's means to reach its own object store, and the source of a restore.
type StoreOpener struct {
	// URL is that of the node's own store, or empty.
	URL string
	// IsDisabled means that the operator has ended the backup, so a missing URL is no problem.
	IsDisabled bool
	// Endpoint applies to every bucket, so a restore cannot make the node send its credentials to another server.
	Endpoint string
	FS       vfs.FS
	Network  socket.Network
	AWS      AWS
	// Keyring and AllowsPlaintext are those of envelope.Options.
	Keyring         *envelope.Keyring
	AllowsPlaintext bool
	// RestoreWindow is how long every past state stays restorable.
	RestoreWindow time.Duration
	// MaxRequests is that of objectstore.Options, for all stores of the node together.
	MaxRequests int

	pool objectstore.Pool
}

// CheckSettings fails if URL is invalid, or lacks a region or credentials. It sends no request.
func (o *StoreOpener) CheckSettings(ctx context.Context) error {
	store, err := o.openStore(ctx, o.URL, objectstore.ReadOnly)
	if err == nil {
		store.Close()
	}
	return err
}

func (o *StoreOpener) openStore(ctx context.Context, url string, access objectstore.Access) (objectstore.Store, error) {
	endpoint := o.Endpoint
	if strings.HasPrefix(strings.ToLower(url), "file:") {
		endpoint = ""
	}
	location, err := objectstore.ParseLocation(url, endpoint)
	if err != nil {
		return nil, err
	}
	if location.Bucket != "" && o.AWS.Credentials != nil {
		if _, err := o.AWS.Credentials.Retrieve(ctx); err != nil {
			return nil, cmp.Or(errors.Unwrap(err), err) // The cache adds a prefix.
		}
	}
	return objectstore.OpenContext(ctx, location, objectstore.Options{
		Access: access, FileSystem: o.FS, Network: o.Network, Credentials: o.AWS.Credentials, Region: o.AWS.Region,
		Pool: &o.pool, MaxRequests: o.MaxRequests,
	})
}

// readAheadCount makes a reader of frames hold about readerBytes.
const (
	readAheadCount = 2
	readerBytes    = 2 * (readAheadCount + 1) * bucket.ChunkBytes
)

func (o *StoreOpener) getEnvelopeOptions() envelope.Options {
	return envelope.Options{
		Keyring: o.Keyring, AllowsPlaintext: o.AllowsPlaintext, RequestBytes: bucket.ChunkBytes, ReadAheadCount: readAheadCount,
	}
}
