package style

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// findViolation returns the rule that node breaks, or "".
func findViolation(node ast.Node) string {
	switch node := node.(type) {
	case *ast.IfStmt:
		assignment, isAssignment := node.Init.(*ast.AssignStmt)
		if node.Init != nil && (!isAssignment || assignment.Tok != token.DEFINE) {
			return "an if header may only declare variables"
		}
	case *ast.BinaryExpr:
		if node.Op == token.LOR && (isConjunction(node.X) || isConjunction(node.Y)) {
			return "&& inside || needs parentheses"
		}
	}
	return ""
}

func isConjunction(expression ast.Expr) bool {
	binary, isBinary := expression.(*ast.BinaryExpr)
	return isBinary && binary.Op == token.LAND
}

func TestStatementsAreNotPacked(t *testing.T) {
	positions := token.NewFileSet()
	checkFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for node := range ast.Preorder(file) {
			if violation := findViolation(node); violation != "" {
				t.Errorf("%s: %s", positions.Position(node.Pos()), violation)
			}
		}
		return nil
	}
	for _, directory := range []string{"api", "bench", "client", "cmd", "examples", "internal", "test"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("../..", directory), checkFile))
	}
}
