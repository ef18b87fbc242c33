package server

import (
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestBodyLimiter(t *testing.T) {
	limiter := newBodyLimiter(1<<20, 4<<20)
	admitBody := func(sizeBytes int, isChunked bool) (io.Reader, func(), error) {
		request := httptest.NewRequest("POST", "/", strings.NewReader(strings.Repeat("x", sizeBytes)))
		if isChunked {
			request.ContentLength = -1
		}
		return limiter.admitBody(httptest.NewRecorder(), request)
	}
	_, _, err := admitBody(4<<20+1, false)
	requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_INVALID, err)

	_, releaseLargeBody, err := admitBody(4<<20, false)
	require.NoError(t, err)
	for _, isChunked := range []bool{false, true} {
		_, _, err = admitBody(smallBodyBytes, isChunked)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_BUSY, err)
		body, _, err := admitBody(smallBodyBytes-1, isChunked)
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Len(t, content, smallBodyBytes-1)
	}

	releaseLargeBody()
	body, _, err := admitBody(4<<20+1, true)
	require.NoError(t, err)
	_, err = io.ReadAll(body)
	require.ErrorContains(t, err, "too large")
}
