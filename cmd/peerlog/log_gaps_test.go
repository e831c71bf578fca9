package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// newBillingArguments returns a consumer of truck/1/ that appends one invoice for each event.
func newBillingArguments(flags ...string) []string {
	const bill = `while read event; do echo '{"then": [{"op": "append", "key": "invoice", "value": "due"}]}'; done`
	arguments := []string{"consume", "billing", "truck/1/", "--partitions=2", "--ttl=2s", "--from-oldest"}
	return append(append(arguments, flags...), "--", "sh", "-c", bill)
}

// requireInvoices runs the consumer until the log has at least invoiceCount invoices, and then requires that number.
func (c commandLine) requireInvoices(invoiceCount int, flags ...string) {
	countInvoices := func() int {
		output, _ := c.newCommand(c.t.Context(), "log", "read", "invoice", "--events-only").Output() // it fails after a gap
		return len(regexp.MustCompile(`(?m)invoice`).FindAll(output, -1))
	}
	member, _ := c.start(newBillingArguments(flags...)...)
	require.Eventually(c.t, func() bool { return countInvoices() >= invoiceCount }, time.Minute, 50*time.Millisecond)
	require.NoError(c.t, member.Process.Signal(os.Interrupt))
	require.NoError(c.t, member.Wait())
	require.Equal(c.t, invoiceCount, countInvoices())
}

func TestReadersPassASuccessionThatLosesNoWrite(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1})
	c.run(0, "log", "append", "truck/1/done", "before")
	c.run(0, "put", "truck/1/driver", "leased", "--ttl=10m") // the succession puts this key again
	c.requireInvoices(2)
	c.growSoleVoter()
	c.run(0, "log", "append", "truck/1/done", "after")
	c.requireInvoices(3)

	const expected = `^[^\n]*before[^\n]*\n[^\n]*leased[^\n]*\n[^\n]*after[^\n]*\n$`
	for _, name := range []string{"voter-1", "follower-1", "leaf-1"} {
		c.waitForSuccession(name, 1)
		for _, arguments := range [][]string{{"read"}, {"read", "--from-index=2"}, {"follow", "--from-oldest", "--limit=3"}} {
			stdout, _ := c.run(0, append([]string{"log", arguments[0], "truck/1/", "--node", name}, arguments[1:]...)...)
			require.Regexp(t, expected, stdout, "%v on %s", arguments, name)
		}
	}
	stdout, _ := c.run(0, "log", "read", "truck/1/", "--since=1h")
	require.Regexp(t, expected, stdout)
	c.requireFailure(exitFailure, "compacted", "watch", "truck/1/driver", "--prefix", "--from-index=2")
}

func TestConsumerContinuesAfterALossySuccessionWithoutRepeatingAnEffect(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	c.run(0, "put", "truck/1/driver", "leased", "--ttl=10m")
	c.requireInvoices(1)
	c.run(0, "log", "append", "truck/1/done", "before")
	c.run(0, "wait")
	c.killNodes("voter-1", "voter-2")
	c.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	c.endEmbargo()
	c.run(0, "log", "append", "truck/1/done", "after")
	_, stderr := c.run(exitFailure, newBillingArguments()...)
	c.requireInvoices(3, "--skip-gaps-before", findLastNumber(t, stderr))
}

// endEmbargo lets a consumer group claim its partitions.
func (c commandLine) endEmbargo() {
	output, _ := c.newCommand(c.t.Context(), "lock", "dock", "--try", "--", "true").CombinedOutput()
	remedy := regexp.MustCompile(`peerlog lease revoke (\w+)`).FindSubmatch(output)
	require.NotNil(c.t, remedy, "%s", output)
	c.run(0, "lease", "revoke", string(remedy[1]))
}

func findLastNumber(t *testing.T, text string) string {
	numbers := regexp.MustCompile(`\d+`).FindAllString(text, -1)
	require.NotEmpty(t, numbers, text)
	return numbers[len(numbers)-1]
}

func TestStartAtOldestDeliversTheEventsOfABackup(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	file, voter := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("voter-1")
	c.run(0, "put", "truck/1/route", "Bern")
	c.run(0, "log", "append", "truck/1/done", "before")
	c.run(0, "backup", file)
	c.eraseNode(voter.Name)
	c.startNodes(voter.Name)
	c.waitForStorage(voter.Name)
	c.run(0, "recover", "--yes", "--from", file, "--keep-backup-members", "--as-voter", voter.ConfigPath)
	c.endEmbargo()
	c.run(0, "log", "append", "truck/1/done", "after")

	stdout, stderr := c.run(exitFailure, "log", "follow", "truck/1/", "--from-oldest", "--limit=2")
	require.Regexp(t, `^[^\n]*before[^\n]*\n$`, stdout)
	c.requireInvoices(2, "--skip-gaps-before", findLastNumber(t, stderr))
	c.run(0, "log", "append", "truck/2/done", "after")
	stdout, _ = c.run(0, "log", "follow", "truck/2/", "--from-oldest", "--limit=1")
	require.Contains(t, stdout, "after", "a reader with no restored event meets no gap")
}
