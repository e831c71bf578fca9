package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
)

var errGapFilled = errors.New("the gap is filled")

// followSource passes the log of source to receiver, and catches up from its GapSources if it lacks a range.
func followSource(ctx context.Context, source Source, receiver *collector) error {
	for {
		err := source.FollowLog(ctx, receiver.getRequest(), receiver)
		if protocol.GetCode(err) != protocol.CodeCompacted {
			return err
		}
		filler := gapReceiver{collector: receiver}
		if fillErr := filler.copyFrom(ctx, source.GapSources); !errors.Is(fillErr, errGapFilled) {
			return errors.Join(err, fillErr)
		}
	}
}

// gapReceiver ends a stream with errGapFilled once it is current.
type gapReceiver struct{ *collector }

func (r gapReceiver) copyFrom(ctx context.Context, sources []Source) (failures error) {
	for _, source := range sources {
		err := source.FollowLog(ctx, r.getRequest(), r)
		failures = errors.Join(failures, fmt.Errorf("%s: %w", source.Name, err))
		if errors.Is(err, errGapFilled) || errors.Is(err, errCurrent) || ctx.Err() != nil {
			break
		}
	}
	return failures
}

func (r gapReceiver) MarkCurrent() error { return cmp.Or(r.collector.MarkCurrent(), errGapFilled) }
