//go:build acceptance

package objectstore

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
)

const identitiesFormat = `{"identities": [
	{"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "admin-secret"}], "actions": ["Admin"]},
	{"name": "node", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Read", "Write", "List"]}]}`

// reservePort returns a loopback port that no other test takes.
func reservePort(t *testing.T) string {
	address, release, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return port
}

// startSeaweedFS starts a server with an empty storetest.Bucket, and returns its endpoint.
func startSeaweedFS(t *testing.T) string {
	directory := t.TempDir()
	identitiesPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(identitiesPath, fmt.Appendf(nil, identitiesFormat, storetest.AccessKey, storetest.SecretKey), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3",
		"-s3.port.iceberg=0", "-s3.config=" + identitiesPath, "-master.volumeSizeLimitMB=256", "-volume.max=100",
		"-volume.preStopSeconds=0",
	}
	s3Port := reservePort(t)
	arguments = append(arguments, "-s3.port="+s3Port)
	for _, flag := range []string{"s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		arguments = append(arguments, "-"+flag+"="+reservePort(t))
	}
	logFile, err := os.Create(filepath.Join(directory, "weed.log"))
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "weed", arguments...)
	command.Dir = directory
	command.Env = []string{"HOME=" + directory} // weed would read AWS credentials from the environment.
	command.Stdout = logFile
	command.Stderr = logFile
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context kills it.
		assert.NoError(t, logFile.Close())
		if output, _ := os.ReadFile(logFile.Name()); t.Failed() {
			t.Logf("end of the log of weed:\n%s", output[max(0, len(output)-4000):])
		}
	})

	endpoint := "http://127.0.0.1:" + s3Port
	admin := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: storetest.NewCredentials("admin", "admin-secret"),
	})
	waitUntilSuccess := func(request func(context.Context) error) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) { assert.NoError(collector, request(t.Context())) }, time.Minute, 100*time.Millisecond)
	}
	waitUntilSuccess(func(ctx context.Context) error {
		_, err := admin.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(storetest.Bucket)})
		return err
	})
	store := storetest.OpenS3(t, endpoint, nil)
	waitUntilSuccess(func(ctx context.Context) error { return store.Put(ctx, "ready", storetest.NewContent("ready")) })
	return endpoint
}

func TestSeaweedFS(t *testing.T) {
	endpoint := startSeaweedFS(t)
	t.Run("Conformance", func(t *testing.T) {
		storetest.RunConformance(t, func(t *testing.T) objectstore.Store { return storetest.OpenS3(t, endpoint, nil) })
	})
	t.Run("Faults", func(t *testing.T) { storetest.RunFaults(t, endpoint) })
	t.Run("WrongSecret", func(t *testing.T) {
		store := storetest.OpenS3(t, endpoint, func(_ *objectstore.Location, options *objectstore.Options) {
			options.Credentials = storetest.NewCredentials(storetest.AccessKey, "wrong")
		})
		require.ErrorIs(t, objectstore.Probe(t.Context(), store), objectstore.ErrDenied)
	})
}
