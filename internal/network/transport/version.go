package transport

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// The version of a connection is negotiated by TLS ALPN. A peer of version 1 offers no protocol name and selects none.

func formatProtocolName(protocolVersion version.Protocol) string {
	return fmt.Sprint("peerlog/", protocolVersion)
}

// listProtocolNames returns the ALPN names of the versions through highest, in order of preference.
func listProtocolNames(highest version.Protocol) []string {
	var names []string
	for candidate := highest; candidate > version.V1; candidate-- {
		names = append(names, formatProtocolName(candidate))
	}
	return names
}

// getVersion returns the negotiated version. The TLS handshake must be complete.
func (l *link) getVersion() version.Protocol {
	name := l.ConnectionState().NegotiatedProtocol
	for candidate := version.Current; candidate > version.V1; candidate-- {
		if name == formatProtocolName(candidate) {
			return candidate
		}
	}
	return version.V1
}

// checkVersion refuses a peer of version 1, which crypto/tls accepts although it negotiates no protocol name.
func (l *link) checkVersion() error {
	if l.getVersion() >= version.OldestPeer {
		return nil
	}
	return newRefusal(ErrVersion, time.Minute,
		"one end has protocol version 1, and the other needs at least %d; upgrade the older one", version.OldestPeer)
}

// Version returns the highest protocol version that both ends of the stream have.
func (s *Stream) Version() version.Protocol { return s.conn.version }

// GetPeerVersion returns the version of the latest connection to the node with key, or 0 if there was none.
func (t *Transport) GetPeerVersion(key identity.Key) version.Protocol {
	if key == t.self {
		return t.config.MaxVersion
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[peerID{key: key}]; peer != nil {
		return peer.version
	}
	return 0
}

// GetVersionLimit returns what the voter with key has reported on an open connection, or the zero value.
func (t *Transport) GetVersionLimit(key identity.Key) version.Limit {
	if key == t.self {
		return version.Limit{Build: t.config.MaxVersion, Accepted: t.config.MaxClusterVersion}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var highest version.Limit
	if peer := t.peers[peerID{key: key}]; peer != nil {
		for conn := range peer.allConnections {
			if conn.isUsable() && !conn.isStalled.Load() && conn.maxClusterVersion > highest.Accepted {
				highest = version.Limit{
					Build:           conn.version,
					Accepted:        conn.maxClusterVersion,
					HasOtherMembers: t.versions.hasOtherFoundersLocked(conn),
				}
				ownVoters := t.config.MembersDigest.Voters
				highest.HasRivalQuorum = highest.HasOtherMembers && ownVoters.HasDisjointMajority(conn.membersDigest.Voters)
			}
		}
	}
	return highest
}

// SetClusterVersion makes a voter refuse the voters of a lower version, and close its connections to them.
func (t *Transport) SetClusterVersion(clusterVersion version.Protocol) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.versions.clusterVersion = clusterVersion
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			if err := t.versions.checkVoterVersionLocked(conn.peerRole, conn.version); err != nil {
				conn.session.Abort(err)
			}
		}
	}
}

// versionGuard exchanges version limits between voters, and refuses a voter below the cluster version.
type versionGuard struct {
	*endpoint

	clusterVersion version.Protocol
}

func (g *versionGuard) checkVoterVersionLocked(peerRole membership.Role, peerVersion version.Protocol) error {
	if g.hasRole(membership.RoleVoter) && peerRole == membership.RoleVoter && peerVersion < g.clusterVersion {
		return newRefusal(ErrVersion, time.Second, "the cluster is at version %d; upgrade the voter that has version %d",
			g.clusterVersion, peerVersion)
	}
	return nil
}

// MembersDigest identifies the member list with which a voter has opened its storage.
type MembersDigest struct {
	Version uint64
	Hash    [sha256.Size]byte
	Voters  voterchain.Keys
}

// NewMembersDigest returns the digest of members, which may be nil.
func NewMembersDigest(members *membership.List) MembersDigest {
	if members == nil {
		return MembersDigest{}
	}
	return MembersDigest{
		Version: members.Version(),
		Hash:    sha256.Sum256(members.Append(nil)),
		Voters:  voterchain.NewVoterList(members).Keys,
	}
}

// hasOtherFoundersLocked reports whether the voter of conn has another member list under the number of this
// voter's current one. Version 1 never compared the founders' files. A logged change has the whole list, and ends that.
func (g *versionGuard) hasOtherFoundersLocked(conn *connection) bool {
	own, other := g.config.MembersDigest, conn.membersDigest
	isCurrent := g.members != nil && g.members.Version() == own.Version
	isComparable := len(own.Voters) > 0 && len(other.Voters) > 0 && other.Version == own.Version
	return isCurrent && isComparable && other.Hash != own.Hash
}

// reportMaxClusterVersionLocked tells another voter how far it may raise the cluster version.
//
//	version (1) | from protocol version 3: member list version (varint) | hash of that list (32) | its voters
func (g *versionGuard) reportMaxClusterVersionLocked(conn *connection) {
	if !g.hasRole(membership.RoleVoter) || conn.peerRole != membership.RoleVoter {
		return
	}
	body := []byte{byte(g.config.MaxClusterVersion)}
	if conn.version >= version.V3 {
		body = wire.AppendUint(body, g.config.MembersDigest.Version)
		body = append(body, g.config.MembersDigest.Hash[:]...)
		body = g.config.MembersDigest.Voters.Append(body)
	}
	conn.sendNotice(messageMaxClusterVersion, body)
}

func (g *versionGuard) handleMaxClusterVersion(conn *connection, body []byte) error {
	decoder := wire.NewDecoder(body)
	reported := version.Protocol(decoder.ReadUint8())
	var digest MembersDigest
	if conn.version >= version.V3 {
		digest.Version = decoder.ReadUint()
		decoder.ReadFixed(digest.Hash[:])
		digest.Voters = voterchain.ReadKeys(decoder)
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode maximum cluster version: %w", err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	conn.maxClusterVersion = reported
	conn.membersDigest = digest
	if g.hasOtherFoundersLocked(conn) {
		g.metrics.linkConflicts.Inc()
		g.logger.Error("another voter was founded from a different member file, so grants depend on the leader and the "+
			"cluster version cannot rise; make the voter with the right list the leader, and change any member",
			"voter", conn.peer.id.key)
	}
	return nil
}

// checkVersion refuses a stream type that the other end of a connection does not have.
func (t StreamType) checkVersion(connectionVersion version.Protocol) error {
	if minVersion := streamTypes[t].minVersion; connectionVersion < minVersion {
		return fmt.Errorf("%w: a %s stream needs version %d, and the connection has version %d",
			ErrVersion, t, minVersion, connectionVersion)
	}
	return nil
}
