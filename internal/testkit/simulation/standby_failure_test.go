package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestTwoOfThreeVotersOutlastAStandbyThatDiesDuringTheExchange(t *testing.T) {
	steps := map[string]func(client.Member) bool{
		"promotion": func(member client.Member) bool { return member.StandbyVoter && member.IsVoting() },
		"demotion":  func(member client.Member) bool { return member.Demoted },
	}
	for name, isResult := range steps {
		t.Run("after the "+name, func(t *testing.T) {
			runReplacementScript(t, 3, "B", func(t *testing.T, c *cluster) {
				failed := exclude(c.listVoters(), c.getLeader())[0]
				failed.kill()
				require.Eventually(t, func() bool {
					list, err := c.admin.ListMembers(t.Context())
					return err == nil && slices.ContainsFunc(list.Members, isResult)
				}, time.Minute, 20*time.Millisecond)
				c.findMachine("standby-1").kill()
				c.requirePut("with two voters")
				failed.restart()
				require.Eventually(t, func() bool { // a dead learner is given up after a minute
					return c.checkVoters(t.Context(), "123") == nil
				}, 2*time.Minute, time.Second)
			})
		})
	}
}
