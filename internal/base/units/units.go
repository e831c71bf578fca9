// Package units formats quantities for people.
package units

import (
	"fmt"
	"strconv"
	"time"
)

// FormatBytes returns count with three significant digits and a decimal unit, as in "1.25 MB".
func FormatBytes(count float64) string {
	units := []string{"B", "kB", "MB", "GB", "TB"}
	for count >= 999.5 && len(units) > 1 {
		count, units = count/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", count, units[0])
}

// FormatDuration returns duration in one unit, as in "0.4ms", "45ms", "1.5s" or "3h".
func FormatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case duration < 9950*time.Microsecond:
		return fmt.Sprintf("%.1fms", 1000*duration.Seconds())
	case duration < 999500*time.Microsecond:
		return fmt.Sprintf("%.0fms", 1000*duration.Seconds())
	case duration < 9950*time.Millisecond:
		return fmt.Sprintf("%.1fs", duration.Seconds())
	case duration < 2*time.Minute:
		return fmt.Sprintf("%.0fs", duration.Seconds())
	case duration < 2*time.Hour:
		return fmt.Sprintf("%dm", duration/time.Minute)
	case duration < 2*day:
		return fmt.Sprintf("%dh", duration/time.Hour)
	default:
		return fmt.Sprintf("%dd", duration/day)
	}
}

// FormatCount returns count with thousands separators.
func FormatCount(count uint64) string {
	if count < 1000 {
		return strconv.FormatUint(count, 10)
	}
	return fmt.Sprintf("%s,%03d", FormatCount(count/1000), count%1000)
}
