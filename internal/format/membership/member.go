// Package membership defines who belongs to a cluster, in which role, and with
// which grants. A List is immutable; a change produces a new version.
package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Role is what a member does in the cluster. The values are part of the disk format.
type Role uint8

// The roles.
const (
	RoleVoter    Role = iota + 1 // in the Raft group; holds everything
	RoleFollower                 // read-only; holds everything; may feed others
	RoleLeaf                     // read-only; holds its Read prefixes; feeds no one
	RoleClient                   // holds nothing; any number of processes may share its key
	RoleRelay                    // splices connections; holds the member list
)

var roleNames = []string{"voter", "follower", "leaf", "client", "relay"}

func (r Role) isValid() bool { return r >= RoleVoter && r <= RoleRelay }

func (r Role) String() string {
	if !r.isValid() {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r-1]
}

// IsFullReplica reports whether the role holds every key and may feed others.
func (r Role) IsFullReplica() bool { return r == RoleVoter || r == RoleFollower }

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (r *Role) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("unknown role %q, expected one of %s", text, strings.Join(roleNames, ", "))
	}
	*r = Role(index + 1)
	return nil
}

// Member is one key's entry in the member list.
type Member struct {
	Name string       `json:"name" toml:"name"`
	Key  identity.Key `json:"key" toml:"key"`
	Role Role         `json:"role" toml:"role"`
	Site string       `json:"site,omitempty" toml:"site,omitempty"`
	// Addresses are optional dial hints, as host:port or wss://host/path.
	Addresses []string `json:"addresses,omitempty" toml:"addresses,omitempty"`
	// Read lists the prefixes that a client may read or that a leaf holds.
	Read Prefixes `json:"read,omitempty" toml:"read,omitempty"`
	// Write lists the prefixes that a client, follower or leaf may write.
	Write Prefixes `json:"write,omitempty" toml:"write,omitempty"`
	// Admin permits membership changes, backups and compaction.
	Admin bool `json:"admin,omitempty" toml:"admin,omitempty"`
	// Recover permits replacing the cluster by a successor. If no member has it, the clients with Admin do.
	Recover bool `json:"recover,omitempty" toml:"recover,omitempty"`
	// FeedServer marks a follower in a site, with a stable address, that feeds the other followers and the leaves.
	FeedServer bool `json:"feed_server,omitempty" toml:"feed_server,omitempty"`
	// StandbyVoter marks a feed server that may replace a dead voter. While it does, it is a voter and no feed server.
	StandbyVoter bool `json:"standby_voter,omitempty" toml:"standby_voter,omitempty"`

	// RaftID is assigned to each voter by the cluster and is never reused.
	RaftID uint64 `json:"raft_id,omitempty" toml:"-"`
	// Learner marks a voter that is still catching up and counts toward no quorum.
	Learner bool `json:"learner,omitempty" toml:"-"`
	// Demoted marks a voter that the leader has made a follower, until it votes again.
	Demoted bool `json:"demoted,omitempty" toml:"-"`
}

// GetReadPrefixes returns what the member may read, given its role.
func (m *Member) GetReadPrefixes() Prefixes {
	if m.Role.IsFullReplica() {
		return AllPrefixes
	}
	return m.Read
}

// GetWritePrefixes returns what the member may write, given its role.
func (m *Member) GetWritePrefixes() Prefixes {
	if m.GetConfiguredRole() == RoleVoter {
		return AllPrefixes
	}
	return m.Write
}

// IsAdmin reports whether the member may administer the cluster.
func (m *Member) IsAdmin() bool { return m.Admin || m.GetConfiguredRole() == RoleVoter }

// IsInEveryList reports whether partial lists keep the member: it is a possible upstream or relay of any leaf,
// or it may inspect any node or sign a succession.
func (m *Member) IsInEveryList() bool {
	return m.Role.IsFullReplica() || m.Role == RoleRelay || m.Admin || m.Recover
}

// GetsWholeList reports whether the member may learn of every other one.
func (m *Member) GetsWholeList() bool {
	return m.IsInEveryList() || m.Role == RoleClient && slices.Contains(m.Read, "")
}
