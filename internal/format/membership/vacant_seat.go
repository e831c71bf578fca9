package membership

import (
	"crypto/sha256"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
)

// MinChangeableVoterCount is the smallest list of voters that a member change leads into or out of. In a list of one
// or two, one old disk is no minority, so an image from that time can start a second history after the list has grown.
const MinChangeableVoterCount = 3

// vacantKeySuffix ends the key of a vacant seat. To find a private key for it takes about 2^125 steps.
const vacantKeySuffix = "peerlog vacant voterseat"

// NewVacantKey returns a key that nobody has, and that starts with prefix.
func NewVacantKey(prefix [len(identity.Key{}) - len(vacantKeySuffix)]byte) (key identity.Key) {
	copy(key[:], prefix[:])
	copy(key[len(prefix):], vacantKeySuffix)
	return key
}

// NewVacantSeat returns a voter that never runs, to replace removed. It revokes the key of removed, and keeps
// the size of every quorum. Nodes of every version take it for an ordinary voter that is down.
func NewVacantSeat(removed *Member) Member {
	digest := sha256.Sum256(removed.Key[:])
	key := NewVacantKey([8]byte(digest[:]))
	return Member{Name: fmt.Sprint("vacant-", key.ShortString()), Key: key, Role: RoleVoter, Site: removed.Site}
}

// IsVacantSeat reports whether m counts toward the size of a quorum, and can never be part of one.
func (m *Member) IsVacantSeat() bool { return m.IsVoting() && IsVacantKey(m.Key) }

// IsVacantKey reports whether key is a result of NewVacantKey.
func IsVacantKey(key identity.Key) bool {
	return string(key[len(key)-len(vacantKeySuffix):]) == vacantKeySuffix
}

// CountVoters returns the number of voters, without learners.
func (l *List) CountVoters() (count int) {
	for _, voter := range l.FilterByRole(RoleVoter) {
		if !voter.Learner {
			count++
		}
	}
	return count
}
