package docs_test

import (
	"flag"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const journalIndexName = "journal/README.md"

const journalIntroduction = `# Journal

Each decision records the problem, the options with their numbers, and what failed. Each bug records who found it,
how it showed, its cause, the fix and the test. The testers and reviewers are models.

An entry describes the code of its time, and names any later entry that has replaced a part of it.
[The manual](../README.md#documentation) describes today's code, and lists the [open bugs](../README.md#known-issues).

` + "`go test ./docs -update` generates this index from each entry's title, and from its line such as `Area: feed`.\n"

var (
	updatesIndex = flag.Bool("update", false, "rewrite "+journalIndexName)
	areaPattern  = regexp.MustCompile(`(?m)^Area: (.*)$`)
)

// journalArea is one section of the index. An entry that names no area has the empty name.
type journalArea struct{ name, title string }

var journalAreas = []journalArea{
	{"consensus", "Consensus and recovery"},
	{"writes", "The write path"},
	{"clients", "Clients, reads and watches"},
	{"locks", "Locks, leases and jobs"},
	{"storage", "Storage and retention"},
	{"backup", "Backup, restore and undo"},
	{"feed", "The feed"},
	{"transport", "The transport"},
	{"operation", "Operation"},
	{"testing", "Tests and measurements"},
	{"", "Other"},
}

// listEntriesByArea maps the name of each area to the list items of its decisions, or of its bugs.
func listEntriesByArea(t *testing.T, selectsBugs bool) map[string]string {
	items := map[string]string{}
	for _, name := range listFiles(t, repository, "journal/*.md") {
		if name == journalIndexName || strings.HasPrefix(path.Base(name), "bug-") != selectsBugs {
			continue
		}
		entry, areaName := readFile(t, repository, name), ""
		if match := areaPattern.FindStringSubmatch(entry); match != nil {
			areaName = match[1]
		}
		isKnown := slices.ContainsFunc(journalAreas, func(area journalArea) bool { return area.name == areaName })
		require.True(t, isKnown, "%s has the area %q, which journalAreas lacks", name, areaName)
		heading := headingPattern.FindStringSubmatch(entry)
		require.NotNil(t, heading, "%s has no title", name)
		items[areaName] += fmt.Sprintf("- [%s](%s)\n", heading[1], path.Base(name))
	}
	return items
}

func formatAreas(items map[string]string) (sections string) {
	for _, area := range journalAreas {
		if items[area.name] != "" {
			sections += fmt.Sprintf("\n### %s\n\n%s", area.title, items[area.name])
		}
	}
	return sections
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	expected := journalIntroduction +
		"\n## Decisions\n" + formatAreas(listEntriesByArea(t, false)) +
		"\n## Bugs\n" + formatAreas(listEntriesByArea(t, true))
	if *updatesIndex {
		require.NoError(t, os.WriteFile(path.Join("..", journalIndexName), []byte(expected), 0o644))
	}
	if readFile(t, repository, journalIndexName) != expected {
		t.Errorf("%s is outdated; run go test ./docs -update", journalIndexName)
	}
}
