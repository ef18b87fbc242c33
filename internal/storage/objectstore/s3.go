package objectstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// s3CommitBytesPerSecond is the lowest rate at which a server is expected to store an object that it has received.
const s3CommitBytesPerSecond = 1 << 20

// s3Backend keeps objects in a bucket.
type s3Backend struct {
	api       *s3.Client
	transport *http.Transport
	bucket    string
	// keyPrefix precedes each name, and ends with a slash.
	keyPrefix string
}

func newS3Backend(location Location, options Options) (*s3Backend, error) {
	if options.Network == nil || options.Credentials == nil {
		return nil, fmt.Errorf("%w: a bucket needs Network and Credentials", ErrInvalidArgument)
	}
	if location.Endpoint == "" && options.Region == "" {
		return nil, fmt.Errorf("%w: a bucket without an endpoint needs a region", ErrInvalidArgument)
	}
	transport := options.Pool.getTransport(options)
	apiOptions := s3.Options{
		Region:      cmp.Or(options.Region, "us-east-1"),
		Credentials: options.Credentials,
		HTTPClient: &http.Client{
			Transport: progressTransport{transport},
			// net/http would follow a 301 with a GET, whose success would acknowledge a PUT.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		// The SDK's retries cover neither a 409 nor a response body that ends early.
		Retryer: aws.NopRetryer{},
		// Some compatible servers reject or ignore the SDK's checksums. createObject sends Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		// "Expect: 100-continue" costs a round trip.
		ContinueHeaderThresholdBytes: -1,
	}
	if location.Endpoint != "" {
		apiOptions.BaseEndpoint = &location.Endpoint
		apiOptions.UsePathStyle = true
	}
	return &s3Backend{
		api: s3.New(apiOptions), transport: transport, bucket: location.Bucket,
		keyPrefix: path.Join(location.Prefix, objectDirectory) + "/",
	}, nil
}

func (b *s3Backend) computeCommitTime(sizeBytes int64) time.Duration {
	return time.Duration(sizeBytes) * time.Second / s3CommitBytesPerSecond
}

// recoverFromStall closes the idle connections, each of which may lead to the same dead address and cost another timeout.
func (b *s3Backend) recoverFromStall() bool {
	b.transport.CloseIdleConnections()
	return true
}

func (b *s3Backend) createObject(ctx context.Context, name string, content *io.SectionReader) error {
	digest := md5.New()
	if _, err := io.CopyN(digest, content, content.Size()); err != nil {
		return newContentError(err)
	}
	output, err := b.api.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.bucket, Key: new(b.keyPrefix + name), IfNoneMatch: new("*"),
		Body: io.NewSectionReader(content, 0, content.Size()), ContentLength: new(content.Size()),
		ContentMD5: new(base64.StdEncoding.EncodeToString(digest.Sum(nil))),
	})
	if getErrorCode(err) == "PreconditionFailed" {
		return errExists
	}
	if err == nil && output.ETag == nil {
		return fmt.Errorf("%w: the response to a PUT has no ETag", ErrUnsupported)
	}
	return classifyS3Error(err)
}

func (b *s3Backend) readRange(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, Info, error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+lengthBytes-1)
	if offset == Suffix {
		byteRange = fmt.Sprintf("bytes=-%d", lengthBytes)
	}
	output, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.bucket, Key: new(b.keyPrefix + name), Range: &byteRange})
	switch {
	case getErrorCode(err) == "NoSuchKey":
		return nil, Info{}, ErrNotFound
	case getErrorCode(err) == "InvalidRange":
		return nil, Info{}, ErrInvalidRange
	case err != nil:
		return nil, Info{}, classifyS3Error(err)
	}
	defer output.Body.Close()
	first, last, sizeBytes, err := parseResponseRange(output)
	if err != nil {
		return nil, Info{}, err
	}
	if sizeBytes == 0 {
		return nil, Info{}, ErrInvalidRange
	}
	start, end := resolveRange(offset, lengthBytes, sizeBytes)
	if start >= end || first != start || last != end-1 {
		return nil, Info{}, fmt.Errorf("%w: the response to %s has bytes %d-%d of %d", ErrUnsupported, byteRange, first, last, sizeBytes)
	}
	data := make([]byte, end-start)
	if _, err := io.ReadFull(output.Body, data); err != nil {
		return nil, Info{}, transientError{fmt.Errorf("read the response to %s: %w", byteRange, err)}
	}
	return data, Info{Name: name, SizeBytes: sizeBytes, ModifyTime: aws.ToTime(output.LastModified)}, nil
}

