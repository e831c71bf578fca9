package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

// A leaf without an upstream asks its LAN for followers after minLANDelay, which outlasts a redial. While none
// answers, the delay doubles up to maxLANDelay.
const (
	minLANDelay = time.Second
	maxLANDelay = 4 * time.Second
)

// searchLAN sends each result of findLANUpstreams that is not empty to found, until ctx ends.
func (r *receiver) searchLAN(ctx context.Context, found chan<- []identity.Key) {
	for delay := minLANDelay; syncutil.Sleep(ctx, delay) == nil; {
		keys := r.findLANUpstreams(ctx)
		if len(keys) == 0 {
			delay = min(2*delay, maxLANDelay)
			continue
		}
		delay = minLANDelay
		select {
		case found <- keys:
		case <-ctx.Done():
		}
	}
}

// promoteLANUpstreams asks those candidates next, however many dials hang on the WAN. They delay no other candidate.
func (s *candidateSet) promoteLANUpstreams(keys []identity.Key) {
	for _, key := range keys {
		if c := s.byKey[key]; c != nil {
			c.isPrevious, c.isSuspect, c.isOnLAN = true, true, true
		}
	}
}
