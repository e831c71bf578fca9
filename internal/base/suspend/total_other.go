//go:build !linux

package suspend

import "time"

// readSuspendedTotal leaves the detection of a suspend to the wall clock.
func readSuspendedTotal() time.Duration { return 0 }
