package docs_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("..")

	codeBlockPattern      = regexp.MustCompile("(?s)```.*?```")
	linkPattern           = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // a URL has a colon
	headingPattern        = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern    = regexp.MustCompile(`[^\pL\pN _-]`)
	pageReferencePattern  = regexp.MustCompile(`\b(?:docs|journal)/[a-z0-9-]+\.md(?:#[a-z0-9-]+)?`)
	sourceFileNamePattern = regexp.MustCompile(`\.(go|sh|py|ya?ml|json|toml|txt|service)$`)
)

func readFile(t *testing.T, tree fs.FS, name string) string {
	content, err := fs.ReadFile(tree, name)
	require.NoError(t, err)
	return string(content)
}

// listFiles returns the files of tree that match any of patterns.
func listFiles(t *testing.T, tree fs.FS, patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(tree, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		names = append(names, matches...)
	}
	return names
}

// listAnchors returns the anchor that GitHub gives each heading of page.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

// checkTarget checks that tree has target, which is a path with an optional anchor. referrer is for the message.
func checkTarget(t *testing.T, tree fs.FS, referrer, target string) {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := fs.Stat(tree, name); err != nil {
		t.Errorf("%s refers to %s, which does not exist", referrer, name)
	} else if hasAnchor && !slices.Contains(listAnchors(readFile(t, tree, name)), anchor) {
		t.Errorf("%s refers to %s, which is no heading", referrer, target)
	}
}

// checkLinks checks the relative links of each page of tree that matches any of patterns.
func checkLinks(t *testing.T, tree fs.FS, patterns ...string) {
	for _, name := range listFiles(t, tree, patterns...) {
		prose := codeBlockPattern.ReplaceAllString(readFile(t, tree, name), "")
		for _, link := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(prose, ""), -1) {
			if strings.HasPrefix(link[1], "#") {
				checkTarget(t, tree, name, name+link[1])
			} else {
				checkTarget(t, tree, name, path.Join(path.Dir(name), link[1]))
			}
		}
	}
}

func TestRepositoryHasNoBrokenLink(t *testing.T) {
	checkLinks(t, repository, "*.md", "*/*.md")
}

func TestReleaseArchiveHasNoBrokenLink(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the release scripts need GNU tools")
	}
	directory := t.TempDir()
	output, err := exec.Command("../scripts/copy_manual.sh", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	checkLinks(t, os.DirFS(directory), "*.md", "*/*.md")
}

func TestPagesThatTheCodeNamesExist(t *testing.T) {
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "_artifacts", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if entry.Type().IsRegular() && sourceFileNamePattern.MatchString(name) {
			for _, target := range pageReferencePattern.FindAllString(readFile(t, repository, name), -1) {
				checkTarget(t, repository, name, target)
			}
		}
		return nil
	}))
}

func TestManualStaysShort(t *testing.T) {
	countWords := func(patterns ...string) (wordCount int) {
		for _, name := range listFiles(t, repository, patterns...) {
			wordCount += len(strings.Fields(readFile(t, repository, name)))
		}
		return wordCount
	}
	introduction, _, _ := strings.Cut(readFile(t, repository, "README.md"), "\n## Known issues\n") // a line for each bug
	assert.LessOrEqual(t, len(strings.Fields(introduction)), 900, "words in README.md before the known issues")
	assert.LessOrEqual(t, countWords("CHANGELOG.md", "docs/*.md"), 30_000, "words in the manual and the changelog")
}
