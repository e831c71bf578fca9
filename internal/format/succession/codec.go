package succession

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// The enclosing format carries the format version. Numbers are varints.
//
//	chain:       count | succession...
//	succession:  plan | one endorsement for each participant
//	plan:        number | parent (16) | count | superseded ID (16)... | parent's members version | term | log index |
//	             time | nonce | members digest (32) | nodes | recoverers | retired voters | participants |
//	             backup entry | backup holder (32) | history holders | floor index | lock embargo in ns |
//	             signer (32) | signature (64)
//	endorsement: log end | members version | signature (64)
//	entry:       term | Raft index
const (
	// MaxChainBytes holds about 150 successions of seven voters.
	MaxChainBytes = 256 << 10

	minSuccessionBytes = 256
	maxParticipants    = membership.MaxVoters + 1
)

// Append appends the encoding of e.
func (e EntryID) Append(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, e.Term), e.RaftIndex)
}

// ReadEntryID reads the output of EntryID.Append.
func ReadEntryID(decoder *wire.Decoder) EntryID {
	return EntryID{Term: decoder.ReadUint(), RaftIndex: decoder.ReadUint()}
}

func (p *Plan) appendContent(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, p.Number)
	buffer = append(buffer, p.Parent[:]...)
	buffer = wire.AppendUint(buffer, uint64(len(p.Superseded)))
	for _, id := range p.Superseded {
		buffer = append(buffer, id[:]...)
	}
	buffer = wire.AppendUint(buffer, p.ParentMembersVersion)
	buffer = wire.AppendUint(buffer, p.Term)
	buffer = wire.AppendUint(buffer, p.LogIndex)
	buffer = wire.AppendInt(buffer, p.UnixMillis)
	buffer = wire.AppendUint(buffer, p.Nonce)
	buffer = append(buffer, p.MembersDigest[:]...)
	buffer = membership.AppendMembers(buffer, p.Nodes)
	buffer = p.Recoverers.Append(buffer)
	buffer = p.Candidates.Append(buffer)
	buffer = p.RetiredVoters.Append(buffer)
	buffer = p.Participants.Append(buffer)
	buffer = p.Backup.Append(buffer)
	buffer = append(buffer, p.BackupHolder[:]...)
	buffer = p.HistoryHolders.Append(buffer)
	buffer = wire.AppendUint(buffer, p.FloorIndex)
	buffer = wire.AppendInt(buffer, int64(p.MinLockEmbargo))
	return append(buffer, p.Signer[:]...)
}

// Append appends the encoding of the signed plan.
func (p *Plan) Append(buffer []byte) []byte { return append(p.appendContent(buffer), p.Signature...) }

// ReadPlan reads the output of Plan.Append, and verifies no signature.
func ReadPlan(decoder *wire.Decoder) *Plan {
	plan := &Plan{Number: decoder.ReadUint()}
	decoder.ReadFixed(plan.Parent[:])
	for range decoder.ReadCount(len(identity.ClusterID{})) {
		var id identity.ClusterID
		decoder.ReadFixed(id[:])
		plan.Superseded = append(plan.Superseded, id)
	}
	plan.ParentMembersVersion = decoder.ReadUint()
	plan.Term = decoder.ReadUint()
	plan.LogIndex = decoder.ReadUint()
	plan.UnixMillis = decoder.ReadInt()
	plan.Nonce = decoder.ReadUint()
	decoder.ReadFixed(plan.MembersDigest[:])
	plan.Nodes = membership.ReadMembers(decoder)
	plan.Recoverers = voterchain.ReadKeys(decoder)
	plan.Candidates = voterchain.ReadKeys(decoder)
	plan.RetiredVoters = voterchain.ReadKeys(decoder)
	plan.Participants = voterchain.ReadKeys(decoder)
	plan.Backup = ReadEntryID(decoder)
	decoder.ReadFixed(plan.BackupHolder[:])
	plan.HistoryHolders = voterchain.ReadKeys(decoder)
	plan.FloorIndex = decoder.ReadUint()
	plan.MinLockEmbargo = time.Duration(decoder.ReadInt())
	decoder.ReadFixed(plan.Signer[:])
	plan.Signature = slices.Clone(decoder.ReadRaw(ed25519.SignatureSize))
	if decoder.Err() == nil {
		plan.id = plan.computeID()
		plan.validate(decoder)
	}
	return plan
}

func (p *Plan) validate(decoder *wire.Decoder) {
	voterCount := len(p.ListKeys(membership.RoleVoter))
	switch err := membership.ValidateMembers(p.Nodes); {
	case err != nil:
		decoder.Failf("succession %d: %v", p.Number, err)
	case p.Number == 0 || p.Term == 0:
		decoder.Failf("a succession has number %d and term %d, expected at least 1", p.Number, p.Term)
	case voterCount == 0 || voterCount > membership.MaxVoters:
		decoder.Failf("succession %d has %d voters, expected 1 to %d", p.Number, voterCount, membership.MaxVoters)
	case len(p.Participants) == 0 || len(p.Participants) > maxParticipants:
		decoder.Failf("succession %d has %d participants, expected 1 to %d", p.Number, len(p.Participants), maxParticipants)
	case !p.BackupHolder.IsZero() && !p.Participants.Contains(p.BackupHolder):
		decoder.Failf("the backup of succession %d is not on a participant", p.Number)
	}
}

func (e *Endorsement) appendContent(buffer []byte) []byte {
	return wire.AppendUint(e.LogEnd.Append(buffer), e.MembersVersion)
}

// Append appends the encoding of the signed endorsement.
func (e *Endorsement) Append(buffer []byte) []byte {
	return append(e.appendContent(buffer), e.Signature...)
}

// ReadEndorsement reads the output of Endorsement.Append, and verifies no signature.
func ReadEndorsement(decoder *wire.Decoder) Endorsement {
	return Endorsement{
		LogEnd:         ReadEntryID(decoder),
		MembersVersion: decoder.ReadUint(),
		Signature:      slices.Clone(decoder.ReadRaw(ed25519.SignatureSize)),
	}
}

// Append appends the encoding of c.
func (c Chain) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(c)))
	for _, next := range c {
		buffer = next.Append(buffer)
		for index := range next.Endorsements {
			buffer = next.Endorsements[index].Append(buffer)
		}
	}
	return buffer
}

// ReadChain reads the output of Chain.Append, and verifies no signature.
func ReadChain(decoder *wire.Decoder) (chain Chain) {
	for range decoder.ReadCount(minSuccessionBytes) {
		next := &Succession{Plan: *ReadPlan(decoder)}
		if decoder.Err() != nil {
			return nil
		}
		for range next.Participants {
			next.Endorsements = append(next.Endorsements, ReadEndorsement(decoder))
		}
		if last := chain.GetLast(); last != nil && (next.Parent != last.ID() || next.Number <= last.Number) {
			decoder.Failf("succession %d does not follow succession %d", next.Number, last.Number)
		}
		chain = append(chain, next)
	}
	return chain
}

// Append appends the encoding of v.
//
//	is authorized (1) | has leader (1) | members version
func (v Verdict) Append(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(buffer, v.IsAuthorized), v.HasLeader), v.MembersVersion)
}

// ReadVerdict reads the output of Verdict.Append.
func ReadVerdict(decoder *wire.Decoder) Verdict {
	return Verdict{IsAuthorized: decoder.ReadBool(), HasLeader: decoder.ReadBool(), MembersVersion: decoder.ReadUint()}
}
