package enrolapi

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// plan derives one member change from requests. It scans the whole member list, so it runs beside the write path,
// on the applied state. The evaluator then checks only that the list and the tokens are still as planned.
type plan struct {
	members   *membership.List
	rotations rotationLimiter
	now       time.Time
	tokens    map[identity.Key]*enrolment.Record // with the planned uses counted
	state     kv.State
	// taken is nil until the first join needs it.
	taken *namespace

	change protocol.MemberChange
	joins  []*enrolment.Request
	// changedKeys overrides members: nil is a key that the change replaces.
	changedKeys map[identity.Key]*membership.Member
}

func newPlan(state kv.State, rotations rotationLimiter, now time.Time) *plan {
	p := &plan{
		members: state.Members(), rotations: rotations, now: now, state: state,
		tokens: map[identity.Key]*enrolment.Record{}, changedKeys: map[identity.Key]*membership.Member{},
	}
	p.change.Enrolment = &protocol.EnrolmentTerms{MembersVersion: p.members.Version()}
	return p
}

// checkCurrent stands in for the evaluator's check if the plan changes nothing.
func (p *plan) checkCurrent(state kv.State) error {
	if state.Members().Version() != p.members.Version() {
		return kv.ErrEnrolmentOutdated
	}
	return nil
}

func (p *plan) findByKey(key identity.Key) *membership.Member {
	if member, isChanged := p.changedKeys[key]; isChanged {
		return member
	}
	return p.members.FindByKey(key)
}

// addRequest returns the result that request has once the change is committed.
func (p *plan) addRequest(request *enrolment.Request) error {
	if request.IsApplied(p.findByKey) {
		return nil
	}
	for _, key := range request.NewKeys {
		if _, isChanged := p.changedKeys[key]; isChanged || p.members.FindByKey(key) != nil {
			return enrolment.Refusef("key %s already belongs to another member", key.ShortString())
		}
	}
	if request.IsRotation() {
		return p.addRotation(request)
	}
	return p.addJoin(request)
}

// checkRepeatable refuses a repetition unless this history lacks the rotation of the key of member, which may be nil.
// Otherwise an admin has given the member that key again, and the device that replaced it has no claim to it.
func checkRepeatable(state kv.State, member *membership.Member) error {
	if member != nil {
		if wasReplaced, err := kv.WasKeyReplaced(state, member.Key); err != nil || !wasReplaced {
			return err
		}
	}
	return enrolment.Refusef("%s", enrolment.ReasonUnlisted)
}

func findRotatingMember(
	state kv.State, findByKey func(identity.Key) *membership.Member, request *enrolment.Request,
) (*membership.Member, error) {
	member := request.FindReplacedMember(findByKey)
	if request.IsRepetition() {
		if err := checkRepeatable(state, member); err != nil {
			return nil, err
		}
	}
	if member == nil {
		return nil, enrolment.Refusef("key %s is not a member", request.Authority.ShortString())
	}
	if member.StandbyVoter && member.Role == membership.RoleFollower {
		return nil, enrolment.Refusef("%s is a standby, and could become a voter before it has changed to the new key; "+
			"run `peerlog member update %[1]s --standby-voter=false` first", member.Name)
	}
	if member.Demoted {
		return nil, enrolment.CheckRotatable(membership.RoleVoter)
	}
	return member, enrolment.CheckRotatable(member.Role)
}

func (p *plan) addRotation(request *enrolment.Request) error {
	member, err := findRotatingMember(p.state, p.findByKey, request)
	if err != nil {
		return err
	}
	if p.members.FindByKey(member.Key) == nil { // one change cannot update a name twice
		return enrolment.Refusef("key %s is not a member yet", member.Key.ShortString())
	}
	if delay := p.rotations.getDelay(member.Name, p.now); delay > 0 {
		return enrolment.Refusef("%s has replaced its key %d times in a row; try again in %v",
			member.Name, rotationBurst, delay.Round(time.Second))
	}
	rotated := *member
	rotated.Key = request.NewKeys[0]
	p.change.Update = append(p.change.Update, rotated)
	p.changedKeys[member.Key], p.changedKeys[rotated.Key] = nil, &rotated
	return nil
}

func findValidToken(state kv.State, key identity.Key, now time.Time) (*enrolment.Record, error) {
	token, err := kv.FindToken(state, key)
	if err != nil {
		return nil, err
	}
	if token == nil {
		return nil, newUnknownTokenError(key)
	}
	if err := token.CheckValid(state.Members(), now); err != nil {
		return nil, enrolment.Refusef("%v", err)
	}
	return token, nil
}

func newUnknownTokenError(key identity.Key) error {
	return enrolment.Refusef("token %s has no use left, has expired, was revoked, or is from before a recovery",
		enrolment.FormatID(key))
}

func (p *plan) addJoin(request *enrolment.Request) (err error) {
	token := p.tokens[request.Authority]
	if token == nil {
		if token, err = findValidToken(p.state, request.Authority, p.now); err != nil {
			return err
		}
		p.tokens[request.Authority] = token
	}
	if token.UsedCount == token.Policy.UseCount {
		return newUnknownTokenError(token.Key)
	}
	added, err := token.Policy.NewMembers(request.Name, request.NewKeys)
	if err != nil {
		return enrolment.Refusef("%v", err)
	}
	if p.taken == nil {
		if p.taken, err = loadNamespace(p.state, p.members, p.now); err != nil {
			return err
		}
	}
	if err := p.taken.reserveMembers(added, token.Policy.ListExclusivePrefixes(request.Name)); err != nil {
		return err
	}
	token.UsedCount++
	p.joins = append(p.joins, request)
	p.change.Enrolment.TokenUses = append(p.change.Enrolment.TokenUses, token.Key)
	p.change.Add = append(p.change.Add, added...)
	for index := range added {
		p.changedKeys[added[index].Key] = &added[index]
	}
	return nil
}
