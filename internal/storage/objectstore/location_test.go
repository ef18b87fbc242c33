package objectstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseLocation(t *testing.T) {
	for _, testCase := range []struct {
		storeURL, endpoint string
		expected           Location
	}{
		{"s3://bucket", "", Location{Bucket: "bucket"}},
		{"s3://bucket/", " ", Location{Bucket: "bucket"}},
		{" S3://my.bucket/Weir/eu-1/\r\n", "", Location{Bucket: "my.bucket", Prefix: "Weir/eu-1"}},
		{"s3://bucket/a", "HTTP://127.0.0.1:8333/\n", Location{Bucket: "bucket", Prefix: "a", Endpoint: "http://127.0.0.1:8333"}},
		{"s3://bucket", "https://[::1]/s3/", Location{Bucket: "bucket", Endpoint: "https://[::1]/s3"}},
		{"file:///var/backups/weir/", "", Location{Directory: "/var/backups/weir"}},
		{"file:///home/a@b/my backups/100%25", "", Location{Directory: "/home/a@b/my backups/100%"}},
	} {
		actual, err := ParseLocation(testCase.storeURL, testCase.endpoint)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, actual)
		reparsed, err := ParseLocation(actual.String(), actual.Endpoint)
		require.NoError(t, err)
		require.Equal(t, actual, reparsed)
	}
}

func TestParseLocationNamesTheCause(t *testing.T) {
	for _, testCase := range [][3]string{
		{"", "", "is not of the form s3://BUCKET/PREFIX or file:///DIRECTORY"},
		{"/var/backups", "", "is not of the form"},
		{"gs://bucket", "", "is not of the form"},
		{"file://", "", "is not of the form"},
		{"file://var/backups", "", "three slashes"},
		{"file:///backups", "http://127.0.0.1", "only to an s3:// URL"},
		{"s3:///prefix", "", `bucket ""`},
		{"s3://Bucket", "", "lowercase"},
		{"s3://localhost:9000/bucket", "", "belongs in the endpoint"},
		{"s3://bucket/a//b", "", `component ""`},
		{"s3://bucket/a/../b", "", `component ".."`},
		{"s3://bucket/a/objects/b", "", "inside another store"},
		{"s3://bucket/" + strings.Repeat("a", MaxNameBytes+1), "", "above the limit"},
		{"s3://bucket/%zz", "", "invalid URL escape"},
		{"s3://bucket?key=SECRET", "", "query"},
		{"s3://id:SECRET/x@bucket", "", "credentials"},
		{"s3://bucket", "id:SECRET@localhost", "credentials"},
		{"s3://bucket", "localhost:9000", "is not of the form https://HOST"},
		{"s3://bucket", "http://:9000", "has no host"},
		{"s3://bucket", "http://localhost:99999", "above 65535"},
	} {
		_, err := ParseLocation(testCase[0], testCase[1])
		require.ErrorIs(t, err, ErrInvalidArgument, testCase)
		require.ErrorContains(t, err, testCase[2])
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestOpenRequiresItsDependencies(t *testing.T) {
	for _, location := range []Location{{}, {Directory: "/a"}, {Bucket: "bucket", Endpoint: "http://127.0.0.1:1"}} {
		_, err := Open(location, Options{})
		require.ErrorIs(t, err, ErrInvalidArgument)
	}
}
