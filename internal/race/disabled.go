//go:build !race

// Package race lets long tests shrink under the race detector, which slows them about tenfold.
package race

// IsEnabled reports whether the race detector is on.
const IsEnabled = false
