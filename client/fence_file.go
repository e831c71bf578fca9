package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// fenceFormat is the end of the name of a fence file, with the fence's ID and epoch.
const fenceFormat = ".fence-%x-%d"

// fenceFiles passes write fences between processes. One that ends after an unknown outcome leaves an empty file beside
// the peer cache. The next raises that fence, which no live process uses, and deletes the file.
// A killed process leaves its processFenceFile instead.
type fenceFiles struct {
	cachePath string
	shared    sharedFenceFile
	loaded    []protocol.Fence
	own       processFenceFile
}

// loadFenceFiles lists the fences beside cachePath, and deletes those that are too old for any attempt to survive.
func loadFenceFiles(cachePath string) *fenceFiles {
	files := &fenceFiles{cachePath: cachePath, shared: sharedFenceFile(cachePath + sharedFenceSuffix)}
	entries, _ := os.ReadDir(filepath.Dir(cachePath)) // save reports a directory that cannot be used
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), filepath.Base(cachePath))
		if !hasPrefix {
			continue
		}
		if fence, isKilled := readProcessFence(cachePath, suffix); isKilled {
			files.loaded = append(files.loaded, fence)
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
	epoch, isMirror := f.shared.readEpoch()
	if epoch == 0 || isMirror {
		return fence, os.ErrNotExist
	}
	return protocol.Fence{ID: protocol.SharedFenceID, Epoch: epoch}, nil
}

// mirrorEpochs raises the shared epoch to minEpoch and to that of every fence file. A concurrent command may have
// done so between the read and the write of raiseEpoch, so it repeats until the result covers that command's file too.
func (f *fenceFiles) mirrorEpochs(minEpoch uint64) error {
	const maxAttemptCount = 16
	for range maxAttemptCount {
		if err := f.shared.raiseEpoch(minEpoch); err != nil {
			return err
		}
		for _, fence := range loadFenceFiles(f.cachePath).loaded {
			if fence.Epoch != protocol.FinalFenceEpoch { // which would leave no higher epoch to any linked fence
				minEpoch = max(minEpoch, fence.Epoch)
			}
		}
		if epoch, _ := f.shared.readEpoch(); epoch >= minEpoch {
			return nil
		}
	}
	return fmt.Errorf("%s does not keep the epoch %d", f.shared, minEpoch)
}

func (f *fenceFiles) getPath(fence protocol.Fence) string {
	if fence.ID == protocol.SharedFenceID {
		return string(f.shared)
	}
	if fence.Epoch == protocol.FinalFenceEpoch {
		return f.getProcessFencePath(fence.ID)
	}
	return f.cachePath + fmt.Sprintf(fenceFormat, fence.ID, fence.Epoch)
}

func (f *fenceFiles) getProcessFencePath(id uint64) string {
	return f.cachePath + fmt.Sprintf(processFenceFormat, id)
}

// save discards each loaded fence that is not in unrecorded, and creates the files of the new ones.
func (f *fenceFiles) save(unrecorded []protocol.Fence) error {
	for _, fence := range f.loaded {
		// After an error, the fence only costs the next process one commit.
		switch {
		case slices.Contains(unrecorded, fence):
		case fence.ID == protocol.SharedFenceID:
			_ = f.shared.markRecorded(fence.Epoch)
		default:
			_ = os.Remove(f.getPath(fence))
		}
	}
	for _, fence := range unrecorded {
		if slices.Contains(f.loaded, fence) {
			continue
		}
		err := errors.Join(configfile.Replace(f.getPath(fence), nil, 0o644), f.mirrorEpochs(fence.Epoch))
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
	err := c.fenceFiles.save(c.rpc.ListUnrecordedFences())
	c.fenceFiles.own.close(err == nil)
	return err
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
