package client

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// RegisterArchive lets the member memberName run `peerlog archive --name name` for what it may read. The voters then
// keep the log until that archive has it, as long as their disks have room. It needs the admin grant.
func (c *Client) RegisterArchive(ctx context.Context, name, memberName string, id ...RequestID) error {
	return c.changeArchive(ctx, &protocol.Request{
		Kind: protocol.KindRegisterArchive, ID: getRequestID(id), Name: name, Prefixes: []string{memberName},
	})
}

// DropArchive ends the registration of an archive. It needs the admin grant.
func (c *Client) DropArchive(ctx context.Context, name string, id ...RequestID) error {
	return c.changeArchive(ctx, &protocol.Request{Kind: protocol.KindDropArchive, ID: getRequestID(id), Name: name})
}

func (c *Client) changeArchive(ctx context.Context, request *protocol.Request) error {
	_, err := c.rpc.Execute(ctx, request)
	return convertError(protocol.ConvertArchiveRefusal(err), true)
}
