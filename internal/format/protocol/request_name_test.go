package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParseRequestName(f *testing.F) {
	f.Add(FormatSequenceName("truck:7", 12))
	f.Add(FormatWindowName("job:1", 90*time.Second))
	f.Add("peerlog:other")
	f.Fuzz(func(t *testing.T, name string) {
		parsed, err := ParseRequestName(name)
		formatted := "other"
		switch {
		case err != nil:
			require.Equal(t, CodeInvalidArgument, GetCode(err))
			return
		case parsed.Producer != "":
			formatted = FormatSequenceName(parsed.Producer, parsed.Sequence)
		case parsed.Window != 0:
			formatted = FormatWindowName("name", parsed.Window)
		}
		require.Equal(t, IsSequenceName(name), parsed.Producer != "")
		again, err := ParseRequestName(formatted)
		require.NoError(t, err)
		require.Equal(t, parsed, again)
	})
}
