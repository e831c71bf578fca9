// Package invariants checks the conditions that the code relies on. A check
// panics in tests and in race builds, and is skipped in a release build.
package invariants

import (
	"fmt"
	"os"
	"strings"
)

// IsEnabled is true in a race build and in a test executable. The latter is recognized by the
// name that `go test` gives it, because testing.Testing would link the testing package.
var IsEnabled = isRaceBuild || strings.HasSuffix(strings.TrimSuffix(os.Args[0], ".exe"), ".test")

// Assert panics with the formatted message if condition is false and checks are enabled.
// On a hot path, guard the call with IsEnabled, because the arguments escape to the heap.
func Assert(condition bool, format string, arguments ...any) {
	if !condition && IsEnabled {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}
