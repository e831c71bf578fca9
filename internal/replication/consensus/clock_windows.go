package consensus

import (
	"time"

	"golang.org/x/sys/windows"
)

func readCPUTime() time.Duration {
	var creation, exit, kernel, user windows.Filetime
	// It fails only for an invalid handle.
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user)
	return convertFiletime(kernel) + convertFiletime(user)
}

// convertFiletime reads a duration. Filetime.Nanoseconds is for dates, and subtracts an epoch.
func convertFiletime(value windows.Filetime) time.Duration {
	return time.Duration(int64(value.HighDateTime)<<32|int64(value.LowDateTime)) * 100 * time.Nanosecond
}
