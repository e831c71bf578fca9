package comparison

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

// session is the leader's end of one replica's stream.
type session struct {
	key          identity.Key
	stream       *transport.Stream // nil until it is open
	minRaftIndex uint64
	report       report
	err          error // set once the replica abstains
}

// runCheck compares a range on the full replicas that isIncluded accepts, and sends them the verdict.
// It also returns the keys of those that have reported a hash.
func runCheck(
	ctx context.Context, config Config, request checkRequest, isIncluded func(*membership.Member) bool,
) (outcome, []identity.Key) {
	members := config.Store.Members()
	var sessions []*session
	voterCount := 0
	replicas := slices.Concat(members.FilterByRole(membership.RoleVoter), members.FilterByRole(membership.RoleFollower))
	for _, member := range replicas {
		if isVoting(member) {
			voterCount++
		}
		if isIncluded(member) {
			sessions = append(sessions, &session{key: member.Key, report: report{isVoter: isVoting(member)}})
		}
	}

	sessions = runPhase(ctx, sessions, prepareTimeout, func(ctx context.Context, s *session) error {
		return s.prepare(ctx, config.Transport, request)
	})
	defer func() {
		for _, s := range sessions {
			s.stream.Close()
		}
	}()
	target := chooseTarget(ctx, config.Store, sessions)
	sessions = runPhase(ctx, sessions, hashTimeout, func(ctx context.Context, s *session) (err error) {
		s.report.hash, err = exchangeMessages(ctx, s.stream, messageTarget, encodeTarget(target), readHash)
		return err
	})

	var reports []report
	var reporters []identity.Key
	for _, s := range sessions {
		reports = append(reports, s.report)
		reporters = append(reporters, s.key)
	}
	result := decideVerdict(reports, voterCount)
	sessions = runPhase(ctx, sessions, verdictTimeout, func(ctx context.Context, s *session) error {
		// The verdict has no reply. This ends when the replica has acted on it and closed the stream.
		_, err := exchangeMessages(ctx, s.stream, messageVerdict, encodeVerdict(result), readHash)
		return err
	})
	return result.outcome, reporters
}

func isVoting(member *membership.Member) bool {
	return member.Role == membership.RoleVoter && !member.Learner
}

// runPhase runs step for all sessions at once. It returns those that succeed in time, and closes the others.
func runPhase(
	ctx context.Context, sessions []*session, timeout time.Duration, step func(context.Context, *session) error,
) []*session {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var steps sync.WaitGroup
	for _, s := range sessions {
		steps.Go(func() {
			if s.err = step(ctx, s); s.err != nil && s.stream != nil {
				s.stream.Close()
			}
		})
	}
	steps.Wait()
	return slices.DeleteFunc(sessions, func(s *session) bool { return s.err != nil })
}

func (s *session) prepare(ctx context.Context, keyed *transport.Transport, request checkRequest) (err error) {
	if s.stream, err = keyed.OpenStream(ctx, s.key, transport.StreamComparison); err != nil {
		return err
	}
	payload := encodeRequest(request)
	s.minRaftIndex, err = exchangeMessages(ctx, s.stream, messageRange, payload, (*wire.Decoder).ReadUint)
	return err
}

// chooseTarget returns the leader's position, once that has reached the index of each session. A replica can apply
// an entry before the leader does. One that stays ahead, as it does of a deposed leader, refuses the target.
func chooseTarget(ctx context.Context, leader *store.Store, sessions []*session) store.Position {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	for _, s := range sessions {
		_ = leader.WaitForRaftIndex(ctx, s.minRaftIndex)
	}
	return leader.Position()
}

// exchangeMessages sends one message, and receives the one of the next type.
func exchangeMessages[T any](
	ctx context.Context, stream *transport.Stream, messageType uint8, payload []byte, read func(*wire.Decoder) T,
) (reply T, err error) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := sendMessage(stream, messageType, payload); err != nil {
		return reply, err
	}
	return receiveMessage(stream, messageType+1, read)
}
