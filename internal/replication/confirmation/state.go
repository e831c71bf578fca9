package confirmation

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
)

// ErrForeignState means that a checkpoint was not made from the log beside it.
var ErrForeignState = errors.New("the state does not belong to the log")

// CheckState returns ErrForeignState unless the log of the node self has led to the checkpoint that replica has loaded.
func CheckState(replica *store.Store, self identity.Key) error {
	checkpoint := replica.GetLoadedCheckpoint()
	// No entry holds the founding members, and only a founder has them.
	if checkpoint.RaftIndex == 0 && checkpoint.Members != nil && checkpoint.Members.FindByKey(self) == nil {
		return fmt.Errorf("%w: its founding members lack the key %s", ErrForeignState, self.ShortString())
	}
	hasDiverged, err := feed.HasDiverged(replica, checkpoint.Position)
	if hasDiverged {
		return fmt.Errorf("%w: they differ at Raft index %d", ErrForeignState, checkpoint.RaftIndex)
	}
	return err
}
