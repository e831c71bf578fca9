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
			s.Violation = nil // the forced recovery loses committed entries on purpose
		}
		return output
	}
	runCommands("cluster 3 0", "found 1", "save old 2", "kill 3")
	for range 20 {
		runCommands("write lost")
	}
	runCommands("restore old 2", "reboot 1 2 3", "force 2 3")
	for range 100 {
		runCommands("wait 100ms")
	}
	require.Contains(t, runCommands("status 2 3"), "verified leader")

	runCommands("kill 2", "start 1")
	for range 100 {
		require.NotRegexp(t, "copying|lost", runCommands("wait 100ms", "status 3"))
	}
}
