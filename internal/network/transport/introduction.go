package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// Two processes exchange links in the handshake only if one does not know the other's key:
//
//	a voter is unknown to the acceptor      hello ->  <- link request;  links ->  <- hello or refusal
//	the dialer is a removed voter           hello ->  <- links, refusal
//	the acceptor is unknown to the dialer   link query ->  <- links, empty acceptance or refusal
//
// A link query takes the place of the hello, and opens no connection.
const (
	frameLinks             = frameRefuse + 1 + iota // links | count (varint) | address records (length-prefixed)
	frameLinkRequest                                // empty
	frameLinkQuery                                  // a memberState
	frameRemovalNotice                              // a removalNotice
	frameSuccessions                                // a succession.Chain; see succession_handshake.go
	frameSuccessionRequest                          // empty
	frameProofQuery                                 // nonce (16) | a memberState; see removal_proof.go
	frameEnrolmentQuery                             // see enrolment.go
	frameAdopterRecords                             // count (varint) | address records; see succession_handshake.go

	maxLinkFrameBytes = voterchain.MaxSharedLinks*voterchain.MaxLinkBytes + 128<<10
	// maxHandshakeReplies allows records, successions, a request, links, a removal notice and the reply itself.
	maxHandshakeReplies = 6
)

// memberState is what a process knows of the members. It ends a hello of version 2.
//
//	listed version (varint) | count (varint) | link fingerprints (8 each)
type memberState struct {
	// listedVersion is the newest version of the member list that the sender knows to have its key, or 0.
	listedVersion uint64
	summary       voterchain.Summary
}

func appendMemberState(buffer []byte, state memberState) []byte {
	return state.summary.Append(wire.AppendUint(buffer, state.listedVersion))
}

func readMemberState(decoder *wire.Decoder) memberState {
	return memberState{listedVersion: decoder.ReadUint(), summary: voterchain.ReadSummary(decoder)}
}

func (d *removalDetector) getMemberStateLocked() memberState {
	return memberState{listedVersion: d.listedVersion, summary: d.getChain().summary}
}

func writeLinks(link *link, links []voterchain.Link, records []string) error {
	return writeFrame(link, frameLinks, wire.AppendStrings(voterchain.AppendLinks(nil, links), records))
}

func (x *chainExchange) handleLinkFrame(link *link, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	links, records := voterchain.ReadLinks(decoder), decoder.ReadStrings()
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode voter links: %w", err)
	}
	if err := x.learnLinks(links, link.peerKey); err != nil {
		return err
	}
	for _, record := range records {
		if _, err := x.addresses.learnRecord([]byte(record), nil); err != nil {
			return err
		}
	}
	return nil
}

