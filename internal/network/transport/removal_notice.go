package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A removed node that reaches only relays gets no circuit to a voter, and a relay is not trusted to stop
// it. So the relay adds a voter's signed refusal to its own.

// removalNoticeTimeout fits within the dialer's wait for the reply to its hello.
const removalNoticeTimeout = time.Second

// removalNotice states that a version of the member list lacks a key:
//
//	voter key (32) | member list version (varint) | signature (64)
//
// The signature covers a context string, the cluster ID, the removed key and the version.
type removalNotice struct {
	voter          identity.Key
	membersVersion uint64
	signature      [ed25519.SignatureSize]byte
}

func (n removalNotice) getSignedBytes(clusterID identity.ClusterID, removed identity.Key) []byte {
	return wire.AppendUint(slices.Concat([]byte("peerlog removal\x00"), clusterID[:], removed[:]), n.membersVersion)
}

func (n removalNotice) encode() []byte {
	return slices.Concat(n.voter[:], wire.AppendUint(nil, n.membersVersion), n.signature[:])
}

func decodeRemovalNotice(data []byte) (notice removalNotice, err error) {
	decoder := wire.NewDecoder(data)
	decoder.ReadFixed(notice.voter[:])
	notice.membersVersion = decoder.ReadUint()
	decoder.ReadFixed(notice.signature[:])
	return notice, decoder.Finish()
}

// signNotice runs on a voter.
func (d *removalDetector) signNotice(requester, removed identity.Key) ([]byte, error) {
	d.mutex.Lock()
	members, isRemoved := d.members, d.getRoleLocked(removed) == 0
	isPermitted := d.hasRole(membership.RoleVoter) && d.getRoleLocked(requester) == membership.RoleRelay
	d.mutex.Unlock()
	if !isPermitted || !isRemoved || members == nil {
		return nil, newRefusal(ErrUnreachable, 0, "no removal notice for key %s", removed.ShortString())
	}
	notice := removalNotice{voter: d.self, membersVersion: members.Version()}
	copy(notice.signature[:], d.config.PrivateKey.Sign(notice.getSignedBytes(d.GetClusterID(), removed)))
	return notice.encode(), nil
}

// forwardNotice runs on a relay. It asks a random voter, because a removed voter needs
// a majority. After any failure the dialer gets only the refusal, and dials again.
func (d *removalDetector) forwardNotice(link *link) {
	var voters []*connection
	d.mutex.Lock()
	for _, key := range d.voters {
		if peer := d.peers[peerID{key: key}]; peer != nil {
			if conn := peer.lanes[laneControl].selectConnection(); conn != nil {
				voters = append(voters, conn)
			}
		}
	}
	d.mutex.Unlock()
	if len(voters) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(d.ctx, removalNoticeTimeout)
	defer cancel()
	notice, err := d.streams.sendQuery(ctx, voters[rand.IntN(len(voters))], query{kind: queryRemoval, key: link.peerKey})
	if err == nil {
		_ = writeFrame(link, frameRemovalNotice, notice)
	}
}

// handleNotice counts a notice as a refusal by its voter.
func (d *removalDetector) handleNotice(payload []byte) error {
	notice, err := decodeRemovalNotice(payload)
	if err != nil {
		return fmt.Errorf("decode removal notice: %w", err)
	}
	if !notice.voter.Verify(notice.getSignedBytes(d.GetClusterID(), d.self), notice.signature[:]) {
		return fmt.Errorf("%w: the removal notice has an invalid signature", wire.ErrMalformed)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isNewer := d.listedVersion > 0 && notice.membersVersion > d.listedVersion
	if isNewer && d.getRoleLocked(notice.voter) == membership.RoleVoter {
		d.recordRefusalLocked(notice.voter)
	}
	return nil
}
