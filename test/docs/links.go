package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// AssertLinksResolve checks the relative links of the pages in rootDirectory, which is a checkout or an extracted release.
func AssertLinksResolve(t *testing.T, rootDirectory string) {
	link := regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	for _, pattern := range []string{"*.md", "bench/*.md", "docs/*.md", "examples/*.md", "journal/*.md"} {
		paths, err := filepath.Glob(filepath.Join(rootDirectory, pattern))
		require.NoError(t, err)
		assert.NotEmpty(t, paths, "pages that match %s", pattern)
		for _, path := range paths {
			for _, match := range link.FindAllStringSubmatch(readPage(t, path), -1) {
				targetPath, anchor := path, match[2]
				if match[1] != "" {
					targetPath = filepath.Join(filepath.Dir(path), match[1])
				}
				_, err := os.Stat(targetPath)
				if assert.NoError(t, err, "link in %s", path) && anchor != "" {
					assert.Contains(t, listAnchors(readPage(t, targetPath)), anchor, "link from %s to %s", path, targetPath)
				}
			}
		}
	}
}

func readPage(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// listAnchors returns the fragments that GitHub derives from the headings of page.
func listAnchors(page string) []string {
	punctuation := regexp.MustCompile(`[^\w -]`)
	var anchors []string
	for _, match := range regexp.MustCompile(`(?m)^#+ (.+)$`).FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}
