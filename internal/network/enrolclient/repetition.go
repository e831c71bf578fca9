package enrolclient

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// ErrUnlisted is a voter's verdict that a rotated key is no member, and cannot become one by a repetition.
var ErrUnlisted = errors.New(enrolment.ReasonUnlisted)

// RepeatRotation returns nil once current is a member. If a recovery has undone its rotation, current replaces the
// former key again. The error is ErrUnlisted, or one of those of Join.
func (c *Client) RepeatRotation(ctx context.Context, current identity.PrivateKey) error {
	err := c.sendRequest(ctx, func(voters voterchain.Keys) *enrolment.Request {
		return enrolment.NewRepetition(current, voters)
	})
	if refusal, ok := errors.AsType[*enrolment.RefusalError](err); ok && refusal.Reason == enrolment.ReasonUnlisted {
		return ErrUnlisted
	}
	return err
}
