package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/s3server"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func newArchiveDirectory(t *testing.T) (url, directory string) {
	directory = t.TempDir()
	return "file:///" + strings.TrimPrefix(filepath.ToSlash(directory), "/"), directory
}

// addReader returns the command line of a new client that may only read prefix.
func (c commandLine) addReader(name, prefix string) commandLine {
	config, err := client.LoadConfig(c.configPath)
	require.NoError(c.t, err)
	directory := c.t.TempDir()
	config.KeyFile = filepath.Join(directory, "key")
	key, _ := c.run(0, "keygen", config.KeyFile)
	c.run(0, "member", "add", name, "--role", "client", "--key", strings.TrimSpace(key), "--read", prefix)
	c.configPath = filepath.Join(directory, "client.toml")
	require.NoError(c.t, config.Save(c.configPath))
	return c
}

// requireSameRead checks that the archive at url and the cluster give the same output.
func (c commandLine) requireSameRead(url string, arguments ...string) {
	c.t.Helper()
	arguments = append([]string{"log", "read", "--json"}, arguments...)
	expected, _ := c.run(0, arguments...)
	require.NotEmpty(c.t, expected, arguments)
	c.configPath = "absent.toml"
	actual, _ := c.run(0, append(arguments, "--archive", url)...)
	require.Equal(c.t, expected, actual, arguments)
}

// readEventTime returns the time and the cursor of the first event of prefix.
func (c commandLine) readEventTime(prefix string) (eventTime, cursor string) {
	var event struct{ Time, Cursor string }
	c.runJSON(0, &event, "log", "read", prefix, "--limit", "1")
	return event.Time, event.Cursor
}

func TestArchiveAndRestoreInDirectory(t *testing.T) {
	url, _ := newArchiveDirectory(t)
	checkArchiveAndRestore(startCommandLine(t, devcluster.Options{Voters: 1}), url)
}

func TestArchiveAndRestoreInS3(t *testing.T) {
	for name, value := range s3server.Start(t) {
		t.Setenv(name, value)
	}
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1})
	c := commandLine{t: t, cluster: cluster, configPath: cluster.GetClientConfigPath("A")}
	checkArchiveAndRestore(c, "s3://"+s3server.Bucket+"/peerlog")
}

func checkArchiveAndRestore(c commandLine, url string) {
	t := c.t
	waitForSettledFloor(t, c.cluster.Nodes[0])
	archiver := c.addReader("archiver", "")
	copyLog := []string{"archive", "--to", url, "--name", "records", "--once"}
	archiver.requireFailure(exitFailure, "needs the admin grant or a registered archive", "backup", "--archive", url)
	archiver.requireFailure(exitNotApplied, "not an admin", "archive", "register", "records", "--member", "archiver")
	archiver.requireFailure(exitFailure, `no archive "records" is registered`, copyLog...)
	c.run(0, "archive", "register", "records", "--member", "archiver")

	c.run(0, "put", "route/7", "first")
	c.run(0, "log", "append", "invoice/1", "before the backup")
	archiver.run(0, "backup", "--archive", url)
	archiver.run(0, copyLog...)
	c.run(0, "put", "route/7", "second", "--request-id", "once")
	c.run(0, "put", "presence/7", "online", "--ttl", "1h")
	c.run(0, "log", "append", "invoice/2", "after the backup")
	throughTime, cursor := c.readEventTime("invoice/2")
	archiver.run(0, copyLog...)
	c.run(0, "del", "route/7")
	c.run(0, "log", "append", "invoice/3", "after the mistake")
	archiver.run(0, "backup", "--archive", url)
	c.run(0, "put", "route/8", "last")
	archiver.run(0, copyLog...)

	for _, arguments := range [][]string{
		{}, {"route/"}, {"--events-only"}, {"--members"}, {"--match", "*/7"}, {"--from-index", "5", "--through-index", "7"},
		{"--since", throughTime}, {"--until", throughTime}, {"--cursor", cursor}, {"--limit", "2"},
	} {
		c.requireSameRead(url, arguments...)
	}
	c.requireFailure(exitFailure, "ends at log index", "log", "read", "--archive", url, "--through-index", "99")
	c.requireFailure(exitFailure, "holds the whole log", "archive", "--to", url, "--prefix", "invoice/", "--once")

	// A faster archiver of another URL would release the log that this one needs.
	copyToSecond := []string{"archive", "--to", url + "/second", "--name", "records", "--once"}
	archiver.requireFailure(exitFailure, "is at another URL", copyToSecond...)
	c.run(0, "archive", "register", "records", "--member", "archiver")
	archiver.run(0, copyToSecond...)
	archiver.requireFailure(exitFailure, "is at another URL", copyLog...)

	stdout, _ := c.run(0, "restore", "--archive", url, "--through-index", "6", "--dir", t.TempDir()+"/index")
	require.Contains(t, stdout, "restored log index 6 ")
	directory := filepath.Join(t.TempDir(), "restored")
	restore := []string{"restore", "--archive", url, "--dir", directory}
	c.requireFailure(exitFailure, "may lack later writes", append(restore, "--through-time", "2999-01-01T00:00:00Z")...)
	c.requireFailure(exitFailure, "backups is after that time", append(restore, "--through-time", "7d")...)
	c.run(0, append(restore, "--through-time", throughTime)...)
	newestDirectory := filepath.Join(t.TempDir(), "newest")
	c.run(0, "restore", "--archive", url, "--dir", newestDirectory)
	stopNodes(t, c.cluster)

	restored := c
	var stop func()
	restored.configPath, stop = startRestoredCluster(t, directory, c.cluster, c.cluster.Nodes)
	restored.requireOutput("second\n", "get", "route/7")
	restored.requireOutput("online\n", "get", "presence/7")
	stdout, _ = restored.run(0, "log", "read", "invoice/", "--events-only")
	require.Regexp(t, `(?s)^[^\n]*invoice/1[^\n]*\n[^\n]*invoice/2[^\n]*\n$`, stdout)
	_, stderr := restored.run(0, "put", "route/7", "second", "--request-id", "once")
	require.Contains(t, stderr, "nothing changed", "the replay must restore the request IDs too")
	restored.requireFailure(exitFailure, "the archive is of cluster", copyLog...)
	restored.requireFailure(exitFailure, "the archive is of cluster", "backup", "--archive", url)

	// The archive of a restored cluster begins with the events that the restore has kept.
	restored.run(0, "log", "append", "invoice/4", "after the restore")
	restored.run(0, "archive", "--to", url+"/restored", "--name", "records", "--once")
	restored.requireSameRead(url+"/restored", "invoice/")
	restored.requireFailure(exitFailure, "lacks the puts and deletes",
		"log", "read", "--archive", url+"/restored", "--from-index", "2")
	restored.requireFailure(exitFailure, "lacks the log indexes",
		"log", "read", "--archive", url+"/restored", "--from-index", "2", "--events-only")
	stop()

	restored.configPath, _ = startRestoredCluster(t, newestDirectory, c.cluster, c.cluster.Nodes)
	restored.requireOutput("last\n", "get", "route/8")
	stdout, _ = restored.run(0, "get", "--prefix", "route/")
	require.NotContains(t, stdout, "route/7")
}

