package client

import (
	"context"
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// DeclareVotersLost lets a recovery that the voter with the key node leads proceed without the voters with names.
// It needs the admin grant. No write is lost while the declared, old and empty disks together are a minority.
//
// A declaration replaces that voter's last one, and ends with the next commit or with the voter's process. Only
// a voter with the newest log can lead, so send it to every voter that is not named. No names withdraw it.
// The error is [ErrMembershipRefused] if that voter has a leader, or if too few voters would remain.
// It is [ErrUnsupported] for a voter below protocol version 3, which needs no declaration.
func (c *Client) DeclareVotersLost(ctx context.Context, node PublicKey, names []string) error {
	for _, name := range names {
		if name == "" || strings.Contains(name, ",") {
			return convertError(protocol.Errorf(protocol.CodeInvalidArgument, "%q is not the name of a member", name), false)
		}
	}
	if node.IsZero() {
		return convertError(protocol.Errorf(protocol.CodeInvalidArgument, "a declaration needs the key of a voter"), false)
	}
	status, err := c.GetStatus(ctx, node)
	if err != nil {
		return err
	}
	if status.Time.IsZero() {
		return convertError(protocol.Errorf(protocol.CodeUnsupported,
			"the node is below protocol version 3, and takes no declaration of lost voters"), false)
	}
	_, err = c.executeOn(ctx, node, &protocol.Request{Kind: protocol.KindDeclareLost, Name: strings.Join(names, ",")})
	return err
}
