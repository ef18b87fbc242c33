package docs

import (
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"
)

func TestLimitReferenceMatchesTheConstants(t *testing.T) { requireConstants(t, "docs/limits.md") }

func TestFormatReferenceMatchesTheConstants(t *testing.T) { requireConstants(t, "docs/formats.md") }

func TestControlLoopPageMatchesTheConstants(t *testing.T) {
	requireConstants(t, "docs/control-loops.md")
}

// requireConstants checks a page whose rows end with the package directory and name of the constant that gives their
// value.
func requireConstants(t *testing.T, path string) {
	row := regexp.MustCompile("(?m)^(\\| [^|]+\\| )[^|]*( \\|[^|]+\\| `([\\w/]+)\\.(\\w+)` \\|)$")
	page := readFile(t, path)
	require.Regexp(t, row, page)
	loader := &constantLoader{t: t, scopes: map[string]*types.Scope{}}
	requireContent(t, path, row.ReplaceAllStringFunc(page, func(line string) string {
		match := row.FindStringSubmatch(line)
		return match[1] + loader.formatConstant(match[3], match[4]) + match[2]
	}))
}

// constantLoader evaluates constants from source, so that they need not be exported.
type constantLoader struct {
	t      *testing.T
	scopes map[string]*types.Scope
}

func (l *constantLoader) formatConstant(directory, name string) string {
	if l.scopes[directory] == nil {
		l.scopes[directory] = l.loadScope(filepath.Join(repositoryDirectory, directory))
	}
	object, isConstant := l.scopes[directory].Lookup(name).(*types.Const)
	require.True(l.t, isConstant, "%s has no constant %s", directory, name)
	value, isExact := constant.Int64Val(object.Val())
	require.True(l.t, isExact, "%s.%s=%v is not a known integer", directory, name, object.Val())
	switch typeName := object.Type().String(); {
	case typeName == "time.Duration":
		return time.Duration(value).String()
	case strings.Contains(name+typeName, "Byte"):
		return strings.Replace(humanize.IBytes(uint64(value)), ".0 ", " ", 1)
	default:
		return humanize.Comma(value)
	}
}

// Import resolves only package time. A constant that depends on another package has an unknown value.
func (l *constantLoader) Import(path string) (*types.Package, error) {
	if path == "time" {
		return importer.ForCompiler(token.NewFileSet(), "gc", openExportData).Import(path)
	}
	return types.NewPackage(path, filepath.Base(path)), nil
}

// openExportData asks the go command, because a test that is built with -trimpath does not know GOROOT.
func openExportData(importPath string) (io.ReadCloser, error) {
	path, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", importPath).Output()
	if err != nil {
		return nil, err
	}
	return os.Open(strings.TrimSpace(string(path)))
}

func (l *constantLoader) loadScope(directory string) *types.Scope {
	source, err := build.ImportDir(directory, 0)
	require.NoError(l.t, err)
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range source.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(directory, name), nil, parser.SkipObjectResolution)
		require.NoError(l.t, err)
		files = append(files, file)
	}
	// The unresolved imports cause errors, after which the checker continues.
	checked, _ := (&types.Config{
		Importer: l, IgnoreFuncBodies: true, Error: func(error) {},
	}).Check(directory, fileSet, files, nil)
	return checked.Scope()
}
