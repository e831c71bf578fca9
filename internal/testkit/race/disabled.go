//go:build !race

package race

// IsEnabled reports whether the race detector is on. It slows tests about tenfold.
const IsEnabled = false