func TestArchiveOfPrefixesNeedsOnlyTheirGrant(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	waitForSettledFloor(t, c.cluster.Nodes[0])
	url, directory := newArchiveDirectory(t)
	billing, other := c.addReader("billing", "invoice/"), c.addReader("other", "invoice/")
	c.run(0, "archive", "register", "invoices", "--member", "billing")
	copyLog := []string{"archive", "--to", url, "--prefix", "invoice/", "--name", "invoices", "--once"}
	for number := range 3 {
		c.run(0, "log", "append", fmt.Sprint("invoice/", number), "paid")
		c.run(0, "put", "salary/1", "confidential")
		billing.run(0, copyLog...)
	}
	c.requireSameRead(url, "invoice/")
	c.requireFailure(exitFailure, "holds only the prefixes", "log", "read", "salary/", "--archive", url)
	c.requireFailure(exitFailure, "needs the whole log", "restore", "--archive", url, "--dir", directory+"/restored")
	billing.requireFailure(exitFailure, "may not read", "archive", "--to", url+"/all", "--once")
	billing.requireFailure(exitFailure, "may not read", "backup", "--archive", url)
	billing.requireFailure(exitNotApplied, "not an admin", "archive", "drop", "invoices")
	other.requireFailure(exitFailure, "is not registered for", copyLog...)
	other.requireFailure(exitFailure, "registered archive", "archive", "--to", url, "--prefix", "invoice/", "--once")
	segments, err := filepath.Glob(filepath.Join(directory, "log", "*"))
	require.NoError(t, err)
	require.Len(t, segments, 3)
	for _, path := range segments {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), "salary")
	}
}

func TestArchiveHoldsTheFloorAndRecordsAGap(t *testing.T) {
	configure := func(_ *membership.Member, config *node.Config) { config.RetentionBytes = 4 << 20 }
	c := startCommandLine(t, devcluster.Options{Voters: 1, ConfigureNode: configure})
	voter := c.cluster.Nodes[0]
	waitForSettledFloor(t, voter)
	url, _ := newArchiveDirectory(t)
	copyLog := []string{"archive", "--to", url, "--name", "records", "--once"}
	c.run(0, "archive", "register", "records", "--member", voter.Name)
	writeThreeRetentions := func(topic string) {
		c.run(0, "log", "append", topic, "value")
		for range 12 {
			c.putRandom(1 << 20)
		}
	}
	writeThreeRetentions("held")
	waitForNodeStatus(t, voter, func(status node.Status) bool {
		return len(status.Archives) == 1 && status.Archives[0].Lag == 13
	})
	var shown fleetJSON
	stdout, _ := c.run(0, "status", "--json")
	require.NoError(t, json.Unmarshal([]byte(stdout), &shown.logReaders))
	require.Greater(t, shown.Archives[0].RetentionUsed, 2.5)
	stdout, _ = c.run(0, "status")
	require.Contains(t, stdout, "only while their disks have room")
	metrics, err := voter.Fetch(t.Context(), "/metrics")
	require.NoError(t, err)
	require.Contains(t, string(metrics), `peerlog_archive_retention_used_ratio{archive="records"} `)

	c.run(0, copyLog...)
	waitForNodeStatus(t, voter, func(status node.Status) bool { return status.OldestLogIndex > 3 })
	stdout, _ = c.run(0, "log", "read", "held", "--archive", url, "--from-index", "1")
	require.Contains(t, stdout, "held")

	c.run(0, "backup", "--archive", url, "--no-events")
	c.run(0, "archive", "drop", "records")
	writeThreeRetentions("lost")
	waitForNodeStatus(t, voter, func(status node.Status) bool { return status.OldestLogIndex > 17 })
	_, stderr := c.run(0, "archive", "--to", url, "--once")
	require.Contains(t, stderr, "the archive has a gap")
	c.requireFailure(exitFailure, "lacks the log indexes 15 to ", "log", "read", "lost", "--archive", url)
	c.requireFailure(exitFailure, "lacks the entries after log index 14",
		"restore", "--archive", url, "--dir", filepath.Join(t.TempDir(), "restored"))
}
