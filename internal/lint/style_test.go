package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

// sourceFiles lists the Go files of the product and of its tests.
func sourceFiles(t *testing.T) (paths []string) {
	for _, top := range []string{"client", "cmd", "examples", "internal", "test"} {
		err := filepath.WalkDir(filepath.Join("../..", top), func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			if strings.HasSuffix(path, ".go") && !isGenerated(path) {
				paths = append(paths, path)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

// isGenerated reports whether `make proto` writes a file.
func isGenerated(path string) bool { return strings.HasSuffix(path, ".pb.go") }

// packedStatement says what is wrong with a statement that does several things. It returns "" for any other node.
func packedStatement(node ast.Node) string {
	const unrelated = "the first statement does not declare or set a variable that the condition tests: put it on a line of its own"
	switch s := node.(type) {
	case *ast.IfStmt:
		if s.Init != nil && !setsVariableOf(s.Init, s.Cond) {
			return unrelated
		}
	case *ast.SwitchStmt:
		if s.Init != nil && !setsVariableOf(s.Init, s.Body) && (s.Tag == nil || !setsVariableOf(s.Init, s.Tag)) {
			return unrelated
		}
	case *ast.AssignStmt:
		if len(s.Rhs) > 2 {
			return "this assigns more than two values at once: use a line for each"
		}
	}
	return ""
}

// setsVariableOf reports whether a statement is a plain assignment to a variable that the code in user mentions.
func setsVariableOf(statement ast.Stmt, user ast.Node) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok || assignment.Tok != token.DEFINE && assignment.Tok != token.ASSIGN {
		return false
	}
	for node := range ast.Preorder(user) {
		mentioned, ok := node.(*ast.Ident)
		if !ok {
			continue
		}
		isAssigned := slices.ContainsFunc(assignment.Lhs, func(target ast.Expr) bool {
			variable, ok := target.(*ast.Ident)
			return ok && variable.Name == mentioned.Name
		})
		if isAssigned {
			return true
		}
	}
	return false
}

func TestStyleOneStatementDoesOneThing(t *testing.T) {
	for _, path := range sourceFiles(t) {
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if problem := packedStatement(node); problem != "" {
				t.Errorf("%s: %s", positions.Position(node.Pos()), problem)
			}
		}
	}
}

func TestPackedStatementsAreRecognised(t *testing.T) {
	for code, packed := range map[string]bool{
		`if err := f(); err != nil {}`:      false,
		`if n, err = f(); err != nil {}`:    false,
		`switch n := f(); { case n > 0: }`:  false,
		`a, b = b, a`:                       false,
		`if c.markIdle(); d.TLS != nil {}`:  true,
		`if d.node = f(); d.other != 0 {}`:  true,
		`if n++; n > 3 {}`:                  true,
		`if n := f(); ready {}`:             true,
		`switch f(); { case ready: }`:       true,
		`s.a, s.b, s.c = 1, true, "a word"`: true,
	} {
		function, err := parser.ParseExpr("func() {" + code + "}")
		if err != nil {
			t.Fatal(err)
		}
		statement := function.(*ast.FuncLit).Body.List[0]
		if got := packedStatement(statement) != ""; got != packed {
			t.Errorf("%s: packed is %v, want %v", code, got, packed)
		}
	}
}

func TestStyleNoTestIsSkippedInSilence(t *testing.T) {
	silentSkip := regexp.MustCompile(`\b(t|tb)\.Skip(f|Now)?\(`)
	for _, path := range sourceFiles(t) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if silentSkip.Match(text) && path != "../../test/skip/skip.go" {
			t.Errorf("%s skips a test, which `go test` prints as a pass: use Loudly of test/skip", path)
		}
	}
}

func TestStyleLinesAreNotTooWide(t *testing.T) {
	const maxWidth = 140 // A tab counts as one.
	for _, path := range sourceFiles(t) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for i, line := range strings.Split(string(text), "\n") {
			if utf8.RuneCountInString(line) > maxWidth {
				t.Errorf("%s:%d: this line is wider than %d columns", path, i+1, maxWidth)
			}
		}
	}
}
