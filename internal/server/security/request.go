package security

import (
	"context"
	"io"
	"net/http"
)

// NewHTTPRequest returns a request that carries token, unless that is empty.
func NewHTTPRequest(ctx context.Context, method, url, token string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err == nil && token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, err
}
