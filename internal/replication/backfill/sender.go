package backfill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	maxReadBytes = 1 << 20
	// The size of a message starts at firstMessageBytes and doubles each time it is reached.
	// The requester keeps only whole messages, so a short-lived connection must carry the first ones.
	firstMessageBytes = 16 << 10
	// progressInterval is the longest time for which a leaf is not told of entries that were read for it.
	progressInterval = time.Second
)

// sender serves one fetch.
type sender struct {
	server    *Server
	conn      *fragment.Conn
	requester *membership.Member
	request   fetch
	cancel    context.CancelCauseFunc

	pending      *leaffilter.Batch // what a leaf lacks through scannedIndex; nil for a full replica
	scannedIndex uint64
	sendTime     time.Time
	messageBytes int // the size at which the next message is full
}

func (s *sender) run(ctx context.Context) error {
	if !s.requester.Role.IsFullReplica() {
		if s.request.isEventsOnly {
			// Coalescing would hide the log indexes that such entries skip.
			return errors.New("a leaf cannot copy a range that holds only events")
		}
		s.pending = &leaffilter.Batch{Prefixes: s.request.filter.Prefixes}
	}
	afterTerm := s.server.getTerm(s.request.afterIndex)
	if err := s.sendChecked(messageStart, wire.AppendUint(nil, afterTerm)); err != nil {
		return err
	}
	s.scannedIndex, s.messageBytes = s.request.afterIndex, firstMessageBytes
	wasLeader := s.server.config.IsLeader()
	for isLast := false; !isLast; {
		var entries []wal.Entry
		err := s.server.config.Store.GetBudget().RunStep(ctx, background.PriorityNormal, func() (err error) {
			entries, err = s.scanLog()
			return err
		})
		if err != nil {
			return fmt.Errorf("read the log after Raft index %d: %w", s.scannedIndex, err)
		}
		// A new leader stops early, so that the requester chooses another source.
		isLast = s.scannedIndex >= s.request.throughIndex || (s.server.config.IsLeader() && !wasLeader)
		hasUnsent := len(entries) == 0 || entries[len(entries)-1].Index < s.scannedIndex
		if hasUnsent && (isLast || time.Since(s.sendTime) >= progressInterval) {
			entries = append(entries, s.pending.TakeEntry())
		}
		if err := s.sendEntries(entries); err != nil {
			return err
		}
	}
	return s.conn.WriteMessage(messageEnd)
}

// sendEntries splits entries into messages of at most s.messageBytes, or of one entry.
func (s *sender) sendEntries(entries []wal.Entry) error {
	for len(entries) > 0 {
		entryCount, byteCount := 1, len(entries[0].Data)
		for ; entryCount < len(entries); entryCount++ {
			if byteCount += len(entries[entryCount].Data); byteCount > s.messageBytes {
				break
			}
		}
		if err := s.sendChecked(messageEntries, wal.EncodeEntries(entries[:entryCount])...); err != nil {
			return err
		}
		if byteCount >= s.messageBytes {
			s.messageBytes = min(2*s.messageBytes, maxReadBytes)
		}
		entries = entries[entryCount:]
	}
	return nil
}

// scanLog reads the next entries, and returns those that are due. A leaf's may stay in s.pending.
func (s *sender) scanLog() ([]wal.Entry, error) {
	local := s.server.config.Store
	entries, isEventsOnly, err := local.ReadHistory(s.scannedIndex+1, s.request.throughIndex, maxReadBytes)
	if err == nil && len(entries) == 0 && isEventsOnly {
		// The span ends within a coalesced entry, which the requester cuts.
		entries, isEventsOnly, err = local.ReadHistory(s.scannedIndex+1, local.Position().RaftIndex, 1)
	}
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || isEventsOnly != s.request.isEventsOnly {
		return nil, fmt.Errorf("the source no longer holds the span %v as requested", s.request.span)
	}
	s.scannedIndex = entries[len(entries)-1].Index
	if s.pending == nil {
		return entries, nil
	}
	var filtered []wal.Entry
	err = s.pending.AddEntries(&leaffilter.Cache{}, entries, func(full ...wal.Entry) error {
		filtered = append(filtered, full...)
		return nil
	})
	return filtered, err
}

// sendChecked sends nothing once the requester's grant has changed.
func (s *sender) sendChecked(messageType uint8, parts ...[]byte) error {
	members := s.server.config.Store.Members()
	if err := snapshot.CheckGrant(members, s.requester.Key, s.requester.Role, s.request.filter); err != nil {
		return err
	}
	for _, part := range parts {
		s.server.sentBytes.Add(float64(len(part)))
	}
	s.sendTime = time.Now()
	return s.conn.WriteMessage(messageType, parts...)
}
