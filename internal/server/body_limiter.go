package server

import (
	"bufio"
	"bytes"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// smallBodyBytes is the body size that needs no reservation, so that large uploads cannot starve others.
const smallBodyBytes = 16 << 10

// bodyLimiter bounds the size of one HTTP request body, and the total size of the large ones in progress.
type bodyLimiter struct {
	limitBytes int64
	budget     *semaphore.Weighted
}

func newBodyLimiter(maxAppendBytes int, budgetBytes int64) *bodyLimiter {
	// The limit leaves room for base64 and for the JSON around many small records.
	limitBytes := 4 * int64(max(maxAppendBytes, weirv1.DefaultMaxAppendBytes))
	return &bodyLimiter{limitBytes: limitBytes, budget: semaphore.NewWeighted(max(budgetBytes, limitBytes))}
}

// admitBody returns the request's body and a function that the caller runs once it has answered. It fails
// with INVALID above the size limit, and with BUSY while the budget is exhausted.
func (l *bodyLimiter) admitBody(
	writer http.ResponseWriter, request *http.Request,
) (body io.Reader, release func(), err error) {
	sizeBytes := request.ContentLength
	if sizeBytes > l.limitBytes {
		return nil, nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
			"request body has %d bytes, the limit is %d", sizeBytes, l.limitBytes)
	}
	body = http.MaxBytesReader(writer, request.Body, l.limitBytes)
	if sizeBytes < 0 {
		// A chunked body counts as the largest possible, unless it ends within the small size.
		buffered := bufio.NewReaderSize(body, smallBodyBytes)
		if _, err := buffered.Peek(smallBodyBytes); err == nil {
			sizeBytes = l.limitBytes
		}
		body = buffered
	}
	if sizeBytes < smallBodyBytes {
		return body, func() {}, nil
	}
	if !l.budget.TryAcquire(sizeBytes) {
		return nil, nil, newBusyError("the node's buffer for large HTTP requests has no room for %d bytes", sizeBytes)
	}
	return body, func() { l.budget.Release(sizeBytes) }, nil
}

// readSizedBody is io.ReadAll with one allocation for a small body of sizeBytes, which is negative if it is unknown.
func readSizedBody(body io.Reader, sizeBytes int64) ([]byte, error) {
	if sizeBytes < 0 || sizeBytes >= smallBodyBytes {
		return io.ReadAll(body)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, sizeBytes+bytes.MinRead))
	_, err := buffer.ReadFrom(body)
	return buffer.Bytes(), err
}

// readBody is admitBody that also reads the body, removes its byte order mark and outer white space, and reserves the
// memory of its decoded form in requests.
func (l *bodyLimiter) readBody(
	writer http.ResponseWriter, request *http.Request, requests *requestBudget,
) (_ *bytes.Reader, release func(), err error) {
	body, releaseBody, err := l.admitBody(writer, request)
	if err != nil {
		return nil, nil, err
	}
	content, err := readSizedBody(body, request.ContentLength)
	if err == nil && !bytes.HasPrefix(content, []byte("{")) {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		releaseBody()
		return nil, nil, newMalformedRequestError(err)
	}
	reservedBytes, err := requests.reserveForJSON(content)
	if err != nil {
		releaseBody()
		return nil, nil, err
	}
	return bytes.NewReader(bytes.TrimSpace(content)), func() {
		requests.release(reservedBytes)
		releaseBody()
	}, nil
}
