package docs

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const repositoryDirectory = "../.."

var shouldUpdatePages = flag.Bool("update", false, "rewrite the generated parts of the pages")

// readFile takes a path relative to the repository's root.
func readFile(t *testing.T, path string) string {
	t.Helper()
	return readPage(t, filepath.Join(repositoryDirectory, path))
}

// requireContent compares a page with expected or, with -update, rewrites it.
func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	if *shouldUpdatePages {
		require.NoError(t, os.WriteFile(filepath.Join(repositoryDirectory, path), []byte(expected), 0o644))
	}
	require.Equal(t, expected, readFile(t, path), "%s is out of date; run: go test ./test/docs -update", path)
}

// requireLastTable is requireContent for the rows of the table that ends a page.
func requireLastTable(t *testing.T, path string, expectedRows []string) {
	t.Helper()
	const headerEnd = "---|\n"
	content := readFile(t, path)
	require.Contains(t, content, headerEnd)
	requireContent(t, path,
		content[:strings.LastIndex(content, headerEnd)]+headerEnd+strings.Join(expectedRows, "\n")+"\n")
}

func TestErrorReferenceMatchesTheProto(t *testing.T) {
	commentedValue := regexp.MustCompile(`((?: *//.*\n)+) *ERROR_CODE_(\w+) = \d+;`)
	statusSentence := regexp.MustCompile(` HTTP (\d+)\.`)
	var rows []string
	for _, match := range commentedValue.FindAllStringSubmatch(readFile(t, "api/weir/v1/error.proto"), -1) {
		comment, name := strings.Join(strings.Fields(strings.ReplaceAll(match[1], "//", "")), " "), match[2]
		grpcCode := weirv1.Errorf(weirv1.ErrorCode(weirv1.ErrorCode_value["ERROR_CODE_"+name]), "").GRPCStatus().Code()
		httpStatus := runtime.HTTPStatusFromCode(grpcCode)
		if sentence := statusSentence.FindStringSubmatch(comment); sentence != nil {
			require.Equal(t, fmt.Sprint(httpStatus), sentence[1], "HTTP status in the comment of %s", name)
		}
		rows = append(rows,
			fmt.Sprintf("| `%s` | %s | %d | %s |",
				name, grpcCode, httpStatus, statusSentence.ReplaceAllString(comment, "")))
	}
	require.Len(t, rows, len(weirv1.ErrorCode_value)-1, "every code but UNSPECIFIED needs a comment")
	requireLastTable(t, "docs/errors.md", rows)
}

func TestHTTPPageListsEveryRoute(t *testing.T) {
	var specification struct{ Paths map[string]map[string]any }
	require.NoError(t, json.Unmarshal(weirv1.OpenAPI, &specification))
	require.NotEmpty(t, specification.Paths)
	page := readFile(t, "docs/http.md")
	for path, operations := range specification.Paths {
		for method := range operations {
			route := fmt.Sprintf("`%s %s`", strings.ToUpper(method), path)
			assert.True(t, strings.Contains(page, route), "docs/http.md lacks %s", route)
		}
	}
}

func TestRelativeLinksResolve(t *testing.T) { AssertLinksResolve(t, repositoryDirectory) }
