package faultpoint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

// inspectSources calls visit for each syntax node of the Go files below directory.
func inspectSources(t *testing.T, directory string, visit func(path string, node ast.Node)) {
	root := filepath.Join(repositoryRoot, directory)
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || entry.IsDir() {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			visit(path, node)
		}
		return nil
	}))
}

// getStringLiteral returns "" unless node is a string literal.
func getStringLiteral(node ast.Node) (value string) {
	if literal, isLiteral := node.(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
		value, _ = strconv.Unquote(literal.Value)
	}
	return value
}

// findFaultPoints maps the name of each fault point to a file that has it.
func findFaultPoints(t *testing.T) map[string]string {
	paths := map[string]string{}
	for _, directory := range []string{"cmd", "internal"} {
		inspectSources(t, directory, func(path string, node ast.Node) {
			if call, isCall := node.(*ast.CallExpr); isCall && types.ExprString(call.Fun) == "faultpoint.IsActive" {
				name := getStringLiteral(call.Args[0])
				require.NotEmpty(t, name, "the argument of faultpoint.IsActive in %s is not a string literal", path)
				paths[name] = path
			}
		})
	}
	return paths
}

func TestEachFaultPointHasTest(t *testing.T) {
	paths, expectations := findFaultPoints(t), loadExpectations(t)
	for name, path := range paths {
		hasLine := slices.ContainsFunc(expectations, func(e expectation) bool { return e.faultName == name })
		assert.True(t, hasLine, "fault point %s of %s has no line in testdata", name, path)
	}
	for _, e := range expectations {
		assert.NotEmpty(t, paths[e.faultName], "testdata lists %s, which is not a fault point", e.faultName)
	}
}

func TestDaemonFaultsAreNamedByTheirTests(t *testing.T) {
	// symbols holds the functions and string literals of each directory.
	symbols := map[string]map[string]bool{}
	for _, e := range loadExpectations(t) {
		if !e.isDaemonFault {
			continue
		}
		if symbols[e.directory] == nil {
			symbols[e.directory] = map[string]bool{}
			inspectSources(t, e.directory, func(_ string, node ast.Node) {
				if function, isFunction := node.(*ast.FuncDecl); isFunction {
					symbols[e.directory][function.Name.Name] = true
				}
				symbols[e.directory][getStringLiteral(node)] = true
			})
		}
		function, _, _ := strings.Cut(e.testName, "/")
		assert.True(t, symbols[e.directory][function], "%s has no test %s", e.directory, function)
		assert.True(t, symbols[e.directory][e.faultName], "%s does not name the fault point %s", e.directory, e.faultName)
	}
}
