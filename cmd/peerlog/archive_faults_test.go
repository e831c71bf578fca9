package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Two archivers share one URL, and each round kills one of them and one voter. The retention is far below the
// written log, so the archive is whole only if the hold survives the changes of leader.
func TestArchiveHasEveryEventOnceThroughKills(t *testing.T) {
	const writerCount, roundCount, eventsPerRound = 16, 6, 600
	configure := func(_ *membership.Member, config *node.Config) { config.RetentionBytes = 1 << 20 }
	c := startCommandLine(t, devcluster.Options{Voters: 3, ConfigureNode: configure})
	voters := c.cluster.FilterByRole(membership.RoleVoter)
	waitForSettledFloor(t, voters[0])
	c.run(0, "archive", "register", "records", "--member", voters[0].Name)
	url, directory := newArchiveDirectory(t)
	copyLog := []string{"archive", "--to", url, "--name", "records"}

	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	config.RetryTimeout.Duration = 5 * time.Minute
	writer, err := client.New(config)
	require.NoError(t, err)
	defer writer.Close()
	var totalCount atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer writers.Wait()
	defer cancel()
	acknowledged := make([][]uint64, writerCount) // the log index of each event of each writer
	for number := range writerCount {
		writers.Go(func() {
			random, value := rand.NewChaCha8([32]byte{byte(number)}), make([]byte, 1000)
			for !isStopped.Load() {
				_, _ = random.Read(value) // never fails
				logIndex, err := writer.Append(ctx, fmt.Sprintf("event/%d/%d", number, len(acknowledged[number])), value)
				if !assert.NoError(t, err) {
					return
				}
				acknowledged[number] = append(acknowledged[number], logIndex)
				totalCount.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	countSegments := func() int {
		segments, _ := filepath.Glob(filepath.Join(directory, "log", "*"))
		return len(segments)
	}
	waitForProgress := func() {
		eventCount, segmentCount := totalCount.Load()+eventsPerRound/2, countSegments()
		require.Eventually(t, func() bool { return totalCount.Load() >= eventCount && countSegments() > segmentCount },
			5*time.Minute, 10*time.Millisecond)
	}
	startArchiver := func() *exec.Cmd {
		archiver := c.newCommand(t.Context(), append(copyLog, "--interval", "50ms")...)
		require.NoError(t, archiver.Start())
		return archiver
	}
	killArchiver := func(archiver *exec.Cmd) {
		require.NoError(t, archiver.Process.Kill())
		require.Error(t, archiver.Wait())
		require.False(t, archiver.ProcessState.Exited(), "the archiver ended by itself: %v", archiver.ProcessState)
	}
	archivers := []*exec.Cmd{startArchiver(), startArchiver()}
	for round := range roundCount {
		waitForProgress()
		victim := voters[round%len(voters)]
		if round%2 == 0 {
			victim, err = c.cluster.WaitForLeader(ctx)
			require.NoError(t, err)
		}
		victim.Kill()
		killArchiver(archivers[round%2])
		archivers[round%2] = startArchiver()
		waitForProgress()
		require.NoError(t, victim.Start())
		require.NoError(t, devcluster.WaitUntilReady(ctx, victim))
	}
	for _, archiver := range archivers {
		killArchiver(archiver)
	}
	// With no archiver, only the hold keeps these events.
	lastCount := totalCount.Load() + 3000
	require.Eventually(t, func() bool { return totalCount.Load() >= lastCount }, 5*time.Minute, 10*time.Millisecond)
	isStopped.Store(true)
	writers.Wait()
	c.run(0, append(copyLog, "--once")...)
	waitForNodeStatus(t, voters[0], func(status node.Status) bool { return status.OldestLogIndex > 2 })

	stdout, _ := c.run(0, "log", "read", "event/", "--archive", url, "--from-index", "1")
	archived, previousIndex := make([][]uint64, writerCount), uint64(0)
	for line := range strings.Lines(stdout) {
		fields := strings.SplitN(line, "\t", 4)
		logIndex, err := strconv.ParseUint(fields[0], 10, 64)
		require.NoError(t, err)
		require.Greater(t, logIndex, previousIndex)
		var number, sequence int
		_, err = fmt.Sscanf(fields[2], "event/%d/%d", &number, &sequence)
		require.NoError(t, err)
		require.Len(t, archived[number], sequence)
		archived[number], previousIndex = append(archived[number], logIndex), logIndex
	}
	require.Equal(t, acknowledged, archived)
}

// The successor keeps the client's configuration, so the cluster ID does not show that it has lost an archived event.
func TestArchiveRefusesASuccessorThatHasLostItsEvents(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	waitForSettledFloor(t, c.cluster.FindByName("voter-1"))
	url, _ := newArchiveDirectory(t)
	c.run(0, "archive", "register", "records", "--member", "voter-1")
	c.run(0, "log", "append", "event/kept", "value")
	c.run(0, "backup", "--archive", url+"/backups-only")
	c.run(0, "wait", "voter-1")
	c.cluster.FindByName("voter-1").Kill()
	c.run(0, "log", "append", "event/lost", "value", "--retry-timeout", "1m")
	c.run(0, "archive", "--to", url, "--name", "records", "--once")
	c.killNodes("voter-2", "voter-3")
	c.startNodes("voter-1")
	c.waitForStorage("voter-1")
	c.run(0, "recover", "--stopped", "voter-2,voter-3", "--yes")
	c.waitForSuccession("voter-1", 1)
	c.run(0, "log", "append", "event/later", "value", "--retry-timeout", "1m")

	c.requireFailure(exitFailure, "archive it to a new URL", "archive", "--to", url, "--once", "--node", "voter-1")
	// The cluster refuses the report, whose Raft index would release entries of the successor.
	c.requireFailure(exitFailure, "the cluster was recovered",
		"archive", "--to", url, "--name", "records", "--once", "--node", "voter-1")
	c.requireFailure(exitFailure, "a recovery separates", "backup", "--archive", url)
	c.requireFailure(exitFailure, "a recovery separates", "backup", "--archive", url+"/backups-only")
	c.requireFailure(exitFailure, "a recovery separates",
		"archive", "--to", url+"/backups-only", "--once", "--node", "voter-1")
	stdout, _ := c.run(0, "log", "read", "event/", "--archive", url)
	require.Contains(t, stdout, "event/lost")
	require.NotContains(t, stdout, "event/later")
	c.run(0, "archive", "--to", url+"/successor", "--name", "records", "--once", "--node", "voter-1")
	c.run(0, "backup", "--archive", url+"/successor")
	stdout, stderr := c.run(exitFailure, "log", "read", "event/", "--archive", url+"/successor")
	require.Contains(t, stdout, "event/kept")
	require.Contains(t, stderr, "lacks the log indexes 3 to ")
}
