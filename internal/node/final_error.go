package node

import (
	"errors"

	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
)

// FinalError is the failure of a node that was removed or has diverged. A restart cannot help.
type FinalError struct{ message string }

func (e *FinalError) Error() string { return e.message }

// convertFinalError returns nil if a restart may help. The result drops any storageError mark.
func convertFinalError(err error) error {
	for _, cause := range []error{transport.ErrRemoved, consensus.ErrRemoved, consensus.ErrDiverged, feed.ErrDiverged} {
		if errors.Is(err, cause) {
			return &FinalError{message: err.Error()}
		}
	}
	return nil
}
