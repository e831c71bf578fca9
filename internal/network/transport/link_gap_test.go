package transport_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestFollowerThatMissedDroppedLinksFollowsTheKeptOnes(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 follower1", func(t *testing.T, c *cluster) {
		added := c.addNode("voter2")
		changes := []func([]membership.Member) []membership.Member{addMember(added), removeMember(added.name)}
		var links []voterchain.Link
		var outdated *membership.List
		for index := range voterchain.MaxLinks + 3 {
			previous := voterchain.NewVoterList(c.members)
			c.changeMembers(changes[index%len(changes)])
			link := voterchain.NewLink(previous.Keys, voterchain.NewVoterList(c.members))
			links = append(links, link.Sign(c.id, c.nodes["voter1"].config.PrivateKey))
			if index == 1 {
				outdated = c.members
			}
		}
		voter := c.start("voter1")
		voter.SetAppliedLinks(links)
		var logs bytes.Buffer
		c.nodes["follower1"].config.Logger = slog.New(slog.NewTextHandler(&logs, nil))
		follower := c.startWithMembers("follower1", outdated)
		follower.SetAppliedLinks(links[:2])

		follower.connect(t, voter, transport.StreamFeed)
		time.Sleep(time.Second)
		require.Equal(t, voterchain.NewVoterList(c.members), follower.GetVoterList())
		follower.shutDown()
		require.NotContains(t, logs.String(), "conflict")
	})
}
