package testprocess

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// modeVariable makes the test binary act as a package that uses RunEach.
const modeVariable = "TESTPROCESS_MODE"

func TestMain(m *testing.M) {
	if os.Getenv(modeVariable) != "" && IsWholePackage() {
		os.Exit(RunEach(2))
	}
	m.Run()
}

func TestRunEachReportsTheResultOfEveryProcess(t *testing.T) {
	switch os.Getenv(modeVariable) {
	case "pass":
		return
	case "fail":
		t.Fatal("the expected failure")
	case "panic":
		panic("the expected failure")
	}
	for mode, expectedExitCode := range map[string]int{"pass": 0, "fail": 1, "panic": 1} {
		command := exec.Command(os.Args[0], "-test.v")
		command.Env = append(os.Environ(), modeVariable+"="+mode)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), "=== RUN   "+t.Name())
		if expectedExitCode != 0 {
			require.Contains(t, string(output), "the expected failure")
		}
	}
}
