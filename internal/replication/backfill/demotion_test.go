package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestVoterThatHasAppliedItsDemotionGoesOnCopying(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		demoted := c.voters[2]
		c.missEvents(demoted, 30, c.voters[:2]...)
		var err error
		c.members, err = c.members.ApplyRoleChange(membership.RoleChange{Kind: membership.Demote, Name: demoted.member.Name})
		require.NoError(t, err)
		c.addEntry(&record.Batch{Members: c.members})
		c.appendEvents(0, c.voters...)
		demoted.isBehind.Store(true)
		c.startNodes(c.voters...)

		demoted.filler.Close()
		isCurrent := func() bool { return true }
		demoted.filler = Start(Config{ // as on a voter, with no GetUpstream
			Transport: demoted.transport, Store: demoted.Store, Logger: quietLogger, IsCurrent: isCurrent,
		})
		demoted.waitUntilComplete(time.Minute)
	})
}
