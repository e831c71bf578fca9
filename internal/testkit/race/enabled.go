//go:build race

package race

// IsEnabled reports whether the race detector is on.
const IsEnabled = true
