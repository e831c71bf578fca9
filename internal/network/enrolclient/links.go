package enrolclient

import (
	"context"

	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

// failuresPerLinkQuery keeps the queries from doubling the load of a cluster that has no leader.
const failuresPerLinkQuery = 4

// findNewerVoters returns the voters that have followed those of request, if target proves any, and otherwise nil.
func (c *Client) findNewerVoters(ctx context.Context, target *endpoint, request *enrolment.Request) voterchain.Keys {
	reply, err := transport.QueryEnrolment(ctx, c.Network, target.seed.Key, target.address, request.EncodeLinkQuery())
	if err != nil {
		return nil
	}
	voters, err := request.FollowLinkReply(reply)
	if err != nil || voters.Equal(request.Voters) {
		return nil
	}
	return voters
}
