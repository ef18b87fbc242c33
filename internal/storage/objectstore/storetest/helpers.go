package storetest

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// The bucket and credentials that a server under test must have.
const (
	Bucket    = "weir-test"
	AccessKey = "test"
	SecretKey = "test-secret"
)

// NewCredentials returns static credentials.
func NewCredentials(accessKey, secretKey string) aws.CredentialsProvider {
	return aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
	})
}

// OpenS3 opens an empty store in Bucket at a loopback endpoint, with a short backoff. adjust may be nil.
func OpenS3(t testing.TB, endpoint string, adjust func(*objectstore.Location, *objectstore.Options)) objectstore.Store {
	t.Helper()
	location, err := objectstore.ParseLocation("s3://"+Bucket+"/test/"+cryptorand.Text(), endpoint)
	require.NoError(t, err)
	options := objectstore.Options{
		Access: objectstore.ReadWrite, Network: socket.OS, Credentials: NewCredentials(AccessKey, SecretKey),
		InitialBackoff: time.Millisecond, AttemptTimeout: time.Minute,
	}
	if adjust != nil {
		adjust(&location, &options)
	}
	parsed, err := url.Parse(location.Endpoint)
	require.NoError(t, err)
	require.True(t, net.ParseIP(parsed.Hostname()).IsLoopback(), "endpoint=%q is not a loopback address", location.Endpoint)
	store, err := objectstore.Open(location, options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// OpenDirectory opens the store in directory.
func OpenDirectory(t testing.TB, fileSystem vfs.FS, directory string, access objectstore.Access) objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{
		Access: access, FileSystem: fileSystem, AttemptTimeout: time.Minute,
	})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// NewContent returns data as the argument of Put.
func NewContent[Data string | []byte](data Data) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader([]byte(data)), 0, int64(len(data)))
}

// GenerateBytes returns incompressible bytes that depend on seed.
func GenerateBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// NewSpool returns an empty file in memory.
func NewSpool(t testing.TB) vfs.File {
	file, err := vfs.NewMemFS().Open("spool", vfs.Create)
	require.NoError(t, err)
	return file
}

// ReadObject returns all bytes of an object.
func ReadObject(t testing.TB, store objectstore.Store, name string) []byte {
	t.Helper()
	data, _, err := store.Get(t.Context(), name, 0, objectstore.MaxObjectBytes)
	require.NoError(t, err)
	return data
}

// ListNames returns the names of all objects below directory.
func ListNames(t testing.TB, store objectstore.Store, directory string, pageSize int) (names []string) {
	t.Helper()
	require.NoError(t, objectstore.ListAll(t.Context(), store, directory, pageSize, func(info objectstore.Info) error {
		names = append(names, info.Name)
		return nil
	}))
	return names
}

// RequireUnknown requires that err is ErrUnknown, and that no caller can take it for an answer.
func RequireUnknown(t testing.TB, err error) {
	t.Helper()
	require.ErrorIs(t, err, objectstore.ErrUnknown)
	for _, answer := range []error{objectstore.ErrNotFound, objectstore.ErrConflict, objectstore.ErrInvalidRange, io.EOF, io.ErrUnexpectedEOF} {
		require.NotErrorIs(t, err, answer)
	}
}

// RunEachOperation calls each method of store that makes a request, and returns the errors by method.
func RunEachOperation(ctx context.Context, store objectstore.Store, name string) map[string]error {
	errs := map[string]error{}
	_, _, errs["Get"] = store.Get(ctx, name, 0, 10)
	_, errs["Stat"] = store.Stat(ctx, name)
	_, errs["List"] = store.List(ctx, "", objectstore.PageToken{}, 10)
	errs["Put"] = store.Put(ctx, name, NewContent("content"))
	errs["Delete"] = store.Delete(ctx, name)
	return errs
}
