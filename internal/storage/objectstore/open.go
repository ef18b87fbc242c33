package objectstore

import (
	"cmp"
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

	// AttemptTimeout limits one request, plus one second per MiB of its content. The default is 10 s. Operations on a
	// directory cannot be interrupted.
	AttemptTimeout time.Duration
	// MaxAttempts limits the requests of one operation on a bucket. The default is 5.
	MaxAttempts int
	// InitialBackoff is the longest wait before the second attempt. It doubles up to 5 s. The default is 100 ms.
	InitialBackoff time.Duration
}

// Open returns the store at location. A missing bucket or directory gives ErrNoStore in each operation, not here.
func Open(location Location, options Options) (Store, error) {
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, 10*time.Second)
	options.MaxAttempts = cmp.Or(options.MaxAttempts, 5)
	options.InitialBackoff = cmp.Or(options.InitialBackoff, 100*time.Millisecond)
	if options.AttemptTimeout < 0 || options.MaxAttempts < 0 || options.InitialBackoff < 0 {
		return nil, fmt.Errorf("%w: AttemptTimeout=%v, MaxAttempts=%d and InitialBackoff=%v must not be negative",
			ErrInvalidArgument, options.AttemptTimeout, options.MaxAttempts, options.InitialBackoff)
	}
	store := &client{location: location, options: options}
	var err error
	switch {
	case location.Bucket != "":
		store.backend, err = newS3Backend(location, options)
	case location.Directory != "":
		store.backend, err = newDirectoryBackend(location.Directory, options)
	default:
		err = fmt.Errorf("%w: location has neither a bucket nor a directory", ErrInvalidArgument)
	}
	if err != nil {
		return nil, store.describeError("open", "", err)
	}
	return store, nil
}
