package explorer

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var tracePath = flag.String("trace", "", "a trace file that TestTraces replays step by step, instead of testdata")

// hasDefect reports whether w has a failure that its faults do not excuse.
func (w *world) hasDefect() bool { return w.failure != nil && !w.tolerance.isExceeded }

func (w *world) getFailureKind() string {
	kind, _, _ := strings.Cut(w.failure.Error(), ":")
	return kind
}

// shrinkFailure removes steps for as long as the same kind of defect remains.
func shrinkFailure(w *world) *world {
	for _, width := range []int{16, 8, 4, 2, 1, 1} {
		for start := len(w.trace.steps) - width; start >= 0; start -= width {
			steps := w.trace.steps
			end := min(start+width, len(steps))
			shorter := replay(trace{setup: w.trace.setup, steps: slices.Concat(steps[:min(start, end)], steps[end:])})
			if shorter.hasDefect() && shorter.getFailureKind() == w.getFailureKind() {
				w = shorter
			}
		}
	}
	return w
}

func (w *world) describeFailure() string {
	return fmt.Sprintf("%v\n%s\nSave this trace to a file, and replay it with -run Traces -v -trace FILE:\n%v",
		w.failure, w.describe(), w.trace)
}

func TestTraceReplaysExactly(t *testing.T) {
	hashMessages := func(original trace) string {
		hash := sha256.New()
		w := newWorld(original.setup)
		w.messageLog = hash
		w.perform(original.steps...)
		return fmt.Sprintf("%x\n%s", hash.Sum(nil), w.describe())
	}
	for seed := range uint64(selectSize(3, 1)) {
		w := runWalk(seed, false)
		parsed, err := parseTrace(w.trace.String())
		require.NoError(t, err)
		require.Equal(t, w.trace, parsed)
		require.Equal(t, w.trace, runWalk(seed, false).trace)
		first := hashMessages(parsed)
		require.Contains(t, first, w.describe())
		require.Equal(t, first, hashMessages(parsed))
	}
}

func readTrace(t *testing.T, path string) trace {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	parsed, err := parseTrace(string(text))
	require.NoError(t, err)
	return parsed
}

func TestTraces(t *testing.T) {
	if *tracePath != "" {
		printReplay(t, readTrace(t, *tracePath))
		return
	}
	paths, err := filepath.Glob("testdata/*.trace")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			w := replay(readTrace(t, path))
			require.False(t, w.tolerance.isExceeded)
			require.NoError(t, w.failure, w.describe())
		})
	}
}

// printReplay prints every message, and the state after each step.
func printReplay(t *testing.T, original trace) {
	w := newWorld(original.setup)
	w.messageLog = t.Output()
	for _, s := range original.steps {
		fmt.Fprintln(t.Output(), s)
		w.perform(s)
		fmt.Fprint(t.Output(), w.describe())
		require.NoError(t, w.failure)
	}
}
