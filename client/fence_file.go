package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// fenceFormat is the end of the name of a fence file, with the fence's ID and epoch.
	fenceFormat = ".fence-%x-%d"
	// All commands of protocol version 2 share one fence, and keep its epoch in one file.
	sharedFenceSuffix = ".fence"
	// mirrorSuffix ends that file if it only makes those commands exclude the writes of a linked fence. They ignore
	// the white space. This version does not raise such an epoch, which would refuse the writes of every live command.
	mirrorSuffix = "\n\n"
)

// fenceFiles passes write fences between processes. One that ends after an unknown outcome leaves an empty file beside
// the peer cache. The next raises that fence, which no live process uses, and deletes the file.
type fenceFiles struct {
	cachePath string
	loaded    []protocol.Fence
}

// loadFenceFiles lists the fences beside cachePath, and deletes those that are too old for any attempt to survive.
func loadFenceFiles(cachePath string) *fenceFiles {
	files := &fenceFiles{cachePath: cachePath}
	entries, _ := os.ReadDir(filepath.Dir(cachePath)) // save reports a directory that cannot be used
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), filepath.Base(cachePath))
		if !hasPrefix {
			continue
		}
		fence, err := files.readFence(suffix)
		if err != nil {
			continue // another file of the directory
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > protocol.FenceRetention {
			_ = os.Remove(files.getPath(fence))
			continue
		}
		files.loaded = append(files.loaded, fence)
	}
	return files
}

func (f *fenceFiles) readFence(suffix string) (fence protocol.Fence, err error) {
	if suffix != sharedFenceSuffix {
		_, err = fmt.Sscanf(suffix, fenceFormat, &fence.ID, &fence.Epoch)
		return fence, err
	}
	epoch, isMirror := f.readSharedEpoch()
	if epoch == 0 || isMirror {
		return fence, os.ErrNotExist
	}
	return protocol.Fence{ID: protocol.SharedFenceID, Epoch: epoch}, nil
}

// readSharedEpoch returns 0 if the file of the shared fence is missing or unreadable.
func (f *fenceFiles) readSharedEpoch() (epoch uint64, isMirror bool) {
	content, _ := os.ReadFile(f.cachePath + sharedFenceSuffix)
	epoch, _ = strconv.ParseUint(strings.TrimSpace(string(content)), 10, 63)
	return epoch, strings.HasSuffix(string(content), mirrorSuffix)
}

// raiseSharedEpoch makes the next command of version 2 send at least epoch.
func (f *fenceFiles) raiseSharedEpoch(epoch uint64) error {
	current, isMirror := f.readSharedEpoch()
	suffix := mirrorSuffix
	if current != 0 && !isMirror { // a command of version 2 has an abandoned write too
		suffix = "\n"
	}
	return configfile.Replace(f.cachePath+sharedFenceSuffix, fmt.Append(nil, max(current, epoch), suffix), 0o644)
}

func (f *fenceFiles) getPath(fence protocol.Fence) string {
	if fence.ID == protocol.SharedFenceID {
		return f.cachePath + sharedFenceSuffix
	}
	return f.cachePath + fmt.Sprintf(fenceFormat, fence.ID, fence.Epoch)
}

// save deletes the file of each loaded fence that is not in unrecorded, and creates those of the new ones.
func (f *fenceFiles) save(unrecorded []protocol.Fence) error {
	for _, fence := range f.loaded {
		// Another process may have raised the shared epoch since.
		epoch, _ := f.readSharedEpoch()
		isReplaced := fence.ID == protocol.SharedFenceID && epoch != fence.Epoch
		if !slices.Contains(unrecorded, fence) && !isReplaced {
			_ = os.Remove(f.getPath(fence)) // a file that stays only costs the next process one commit
		}
	}
	for _, fence := range unrecorded {
		if slices.Contains(f.loaded, fence) {
			continue
		}
		err := errors.Join(configfile.Replace(f.getPath(fence), nil, 0o644), f.raiseSharedEpoch(fence.Epoch))
		if err != nil {
			return fmt.Errorf("the write can apply after those of the next process; use a writable peer_cache_file: %w", err)
		}
	}
	return nil
}

func (c *Client) saveFences() error {
	if c.fenceFiles == nil {
		return nil
	}
	return c.fenceFiles.save(c.rpc.ListUnrecordedFences())
}

// FenceAbandonedWrites returns once each earlier write with an unknown outcome has applied or can no longer apply.
// Every write has that effect, so this is for a caller that decides from a read whether to write at all.
func (c *Client) FenceAbandonedWrites(ctx context.Context) error {
	if len(c.rpc.ListUnrecordedFences()) == 0 {
		return nil
	}
	// No lease has the ID 0, so this write, which needs no grant, only records the epoch.
	if err := c.RevokeLease(ctx, 0); !errors.Is(err, ErrLeaseNotFound) {
		return err
	}
	return nil
}