// parseResponseRange returns the offsets of the first and last byte in a response, and the size of the object.
func parseResponseRange(output *s3.GetObjectOutput) (first, last, sizeBytes int64, err error) {
	if output.ContentRange == nil && output.ContentLength != nil && output.ETag != nil {
		// A range that covers the whole object may be answered with status 200.
		return 0, *output.ContentLength - 1, *output.ContentLength, nil
	}
	contentRange := aws.ToString(output.ContentRange)
	if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &sizeBytes); err != nil {
		return 0, 0, 0, fmt.Errorf("%w: a response has Content-Range=%q", ErrUnsupported, contentRange)
	}
	return first, last, sizeBytes, nil
}

func (b *s3Backend) listPage(ctx context.Context, prefix, startAfter, token string, pageSize int) (Page, string, error) {
	input := &s3.ListObjectsV2Input{Bucket: &b.bucket, Prefix: new(b.keyPrefix + prefix), MaxKeys: new(int32(pageSize))}
	if token != "" {
		input.ContinuationToken = &token
	} else if startAfter != "" {
		input.StartAfter = new(b.keyPrefix + startAfter)
	}
	output, err := b.api.ListObjectsV2(ctx, input)
	if err != nil {
		return Page{}, "", classifyS3Error(err)
	}
	if output.IsTruncated == nil {
		// The SDK decodes an empty body, or any XML document, as a listing without objects.
		return Page{}, "", fmt.Errorf("%w: the response is not a listing", ErrUnsupported)
	}
	page := Page{IsLast: !*output.IsTruncated}
	for _, object := range output.Contents {
		name, hasPrefix := strings.CutPrefix(aws.ToString(object.Key), b.keyPrefix)
		if !hasPrefix {
			return Page{}, "", fmt.Errorf("%w: the listing of %q has the key %q", ErrUnsupported, *input.Prefix, name)
		}
		if isValidName(name) {
			page.Objects = append(page.Objects, Info{name, aws.ToInt64(object.Size), aws.ToTime(object.LastModified)})
		}
	}
	return page, aws.ToString(output.NextContinuationToken), nil
}

func (b *s3Backend) deleteObject(ctx context.Context, name string) error {
	_, err := b.api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.bucket, Key: new(b.keyPrefix + name)})
	if getErrorCode(err) == "NoSuchKey" {
		return nil
	}
	return classifyS3Error(err)
}

func (b *s3Backend) close() { b.transport.CloseIdleConnections() }

// getErrorCode returns the code of an S3 error, or "". For a response without a code the SDK derives one from the status,
// so a bare 404 gives NotFound and not NoSuchKey.
func getErrorCode(err error) string {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiError.ErrorCode()
	}
	return ""
}

// classifyS3Error marks the cause of a request without a definite answer, and whether to repeat it.
func classifyS3Error(err error) error {
	if err == nil {
		return nil
	}
	switch getErrorCode(err) {
	case "NoSuchBucket":
		return fmt.Errorf("%w: %w", ErrNoStore, err)
	case "BadDigest", "XAmzContentSHA256Mismatch", "IncompleteBody", "RequestTimeout":
		return transientError{err}
	}
	status := 0
	if responseError, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		status = responseError.HTTPStatusCode()
	}
	switch status {
	case http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%w: %w", ErrDenied, err)
	case http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return transientError{fmt.Errorf("%w: %w", errThrottled, err)}
	case http.StatusRequestTimeout, http.StatusConflict:
		return transientError{err}
	}
	if status >= http.StatusMultipleChoices && status < http.StatusInternalServerError {
		return err
	}
	return transientError{err}
}
