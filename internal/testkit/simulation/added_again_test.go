package simulation

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestRemovedVoterIsAddedAgainWithItsKeyAndDisk(t *testing.T) {
	for name, missesRemoval := range map[string]bool{"after it missed its removal": true, "after its exit": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 4}, nil, func(t *testing.T, c *cluster) {
				returning := exclude(c.listVoters(), c.getLeader())[0]
				returning.isLeaving.Store(true)
				if missesRemoval {
					returning.kill()
				}
				require.True(t, c.changeMembers("removal", client.MemberChange{Remove: []string{returning.name}}))
				c.waitUntil("exit", progressTimeout, func(context.Context) error {
					if !returning.getProcess().isKilled.Load() {
						return errors.New("it is running")
					}
					return nil
				})
				c.requirePut("missed")
				require.True(t, c.changeMembers("addition", client.MemberChange{Add: []client.Member{returning.member}}))

				returning.isLeaving.Store(false)
				returning.restart()
				c.waitUntil("promotion", progressTimeout, func(ctx context.Context) error {
					member, err := c.findMember(ctx, returning.name)
					if member.Learner {
						return errors.New("it is a learner")
					}
					return err
				})
				c.requireKeyOn("missed", returning)
			})
		})
	}
}
