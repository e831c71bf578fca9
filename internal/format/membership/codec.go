package membership

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
)

// The enclosing format carries the format version.
//
//	list:    version | last Raft ID | count | member...
//	member:  name | key (32 bytes) | role (1 byte) | site | addresses | read | write | admin | Raft ID | learner
//	strings: count | string...
const minMemberBytes = 41

// recoverMarker, as the last write prefix, encodes Member.Recover. Nodes of version 2 get the same log entries as all
// others and refuse a further field, but they store a prefix and pass it on unchanged.
const recoverMarker = "\x00peerlog:recover\x00"

// feedServerMarker, as the last write prefix of a follower, encodes Member.FeedServer in the same way. A node of
// version 2 treats the member as an ordinary follower. Elsewhere the marker stays a prefix, so that every list that
// such a node writes is valid and keeps its encoding.
const feedServerMarker = "\x00peerlog:feed-server\x00"

// One of these markers, before the two above, encodes Member.StandbyVoter or Member.Demoted where that is valid.
const (
	standbyMarker = "\x00peerlog:standby-voter\x00"
	demotedMarker = "\x00peerlog:demoted\x00"
)

// cutMarker returns prefixes without marker, and true, if marker is the last of them.
func cutMarker(prefixes Prefixes, marker string) (Prefixes, bool) {
	last := len(prefixes) - 1
	if last < 0 || prefixes[last] != marker {
		return prefixes, false
	}
	return append(Prefixes(nil), prefixes[:last]...), true
}

// Append appends the encoding of l.
func (l *List) Append(buffer []byte) []byte {
	buffer = l.appendHeader(slices.Grow(buffer, l.getEncodedBytes()))
	for _, member := range l.members {
		buffer = member.Append(buffer)
	}
	return buffer
}

func (l *List) appendHeader(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, l.version)
	buffer = wire.AppendUint(buffer, l.lastRaftID)
	return wire.AppendUint(buffer, uint64(len(l.members)))
}

func (l *List) getEncodedBytes() int { return len(l.appendHeader(nil)) + l.memberBytes }

// DecodeList decodes and validates the output of List.Append.
func DecodeList(encoded []byte) (*List, error) {
	decoder := wire.NewDecoder(encoded)
	version, lastRaftID, members := decoder.ReadUint(), decoder.ReadUint(), ReadMembers(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode member list: %w", err)
	}
	list, err := buildList(version, lastRaftID, members)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return list, nil
}

// AppendMembers appends a count and each member.
func AppendMembers(buffer []byte, members []Member) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(members)))
	for index := range members {
		buffer = members[index].Append(buffer)
	}
	return buffer
}

// Append appends the encoding of m.
func (m *Member) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(buffer, m.Name)
	buffer = append(buffer, m.Key[:]...)
	buffer = append(buffer, byte(m.Role))
	buffer = wire.AppendBytes(buffer, m.Site)
	buffer = wire.AppendStrings(buffer, EncodeAddresses(m.Addresses))
	buffer = wire.AppendStrings(buffer, m.Read)
	write := m.Write
	if m.StandbyVoter {
		write = append(slices.Clip(write), standbyMarker)
	}
	if m.Demoted {
		write = append(slices.Clip(write), demotedMarker)
	}
	if m.FeedServer {
		write = append(slices.Clip(write), feedServerMarker)
	}
	if m.Recover {
		write = append(slices.Clip(write), recoverMarker)
	}
	buffer = wire.AppendStrings(buffer, write)
	buffer = wire.AppendBool(buffer, m.Admin)
	buffer = wire.AppendUint(buffer, m.RaftID)
	return wire.AppendBool(buffer, m.Learner)
}

// ReadMembers reads the output of AppendMembers without validating the members.
func ReadMembers(decoder *wire.Decoder) []Member {
	count := decoder.ReadCount(minMemberBytes)
	members := slices.Grow([]Member(nil), min(count, MaxMembers))
	for range count {
		member := Member{Name: decoder.ReadString()}
		decoder.ReadFixed(member.Key[:])
		member.Role = Role(decoder.ReadUint8())
		member.Site = decoder.ReadString()
		member.Addresses = DecodeAddresses(decoder.ReadStrings())
		member.Read = decoder.ReadStrings()
		member.Write = decoder.ReadStrings()
		member.Write, member.Recover = cutMarker(member.Write, recoverMarker)
		if member.Role == RoleFollower {
			member.Write, member.FeedServer = cutMarker(member.Write, feedServerMarker)
		}
		if member.mayBeStandby() {
			member.Write, member.StandbyVoter = cutMarker(member.Write, standbyMarker)
		}
		if member.mayBeDemoted() {
			member.Write, member.Demoted = cutMarker(member.Write, demotedMarker)
		}
		member.Admin = decoder.ReadBool()
		member.RaftID = decoder.ReadUint()
		member.Learner = decoder.ReadBool()
		members = append(members, member)
	}
	return members
}

// AppendOptionalList appends the length and the encoding of list, which is empty for nil.
func AppendOptionalList(buffer []byte, list *List) []byte {
	var encoded []byte
	if list != nil {
		encoded = list.Append(nil)
	}
	return wire.AppendBytes(buffer, encoded)
}

// ReadOptionalList reads and validates the output of AppendOptionalList.
func ReadOptionalList(decoder *wire.Decoder) *List {
	encoded := decoder.ReadBytes()
	if len(encoded) == 0 {
		return nil
	}
	list, err := DecodeList(encoded)
	if err != nil {
		decoder.Failf("%v", err)
	}
	return list
}
