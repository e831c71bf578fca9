package service

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// voterChangeTimeout is many times what a connected majority needs to apply and sync an entry.
const voterChangeTimeout = 5 * time.Second

// deferUntilVoterChange returns a done function that holds the response to a member change until a majority of the
// new voters has applied it. An operator stops a removed voter next, and before that point the rest may still need it.
func (s *Service) deferUntilVoterChange(
	ctx context.Context, done func(*protocol.Response, error),
) func(*protocol.Response, error) {
	return func(applied *protocol.Response, err error) {
		if err != nil || applied.Members == nil {
			done(applied, err)
			return
		}
		version := applied.Members.Version()
		finish := func(response *protocol.Response, err error) {
			if err != nil { // any other code would say that the change was not applied
				err = protocol.Errorf(protocol.CodeUnknownOutcome, "member list version %d is committed, but "+
					"no majority of its voters is known to have applied it; keep any removed voter running: %v", version, err)
			}
			done(response, err)
		}
		s.startBlocking(ctx, Caller{}, s.limits.adminWaits, finish, func(ctx context.Context) (*protocol.Response, error) {
			ctx, cancel := context.WithTimeout(ctx, voterChangeTimeout)
			defer cancel()
			return applied, s.config.Consensus.WaitForVoterChange(ctx, version)
		})
	}
}
