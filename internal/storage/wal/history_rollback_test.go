package wal

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHistorySurvivesAStartOfVersion1(t *testing.T) {
	for name, isRenameInterrupted := range map[string]bool{"after a reset": false, "after an interrupted reset": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, options := newLogWithHistory(t)
				require.NoError(t, log.Close())
				if isRenameInterrupted {
					oldest := log.history.current.segments[0]
					require.NoError(t, options.FS.Rename(oldest.historyPath, oldest.path))
					require.NoError(t, openLog(t, options).Close())
				}
				// Version 1 removes these files at its start.
				for sequence := range log.views[0].sequence {
					require.NoError(t, options.FS.RemoveAll(log.segments.newSegment(sequence, 0).path))
				}

				log = openLog(t, options)
				require.Equal(t, "(0,80] (200,210]", formatRanges(log))
				require.Equal(t, generateRange(0, 80, 1, 1), readHistoryRange(t, log, 0, 80))
				require.NoError(t, log.TrimHistory(0, math.MaxUint64))
				requireNoOrphan(t, log)
			})
		})
	}
}
