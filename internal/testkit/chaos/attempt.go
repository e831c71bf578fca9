package chaos

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// Attempt lets package simulation send a recorded request, and classify its result, as the scenarios do.
type Attempt struct {
	history.Request
	// ExpectedModIndex is the log index of Request.ExpectedWriteID.
	ExpectedModIndex uint64
	RequestID        string
}

// SendThroughClient uses the Go client, which may retry.
func (a Attempt) SendThroughClient(sender *client.Client, timeout time.Duration) history.Result {
	return a.send(&nativeFrontEnd{client: sender}, timeout)
}

// SendThroughEtcd makes one call to an etcd listener.
func (a Attempt) SendThroughEtcd(connection *grpc.ClientConn, timeout time.Duration) history.Result {
	return a.send(&etcdFrontEnd{connection: connection}, timeout)
}

func (a Attempt) send(f frontEnd, timeout time.Duration) history.Result {
	txn := newTransaction(a.Request, a.ExpectedModIndex)
	txn.requestID = a.RequestID
	return executeWithin(context.Background(), timeout, f, txn)
}
