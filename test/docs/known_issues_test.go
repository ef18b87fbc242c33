package docs

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	marker, testFunction := regexp.MustCompile(`knownbug\.ExpectFailure\(t, "([^"]+)"`), regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	page := readFile(t, "docs/known-issues.md")
	testNames := map[string]bool{}
	require.NoError(t, filepath.WalkDir(repositoryDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source := readPage(t, path)
		for _, match := range marker.FindAllStringSubmatch(source, -1) {
			hasRow := strings.Contains(page, "\n| "+match[1]+" |") || strings.Contains(page, "\n| ["+match[1]+"](")
			assert.True(t, hasRow, "docs/known-issues.md has no row for bug %s of %s", match[1], path)
		}
		for _, match := range testFunction.FindAllStringSubmatch(source, -1) {
			testNames[match[1]] = true
		}
		return nil
	}))

	paths, err := filepath.Glob(filepath.Join(repositoryDirectory, "docs/*.md"))
	require.NoError(t, err)
	for _, path := range paths {
		for _, match := range regexp.MustCompile("`(Test[A-Z]\\w+)`").FindAllStringSubmatch(readPage(t, path), -1) {
			assert.True(t, testNames[match[1]], "%s names %s, which does not exist", path, match[1])
		}
	}
}
