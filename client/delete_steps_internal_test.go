package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialDeleteKeepsACauseThatIsNotARefusal(t *testing.T) {
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrClosed, ErrUnavailable} {
		err := newPartialDeleteError(1, &Error{outcome: ErrNotApplied, detail: cause})
		require.ErrorIs(t, err, cause)
		require.ErrorIs(t, err, ErrUnknownOutcome)
		require.NotErrorIs(t, err, ErrNotApplied)
	}
}
