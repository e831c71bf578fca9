package replacement

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// learnerTimeout covers the reopening of a large replica in the role of a voter.
	learnerTimeout = time.Minute
	// delayToProbationRatio gives the time for which a follower must be up before it becomes a learner.
	delayToProbationRatio = 10
	// maxConfirmation is how long a leader itself must have seen a voter down, whatever it had counted before.
	maxConfirmation = 5 * time.Second
)

// tracker derives each Health from periodic samples. It has no clock.
type tracker struct {
	delay   time.Duration
	records map[identity.Key]*record
}

// record is the history of one member in one role.
type record struct {
	raftID   uint64 // 0 for a follower
	isVoting bool
	isUp     bool
	// downtime grows while the member is down, and shrinks as fast while it is up. So a member that flaps counts
	// as what it is most of the time. It grows only up to timeout.
	downtime, timeout time.Duration
	// confirmedDowntime is the part of the present outage that this voter has seen as the leader.
	confirmedDowntime time.Duration
}

// sample is the state of the cluster for one period.
type sample struct {
	members  *membership.List
	duration time.Duration
	isLeader bool
	isUp     func(*membership.Member) bool
}

func (t *tracker) addSample(s sample) {
	records := map[identity.Key]*record{}
	for _, member := range listParticipants(s.members) {
		r := t.records[member.Key]
		if r == nil || r.raftID != member.RaftID || r.isVoting != member.IsVoting() {
			r = t.newRecord(member, r)
		}
		r.isUp = s.isUp(member)
		if r.isUp {
			r.downtime = max(r.downtime-s.duration, 0)
		} else if r.downtime < r.timeout {
			r.downtime = min(r.downtime+s.duration, r.timeout)
		}
		r.confirmedDowntime += s.duration
		if r.isUp || !s.isLeader {
			r.confirmedDowntime = 0
		}
		records[member.Key] = r
	}
	t.records = records
}

// newRecord follows previous, which is of the member's last role, or nil.
func (t *tracker) newRecord(member *membership.Member, previous *record) *record {
	probation := t.delay / delayToProbationRatio
	switch {
	case member.IsVoting():
		return &record{raftID: member.RaftID, isVoting: true, timeout: t.delay}
	case member.Learner:
		return &record{raftID: member.RaftID, timeout: learnerTimeout}
	case previous != nil && !previous.isVoting && previous.downtime == previous.timeout:
		// Otherwise two standbys that fail only as learners would take turns, and keep the dead voter in the list.
		return &record{downtime: t.delay, timeout: probation}
	default:
		return &record{downtime: probation, timeout: probation}
	}
}

func (r *record) getHealth() Health {
	isFollower := r.raftID == 0
	switch {
	case r.isUp && (!isFollower || r.downtime == 0):
		return HealthUp
	case !isFollower && !r.isUp && r.downtime == r.timeout && r.confirmedDowntime >= min(r.timeout, maxConfirmation):
		return HealthDead
	default:
		return HealthDown
	}
}

func (t *tracker) listHealth() map[identity.Key]Health {
	health := map[identity.Key]Health{}
	for key, r := range t.records {
		health[key] = r.getHealth()
	}
	return health
}
