package objectstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// Access limits what a Store may change.
type Access uint8

const (
	// ReadOnly changes nothing: Put and Delete return ErrDenied. A restore opens its source so.
	ReadOnly Access = iota
	// ReadWrite permits Put and Delete in a store that exists.
	ReadWrite
	// Create is ReadWrite, and creates a missing directory. It is only for a cluster that has recorded no Identity yet,
	// because an unmounted directory looks like a missing one. A bucket is never created.
	Create
)

// Options configures Open.
type Options struct {
	Access Access

	// FileSystem is required for a directory. It must support hard links.
	FileSystem vfs.FS

	// Network and Credentials are required for a bucket. This package never searches for credentials.
	Network     socket.Network
	Credentials aws.CredentialsProvider
	// Region is required for AWS. With an endpoint it defaults to us-east-1.
	Region string
	// TLSConfig may be nil, for the system's certificate authorities.
	TLSConfig *tls.Config

	// Pool may be nil, for a store that shares nothing.
	Pool *Pool
	// MaxRequests limits the concurrent requests in Pool. The default is DefaultMaxRequests.
	MaxRequests int

	// AttemptTimeout limits a dial, and the time for which a request makes no progress. The default is 10 s. A put gets one more
	// second per MiB in a bucket, and per 64 KiB in a directory.
	AttemptTimeout time.Duration
	// MaxAttempts limits the requests of one operation on a bucket. The default is 5. With ReadOnly, a throttled request is repeated
	// beyond that for as long as the store has answered another within AttemptTimeout.
	MaxAttempts int
	// InitialBackoff is the longest wait before the second attempt. It doubles up to 5 s. The default is 100 ms.
	InitialBackoff time.Duration
}

// Open returns the store at location. A missing bucket or directory gives ErrNoStore in each operation, not here.
func Open(location Location, options Options) (Store, error) {
	return OpenContext(context.Background(), location, options)
}

// OpenContext is Open, but ctx can end the preparation of a directory.
func OpenContext(ctx context.Context, location Location, options Options) (Store, error) {
	options.Pool = cmp.Or(options.Pool, &Pool{})
	options.MaxRequests = cmp.Or(options.MaxRequests, DefaultMaxRequests)
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, 10*time.Second)
	options.MaxAttempts = cmp.Or(options.MaxAttempts, 5)
	options.InitialBackoff = cmp.Or(options.InitialBackoff, 100*time.Millisecond)
	if options.AttemptTimeout < 0 || options.MaxAttempts < 0 || options.InitialBackoff < 0 || options.MaxRequests < 0 {
		return nil, fmt.Errorf("%w: AttemptTimeout=%v, MaxAttempts=%d, InitialBackoff=%v and MaxRequests=%d must not be negative",
			ErrInvalidArgument, options.AttemptTimeout, options.MaxAttempts, options.InitialBackoff, options.MaxRequests)
	}
	store := &client{location: location, options: options, limit: options.Pool.getLimit(location, options)}
	var err error
	switch {
	case location.Bucket != "":
		store.backend, err = newS3Backend(location, options)
	case location.Directory != "":
		err = store.openDirectory(ctx)
	default:
		err = fmt.Errorf("%w: location has neither a bucket nor a directory", ErrInvalidArgument)
	}
	if err != nil {
		return nil, store.describeError("open", "", err)
	}
	return store, nil
}

func (c *client) openDirectory(ctx context.Context) error {
	directory, err := newDirectoryBackend(c.location.Directory, c.options)
	if err != nil {
		return err
	}
	c.backend = directory
	if c.options.Access != ReadOnly {
		_, err = runAttempt(ctx, c, 0, func(ctx context.Context) (any, error) { return nil, directory.prepareWrites(ctx, c.options.Access) })
	}
	return err
}
