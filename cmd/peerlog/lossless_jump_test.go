package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestArchiveAndUndoPassASuccessionThatLosesNoWrite(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "archive", "register", "records", "--member", "client-a")
	c.run(0, "put", "truck/1/route", "Lyon")
	c.run(0, "put", "truck/1/driver", "Ada")
	var mistake struct {
		LogIndex uint64 `json:"log_index"`
	}
	c.runJSON(0, &mistake, "put", "truck/1/driver", "wrong")
	c.growSoleVoter()
	c.run(0, "put", "truck/1/route", "wrong")

	c.requireOutput("reverted 2, skipped 0\n", "undo", "--prefix", "truck/", "--from-index", fmt.Sprint(mistake.LogIndex))
	c.requireOutput("truck/1/driver\tAda\ntruck/1/route\tLyon\n", "get", "--prefix", "truck/")
	for _, prefix := range []string{"", "truck/"} {
		url, _ := newArchiveDirectory(t)
		c.run(0, "archive", "--to", url, "--once", "--prefix", prefix)
		for _, start := range []string{"--limit=100", "--from-index=2", "--since=1h", "--from-index=1000"} {
			c.requireSameRead(url, "truck/", start)
		}
	}
	c.waitForOutput(`records +client-a +\d{1,2} `, "status") // the lag
}

func TestArchiverOfAFollowerTakesOlderEntriesFromTheVoters(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	c.run(0, "put", "truck/1/route", "Lyon")
	c.run(0, "put", "truck/1/route", "Bern")
	c.eraseNode("follower-1")
	c.startNodes("follower-1")
	c.run(0, "wait", "follower-1")
	url, _ := newArchiveDirectory(t)
	c.run(0, "archive", "--to", url, "--once", "--node", "follower-1")
	c.requireSameRead(url, "truck/")

	url, _ = newArchiveDirectory(t)
	archiver, _ := c.start("archive", "--to", url, "--node", "follower-1", "--interval=100ms")
	c.waitForOutput("(?s)Lyon.*Bern", "log", "read", "truck/", "--archive", url)
	c.run(0, "put", "truck/1/route", "Turin")
	c.waitForOutput("(?s)Lyon.*Bern.*Turin", "log", "read", "truck/", "--archive", url)
	require.NoError(t, archiver.Process.Signal(os.Interrupt))
	require.NoError(t, archiver.Wait())
}
