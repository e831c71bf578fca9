package jobqueue

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// olderNode has an empty queue, and refuses requests with the messages of a release.
type olderNode struct {
	Backend
	isVersion2 bool
}

func (n olderNode) Execute(_ context.Context, request *protocol.Request) (*protocol.Response, error) {
	const bodyFieldsEnd = 1 << 11 // of version 3
	body := protocol.AppendRequestBody(nil, request)
	var message string
	switch fields, _ := binary.Uvarint(body[1:]); {
	case fields >= bodyFieldsEnd:
		message = "decode request: unknown fields 0x800"
	case n.isVersion2 && request.IsConditional:
		message = "a conditional request must be a transaction with no Else"
	case n.isVersion2 && len(request.Prefixes) > 2:
		message = "a claim needs two prefixes, and a lease or a positive TTL"
	case n.isVersion2 && request.Kind != protocol.KindClaim:
		message = "request has the unknown kind 26"
	default:
		return &protocol.Response{Txn: &protocol.TxnResult{Succeeded: !request.IsConditional}}, nil
	}
	return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%s", message)
}

func TestOlderNodeServesAClaimOrAsksForAnUpgrade(t *testing.T) {
	for _, requestID := range []string{"", "claim-1"} {
		request := ClaimRequest{
			QueuePrefix: "jobs/", ClaimPrefix: "running/", TTL: time.Minute, RequestID: requestID,
			MaxAttempts: 3, DeadLetterPrefix: "dead/", Interrupt: t.Context(),
		}
		_, err := Claim(t.Context(), olderNode{}, request)
		require.Equal(t, protocol.CodeKeyNotFound, protocol.GetCode(err), err)
		_, err = Claim(t.Context(), olderNode{isVersion2: true}, request)
		require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(err), err)
	}
	_, err := PutDelayed(t.Context(), olderNode{isVersion2: true}, "jobs/1", nil, time.Minute, "")
	require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(err), err)
}
