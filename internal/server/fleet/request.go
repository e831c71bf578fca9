package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

// frameTimeout exceeds the duration of a ping on behalf of the requester.
const frameTimeout = 3 * pingTimeout

// sendRequest passes the reply to readReply, and closes stream.
func sendRequest(ctx context.Context, stream *transport.Stream, messageType uint8, request []byte, readReply func(*wire.Decoder)) error {
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	if err := conn.WriteMessage(messageType, []byte{byte(stream.Version())}, request); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	replyType, reply, err := conn.ReadMessage(maxMessageBytes, frameTimeout)
	switch {
	case err != nil:
		return cmp.Or(ctx.Err(), err)
	case replyType == messageError:
		return errors.New(sanitizeText(string(reply), maxTextBytes))
	case replyType != messageReply:
		return fmt.Errorf("%w: fleet reply has the type %d", wire.ErrMalformed, replyType)
	}
	decoder := wire.NewDecoder(reply)
	readReply(decoder)
	return decoder.Finish()
}

func sendQuery(ctx context.Context, stream *transport.Stream, request query) (reply *queryReply, err error) {
	err = sendRequest(ctx, stream, messageQuery, request.encode(), func(d *wire.Decoder) {
		reply = readQueryReply(d, stream.Version(), stream.Peer())
	})
	return reply, err
}