// readHandshakeReply runs on the dialer, and serves the frames that precede the reply.
func (h *handshaker) readHandshakeReply(link *link) ([]byte, error) {
	for range maxHandshakeReplies {
		frameType, payload, err := wire.NewFrameReader(link, maxLinkFrameBytes).ReadFrame()
		switch {
		case err != nil:
		case frameType == frameLinks:
			err = h.links.handleLinkFrame(link, payload)
		case frameType == frameRemovalNotice:
			err = h.removal.handleNotice(payload)
		case frameType == frameAdopterRecords:
			link.adopterRecords, err = wire.Decode(payload, (*wire.Decoder).ReadStrings)
		case frameType == frameSuccessions:
			_, err = h.successions.handleChain(link, payload)
		case frameType == frameSuccessionRequest:
			err = h.successions.answerRequest(link)
		case frameType == frameLinkRequest && h.IsTrusted(link.peerKey):
			err = writeLinks(link, h.getChain().GetLinks(), nil)
		default:
			reply, err := decodeReply(frameType, payload, nil)
			h.removal.recordAdmission(link.peerKey, err)
			if h.removal.isOutdatedRefusal(link, err) {
				err = fmt.Errorf("%w (%w)", err, ErrPeerOutdated)
			}
			return reply, err
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: no reply among %d handshake frames", wire.ErrMalformed, maxHandshakeReplies)
}

// isOutdatedRefusal relies on writeRefusal, which says ErrRemoved if its list is newer than listedVersion.
func (d *removalDetector) isOutdatedRefusal(link *link, err error) bool {
	if !errors.Is(err, ErrNotMember) || errors.Is(err, ErrRemoved) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listedVersion > 0
}

// requestLinks runs on the acceptor. It lets a voter prove that it belongs to a list that this node has missed.
func (h *handshaker) requestLinks(link *link, received *hello) error {
	if received.role != membership.RoleVoter || received.clusterID != h.GetClusterID() || h.IsTrusted(link.peerKey) {
		return nil
	}
	ownSummary := h.getChain().summary
	isUnknown := func(fingerprint uint64) bool { return !slices.Contains(ownSummary, fingerprint) }
	if !slices.ContainsFunc(received.summary, isUnknown) {
		return nil
	}
	if err := writeFrame(link, frameLinkRequest, nil); err != nil {
		return err
	}
	frameType, payload, err := wire.NewFrameReader(link, maxLinkFrameBytes).ReadFrame()
	if err != nil {
		return err
	}
	if frameType != frameLinks {
		return fmt.Errorf("%w: the reply to a link request has frame type %d", wire.ErrMalformed, frameType)
	}
	return h.links.handleLinkFrame(link, payload)
}

// qualifyRefusal replaces ErrNotMember for a new client if this node may have missed the client's addition.
// A client that has seen a list with its key can tell that by itself.
func (h *handshaker) qualifyRefusal(link *link, received *hello, refusal error) error {
	isNewClient := received.role == membership.RoleClient && received.listedVersion == 0
	if !isNewClient || !errors.Is(refusal, ErrNotMember) || h.config.IsListCurrent == nil || h.config.IsListCurrent() {
		return refusal
	}
	return newRefusal(ErrUnreachable, getRetryAfter(refusal),
		"this node is not in contact with a quorum, and its member list, which may be outdated, lacks key %s",
		link.peerKey)
}

// writeRefusal ends a handshake with refusal. A key that is not a member learns only whether it was
// removed, and if it was a voter, the links that prove it. The dialer sees a close if a write fails.
func (h *handshaker) writeRefusal(link *link, dialer memberState, refusal error) {
	_ = link.SetWriteDeadline(time.Now().Add(handshakeTimeout))
	if errors.Is(refusal, ErrNotMember) {
		if proof := dialer.summary.ListMissing(h.getChain().ListRemovalProof(link.peerKey)); len(proof) > 0 {
			_ = writeLinks(link, proof, nil)
		}
		if h.isRemovedSince(link.peerKey, dialer.listedVersion) {
			refusal = newRemovalRefusal(link.peerKey)
			if h.hasRole(membership.RoleRelay) {
				h.removal.forwardNotice(link)
			}
		}
	}
	_ = writeReply(link, nil, refusal)
}

// serveLinkQuery gives a member the links that it lacks, and the addresses of the voters and relays.
func (h *handshaker) serveLinkQuery(link *link, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	dialer := readMemberState(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode link query: %w", err)
	}
	if !h.IsTrusted(link.peerKey) {
		refusal := newNotMemberRefusal(link.peerKey)
		h.writeRefusal(link, dialer, refusal)
		return refusal
	}
	if err := h.successions.writeChain(link); err != nil {
		return err
	}
	var records []string
	h.mutex.Lock()
	if h.isCoreLocked(h.self) {
		records = append(records, string(h.addresses.ownRecord.encoded))
	}
	for _, record := range h.addresses.listCoreRecordsLocked() {
		records = append(records, string(record.encoded))
	}
	h.mutex.Unlock()
	if err := writeLinks(link, dialer.summary.ListMissing(h.getChain().GetLinks()), records); err != nil {
		return err
	}
	return writeReply(link, nil, nil)
}

// queryLinks asks the process with key at address, which need not be trusted, for newer voters.
func (h *handshaker) queryLinks(key identity.Key, address string) error {
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	raw, err := h.sockets.dialAddress(ctx, address)
	if err != nil {
		return err
	}
	link, err := h.tls.authenticate(ctx, raw, nil, key)
	if err != nil {
		return err
	}
	defer link.Close()
	if err := h.sendLinkQuery(ctx, link); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cache.rememberWorkingAddressLocked(key, address)
	return nil
}

func (h *handshaker) sendLinkQuery(ctx context.Context, link *link) error {
	defer context.AfterFunc(ctx, func() { link.Close() })()
	h.mutex.Lock()
	state := h.removal.getMemberStateLocked()
	h.mutex.Unlock()
	if err := writeFrame(link, frameLinkQuery, appendMemberState(nil, state)); err != nil {
		return err
	}
	_, err := h.readHandshakeReply(link)
	return err
}
