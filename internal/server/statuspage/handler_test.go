package statuspage

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func fetchPath(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestEveryAssetOfThePageIsEmbedded(t *testing.T) {
	page := fetchPath("/")
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Header().Get("Content-Security-Policy"), "default-src 'none'")
	references := regexp.MustCompile(`(?:src|href)="([^"]+)"`).FindAllStringSubmatch(page.Body.String(), -1)
	require.NotEmpty(t, references)
	for _, reference := range references {
		require.Equal(t, http.StatusOK, fetchPath("/"+reference[1]).Code, reference[1])
	}
	require.Equal(t, http.StatusNotFound, fetchPath("/handler.go").Code)
}
