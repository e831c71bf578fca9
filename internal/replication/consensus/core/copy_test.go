package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVoterDoesNotCopyFromALongerLostHistory(t *testing.T) {
	s := &script{}
	runCommands := func(commands ...string) (output string) {
		for _, command := range commands {
			output = s.run(t, command)
			s.Violation = nil // the old disks lose committed entries on purpose
		}
		return output
	}
	runCommands("cluster 3 0", "found 1", "save old 1 2", "kill 3")
	for range 20 {
		runCommands("write lost")
	}
	runCommands("reboot 1 2 3", "save lost 1", "restore old 1 2", "start 1 2 3")
	for range 100 {
		runCommands("wait 100ms")
	}
	require.Contains(t, runCommands("status"), "verified leader")

	runCommands("kill 2", "return lost 1", "start 1")
	for range 100 {
		require.NotRegexp(t, "copying|lost", runCommands("wait 100ms", "status 3"))
	}
}
