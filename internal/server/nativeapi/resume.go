package nativeapi

import (
	"maps"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/resume"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// resumedPageBytes takes 4 s at 128 kbit/s.
const resumedPageBytes = 64 << 10

// getChunkCache returns the cache for the interrupted requests of member, which all of its streams share.
func (s *Server) getChunkCache(member identity.Key) *resume.Cache {
	members := s.backend.Members()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if members != nil && members.Version() > s.prunedMembersVersion {
		s.prunedMembersVersion = members.Version()
		maps.DeleteFunc(s.chunkCaches, func(key identity.Key, _ *resume.Cache) bool { return members.FindByKey(key) == nil })
	}
	if s.chunkCaches[member] == nil {
		s.chunkCaches[member] = &resume.Cache{Reservation: s.getMemory().NewResumeReservation(member)}
	}
	return s.chunkCaches[member]
}

// acceptOffer ignores an offer that reservation has no room for. The stream then carries whole messages.
func acceptOffer(offer *resume.Offer, reservation *share.Reservation, encoded []byte) error {
	if !reservation.TryGrow(int64(len(encoded))) {
		return nil
	}
	return offer.SetHashes(encoded)
}

// shortenFirstPage is for a client whose response was interrupted. Each attempt at the first page of a scan reads
// newer values, so it may share no chunk with the last. The other pages are at a fixed log index.
func shortenFirstPage(request *protocol.Request) {
	if request.Kind != protocol.KindTxn || len(request.Txn.Then) != 1 {
		return
	}
	if options := request.Txn.Then[0].Range; options != nil && options.AtIndex == 0 {
		options.PageBytes = min(options.PageBytes, resumedPageBytes) // 0, for no paging, stays
	}
}
