package client

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	// maxPrefetchedSubranges bounds the concurrent requests of one scan. Each subrange holds at most two pages.
	maxPrefetchedSubranges = 8
	// maxSplitPageKeys excludes values below about 128 bytes, whose keys take as long to list as the values to read.
	maxSplitPageKeys = scanPageBytes / 128
	// maxSplitPageDuration excludes a slow link, on which concurrent pages would only delay each other.
	maxSplitPageDuration = time.Second
)

// rangeScan is the rest of a scan. A copy continues independently, at the same log index.
type rangeScan struct {
	client     *Client
	remaining  protocol.KeyRange
	options    options
	isFinished bool
}

func newRangeScan(client *Client, keys Range, options options) rangeScan {
	options.rangeOptions.SkipCount, options.rangeOptions.PageBytes = true, scanPageBytes
	return rangeScan{client: client, remaining: keys.keyRange, options: options}
}

// readPage advances the scan. An error finishes it.
func (s *rangeScan) readPage(ctx context.Context) (Page, error) {
	s.isFinished = true
	result, logIndex, err := s.client.readRange(ctx, s.remaining, s.options)
	if err != nil {
		return Page{}, err
	}
	page, rangeOptions := Page{KeyValues: result.KeyValues, LogIndex: logIndex}, &s.options.rangeOptions
	count := uint64(len(page.KeyValues))
	if !result.More || count == 0 || count == rangeOptions.Limit {
		return page, nil
	}
	last := page.KeyValues[count-1].Key
	s.isFinished = rangeOptions.Descending && last == "\x00"
	if rangeOptions.Descending {
		s.remaining.End = []byte(last)
	} else {
		s.remaining.Key = append([]byte(last), 0)
	}
	if rangeOptions.Limit > 0 {
		rangeOptions.Limit -= count
	}
	// Any node that has reached the index can serve the other pages, and later results do not change what it holds.
	rangeOptions.AtIndex = logIndex
	s.options.allowsAnyNode = s.options.allowsAnyNode || !s.options.read.Local
	s.options.read = protocol.ReadOptions{Local: true, MinIndex: logIndex, AllowsOlder: true}
	return page, nil
}

func (s *rangeScan) yieldPages(ctx context.Context, yield func(Page, error) bool) {
	for !s.isFinished {
		if !yield(s.readPage(ctx)) {
			return
		}
	}
}

// yieldPrefetchedPages is yieldPages that reads the range after the first page as concurrent subranges.
func (s *rangeScan) yieldPrefetchedPages(ctx context.Context, yield func(Page, error) bool) {
	startTime := time.Now()
	first, err := s.readPage(ctx)
	if s.isFinished {
		yield(first, err)
		return
	}
	rangeOptions := s.options.rangeOptions
	isSplit := !rangeOptions.KeysOnly && !rangeOptions.Descending && rangeOptions.Limit == 0 &&
		len(first.KeyValues) <= maxSplitPageKeys && time.Since(startTime) <= maxSplitPageDuration
	prefetch := newPrefetcher(ctx)
	defer prefetch.stop()
	prefetch.goroutines.Go(func() {
		defer close(prefetch.subranges)
		if isSplit {
			prefetch.startSubranges(*s, max(len(first.KeyValues)*15/16, 1)) // most of them fit in one page
		} else {
			prefetch.startSubrange(*s)
		}
	})
	if !yield(first, nil) {
		return
	}
	for results := range prefetch.subranges {
		for result := range results {
			if !yield(result.page, result.err) || result.err != nil {
				return
			}
		}
	}
}

type pageResult struct {
	page Page
	err  error
}

// prefetcher reads consecutive subranges concurrently. It delivers every result, an error of ctx included, until stop.
type prefetcher struct {
	ctx    context.Context
	cancel context.CancelFunc
	// subranges has the results of each subrange, in the order of their keys.
	subranges  chan chan pageResult
	stopped    chan struct{}
	goroutines sync.WaitGroup
}

func newPrefetcher(ctx context.Context) *prefetcher {
	p := &prefetcher{subranges: make(chan chan pageResult, maxPrefetchedSubranges-1), stopped: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

func (p *prefetcher) stop() {
	close(p.stopped)
	p.cancel()
	p.goroutines.Wait()
}

// startSubranges lists the keys of scan, which ascends, and starts a subrange for each keyCount of them.
func (p *prefetcher) startSubranges(scan rangeScan, keyCount int) {
	keyScan := scan
	keyScan.options.rangeOptions.KeysOnly = true
	for listedCount := 0; !keyScan.isFinished; {
		// After an error the last subrange is all that remains. Its own read then succeeds, or reports the cause.
		page, _ := keyScan.readPage(p.ctx)
		for _, keyValue := range page.KeyValues {
			if listedCount > 0 && listedCount%keyCount == 0 {
				subrange, boundary := scan, []byte(keyValue.Key)
				subrange.remaining.End, scan.remaining.Key = boundary, boundary
				if !p.startSubrange(subrange) {
					return
				}
			}
			listedCount++
		}
	}
	p.startSubrange(scan)
}

// startSubrange waits while maxPrefetchedSubranges are unread. It returns false after stop.
func (p *prefetcher) startSubrange(scan rangeScan) bool {
	results := make(chan pageResult, 1)
	select {
	case p.subranges <- results:
	case <-p.stopped:
		return false
	}
	p.goroutines.Go(func() {
		defer close(results)
		scan.yieldPages(p.ctx, func(page Page, err error) bool {
			select {
			case results <- pageResult{page: page, err: err}:
				return true
			case <-p.stopped:
				return false
			}
		})
	})
	return true
}
