package wal

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// segmentRemover removes the files of dropped segments in the background.
type segmentRemover struct {
	*logConfig
	segments *segmentStore
	*sharedState

	obsolete []*segment // dropped and not yet removed
	signal   chan struct{}
}

func (r *segmentRemover) discardLocked(obsolete *segment) {
	r.obsolete = append(r.obsolete, obsolete)
	syncutil.Notify(r.signal)
}

// run removes obsolete segments until Close. The next Open finds the rest.
func (r *segmentRemover) run() {
	for r.ctx.Err() == nil {
		r.mutex.RLock()
		queue := r.obsolete
		r.mutex.RUnlock()
		if len(queue) == 0 {
			select {
			case <-r.signal:
			case <-r.ctx.Done():
			}
			continue
		}
		r.segments.files.closeSegment(queue[0])
		for _, path := range slices.Compact([]string{queue[0].path, queue[0].historyPath}) {
			if err := disk.RemoveInSteps(r.ctx, r.options.FS, path); err != nil {
				r.options.Logger.Warn("obsolete log segment stays until the next start", "error", err)
			}
		}
		r.mutex.Lock()
		r.obsolete = r.obsolete[1:]
		r.mutex.Unlock()
	}
}

func (r *segmentRemover) discardOmittedLocked(previous, next history) {
	kept := next.getSegmentSet()
	for _, listed := range previous.listAllSegments() {
		if !kept[listed.segment] {
			r.discardLocked(listed.segment)
		}
	}
}
