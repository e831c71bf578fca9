package consensus

import (
	"context"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// CanRecover reports whether withDataCount verified or unverified voters can resume a list of voterCount,
// once all its other voters are lost or declared lost.
func CanRecover(voterCount, withDataCount int) bool {
	return withDataCount >= core.CountRecoveryQuorum(voterCount)
}

type declarationRequest struct {
	names  []string
	result chan error // with a buffer of 1
}

// DeclareLost lets the elections that this voter wins omit the voters with names, until the next commit or the end of
// this process. It replaces any earlier declaration. Its errors are *protocol.Error, or that of ctx.
func (n *Node) DeclareLost(ctx context.Context, names []string) error {
	request := declarationRequest{names: names, result: make(chan error, 1)}
	select {
	case n.declarations <- request:
		return <-request.result // a step never blocks
	case <-n.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}
