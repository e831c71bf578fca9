package docs_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/delvane/peerlog/"

var codeSpanPattern = regexp.MustCompile("`([^`]+)`")

// readPackageRows maps each name in the package table of architecture.md to its row, counted from the top.
func readPackageRows(t *testing.T) map[string]int {
	page, err := os.ReadFile("architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "## Packages")
	rows := map[string]int{}
	for row, line := range strings.Split(section, "\n|")[1:] {
		firstCell, _, _ := strings.Cut(line, "|")
		for _, match := range codeSpanPattern.FindAllStringSubmatch(firstCell, -1) {
			rows[match[1]] = row
		}
	}
	return rows
}

// getTableName returns the name under which the table lists directory. A package counts as its group.
func getTableName(directory string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(directory, "internal/"), "/")
	return name
}

// listSourceFiles returns the Go files of every platform, without tests, relative to the module root.
func listSourceFiles(t *testing.T) (paths []string) {
	for _, root := range []string{"client", "cmd", "internal", "peerlogtest"} {
		require.NoError(t, fs.WalkDir(os.DirFS(".."), root, func(filePath string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(filePath, ".go") && !strings.HasSuffix(filePath, "_test.go") {
				paths = append(paths, filePath)
			}
			return err
		}))
	}
	return paths
}

func TestPackageTableListsEveryPackage(t *testing.T) {
	rows, existing := readPackageRows(t), map[string]bool{}
	for _, filePath := range listSourceFiles(t) {
		existing[getTableName(path.Dir(filePath))] = true
	}
	for name := range existing {
		_, isListed := rows[name]
		assert.True(t, isListed, "architecture.md does not list the package %s", name)
	}
	for name := range rows {
		assert.True(t, existing[name], "architecture.md lists the package %s, which does not exist", name)
	}
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	rows, checkedCount := readPackageRows(t), 0
	for _, filePath := range listSourceFiles(t) {
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", filePath), nil, parser.ImportsOnly)
		require.NoError(t, err)
		importer := getTableName(path.Dir(filePath))
		for _, spec := range file.Imports {
			directory, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix)
			if imported := getTableName(directory); isInModule && imported != importer {
				checkedCount++
				assert.Greater(t, rows[imported], rows[importer], "%s imports %s, which is not below %s in architecture.md", filePath, imported, importer)
			}
		}
	}
	require.NotZero(t, checkedCount, "no import starts with %s", modulePrefix)
}

func TestProgramsLinkNoForbiddenPackage(t *testing.T) {
	forbiddenPrefixes := map[string][]string{
		"../cmd/peerlog": {modulePrefix + "internal/testkit/", "testing", "github.com/stretchr/"},
		"../client":      {modulePrefix + "internal/storage/", "github.com/cockroachdb/", "github.com/getsentry/"},
	}
	for target, prefixes := range forbiddenPrefixes {
		output, err := exec.Command("go", "list", "-deps", target).Output()
		require.NoError(t, err)
		dependencies := strings.Fields(string(output))
		require.Contains(t, dependencies, modulePrefix+"internal/base/wire")
		for _, dependency := range dependencies {
			for _, prefix := range prefixes {
				assert.False(t, strings.HasPrefix(dependency, prefix), "%s links %s", target, dependency)
			}
		}
	}
}
