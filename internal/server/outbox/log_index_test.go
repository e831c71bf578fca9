package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each case resolves writes in a way that keeps the next start from uploading them again.
func TestLogIndexCoversTheWritesThatAnEarlierStartResolved(t *testing.T) {
	for name, resolveWrites := range map[string]func(*fixture){
		"saved progress": func(f *fixture) {
			f.drain()
			require.NoError(f.t, f.store.SaveProgress())
		},
		"deleted segment": func(f *fixture) {
			f.reboot()
			f.drain()
		},
		"rejected write": func(f *fixture) {
			require.NoError(f.t, f.queue(makeFailingAppend("rejected")))
			f.drain()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustQueue("applied")
			resolveWrites(f)
			expected := f.getStatus().LogIndex
			require.NotZero(t, expected)
			f.reboot()
			require.Zero(t, f.getStatus().PendingCount)
			require.Equal(t, expected, f.getStatus().LogIndex)
		})
	}
}
