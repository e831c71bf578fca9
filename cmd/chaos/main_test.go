package main

import (
	"bytes"
	"encoding/json"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

// TestMain lets the test binary serve as the nodes of a scenario.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		main()
	}
	os.Exit(m.Run())
}

func TestRejectsBadArguments(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--seed 1":               "expected --scenario NAME, --inventory FILE or --list",
		"--inventory hosts.toml": "missing [cluster-dir]",
		"--inventory absent.toml --cluster-dir d": "absent.toml",
		"--scenario nothing":                      `unknown scenario "nothing", expected one of`,
		"--scenario roaming --size huge":          `unknown size "huge"`,
		"--scenario roaming --duration -1s":       "--duration is -1s",
		"--scenario roaming --seed x":             `invalid argument "x"`,
	} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitUsage, runCommand(t.Context(), strings.Fields(arguments), &stdout, &stderr), arguments)
		require.Contains(t, stderr.String(), expected)
	}
}

func TestListsScenarios(t *testing.T) {
	var stdout bytes.Buffer
	require.Zero(t, runCommand(t.Context(), []string{"--list"}, &stdout, t.Output()))
	require.Contains(t, stdout.String(), "redial-storm")
}

// TestKillAllKeepsEveryPromise ignores time limits, which a loaded test machine may miss.
func TestKillAllKeepsEveryPromise(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the scenarios need Unix signals")
	}
	var stdout bytes.Buffer
	runCommand(t.Context(), []string{"--scenario", "kill-all", "--size", "small", "--duration", "1ms", "--dir", t.TempDir()}, &stdout, t.Output())
	var report chaos.Report
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	require.Positive(t, report.AcknowledgedWrites)
	require.Positive(t, report.CheckedReads)
	for _, message := range report.Messages {
		require.Regexp(t, `^(violation|host stall): (limit|election|caller-error):`, message)
	}
}
