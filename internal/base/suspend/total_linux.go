package suspend

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSuspendedTotal returns a lower bound: a delay between its two readings lowers the result.
func readSuspendedTotal() time.Duration {
	var boot, monotonic unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil {
		return 0
	}
	return time.Duration(boot.Nano() - monotonic.Nano())
}
