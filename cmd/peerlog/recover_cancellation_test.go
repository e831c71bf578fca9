package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/recoverer"
)

// waitForEndorsements waits until the node called name has retired, and has endorsed planCount plans.
func (c commandLine) waitForEndorsements(name string, planCount int) {
	config, err := loadClientConfig(c.configPath)
	require.NoError(c.t, err)
	keyed, _, err := startTransportWithCache(config, nil)
	require.NoError(c.t, err)
	defer keyed.Close()
	require.Eventually(c.t, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		report, err := recovery.QueryReport(ctx, keyed, c.cluster.FindByName(name).Key, recovery.Query{})
		if err != nil {
			return false
		}
		plans, isKnown := report.DecodeEndorsedPlans()
		return isKnown && len(plans) == planCount
	}, time.Minute, 20*time.Millisecond)
}

// proposeInProcess returns what `peerlog recover` would carry out, so that a test can interrupt it at an exact step.
func (c commandLine) proposeInProcess(stoppedNames ...string) (*recoverer.Execution, *recoverer.Proposal) {
	options := &recoverOptions{configPath: c.configPath, Options: recoverer.Options{StoppedNames: stoppedNames}}
	config, err := options.loadTransportConfig()
	require.NoError(c.t, err)
	survey, err := recoverer.TakeSurvey(c.t.Context(), config, nil)
	require.NoError(c.t, err)
	proposal, err := proposeSuccessor(c.t.Context(), options, config, survey)
	require.NoError(c.t, err)
	return &recoverer.Execution{Config: config, SetStage: func(string, ...any) {}}, proposal
}

func TestRecoverCancelsAPlanThatEveryParticipantHasRetiredForButNotSigned(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait")
	c.killNodes("voter-1", "voter-2")
	execution, proposal := c.proposeInProcess("voter-1", "voter-2")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The node's restart fails the first request, so this runs before the second one, which gets the signature.
	execution.SetStage = func(string, ...any) {
		if _, err := os.Stat(filepath.Join(c.cluster.FindByName("voter-3").DataDirectory, "succession")); err == nil {
			cancel()
		}
	}
	require.Error(t, execution.Run(ctx, proposal))
	waitForNodeStatus(t, c.cluster.FindByName("voter-3"), isRetired)

	c.startNodes("voter-1", "voter-2")
	c.run(0, "wait", "voter-1", "voter-2")
	c.waitForOutput("have returned from an interrupted recovery: voter-3", "recover", "--yes")
	c.run(0, "wait", "voter-3")
	c.requireOutput("Turin\n", "get", "route", "--node", "voter-3")
	require.ErrorContains(t, execution.Run(t.Context(), proposal), "voter-3 has not retired")
}

func TestRecoverCancelsARecoveryThatWasInterruptedTwice(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5})
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait")
	c.killNodes("voter-1", "voter-2", "voter-3")
	for planCount := 1; planCount <= 2; planCount++ {
		c.waitForStorage("voter-5")
		execution, proposal := c.proposeInProcess("voter-1", "voter-2", "voter-3")
		c.killNodes("voter-5")
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- execution.Run(ctx, proposal) }()
		c.waitForEndorsements("voter-4", planCount)
		cancel()
		require.Error(t, <-result)
		c.startNodes("voter-5")
	}
	c.startNodes("voter-1", "voter-2", "voter-3")
	c.run(0, "wait", "voter-1", "voter-2", "voter-3", "voter-5")
	c.waitForOutput("have returned from an interrupted recovery: voter-4", "recover", "--yes")
	c.run(0, "wait", "voter-4")
	c.requireOutput("Turin\n", "get", "route", "--node", "voter-4")
}
