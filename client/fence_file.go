package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	fenceFileSuffix = ".fence"
	// sharedFenceID is the fence of every client with Config.SharesWriteFence. The cluster separates the keys.
	sharedFenceID = 1
)

// loadFence returns the shared fence, with the epoch of the file at path if that is readable and recent. With an old
// epoch the cluster would keep the fence for ever, which costs each client without the file a retry.
func loadFence(path string) protocol.Fence {
	fence := protocol.Fence{ID: sharedFenceID}
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) < protocol.FenceRetention {
		content, _ := os.ReadFile(path)
		fence.Epoch, _ = strconv.ParseUint(strings.TrimSpace(string(content)), 10, 63)
	}
	return fence
}

// saveFence passes the epoch to the next process, if a write of c has had an unknown outcome.
func (c *Client) saveFence() error {
	fence, isRaised := c.rpc.GetFence()
	if c.fenceFile == "" || !isRaised || fence.Epoch <= loadFence(c.fenceFile).Epoch {
		return nil
	}
	if err := configfile.Replace(c.fenceFile, fmt.Appendln(nil, fence.Epoch), 0o644); err != nil {
		return fmt.Errorf("the write can apply after those of the next process; use a writable peer_cache_file: %w", err)
	}
	return nil
}

// FenceAbandonedWrites returns once each earlier write with an unknown outcome has applied or can no longer apply.
// Every write has that effect, so this is for a caller that decides from a read whether to write at all.
func (c *Client) FenceAbandonedWrites(ctx context.Context) error {
	if fence, _ := c.rpc.GetFence(); fence.Epoch == 0 {
		return nil
	}
	// No lease has the ID 0, so this write, which needs no grant, only records the epoch.
	if err := c.RevokeLease(ctx, 0); !errors.Is(err, ErrLeaseNotFound) {
		return err
	}
	return nil
}
