// Package race adapts tests to the race detector.
package race

import "runtime"

// SerializeGoroutines sets GOMAXPROCS to 1 if the race detector is on. The race
// runtime of Go 1.26 crashes if two goroutines of a synctest bubble receive from
// expired timers in parallel. It still finds races on one thread.
func SerializeGoroutines() {
	if IsEnabled {
		runtime.GOMAXPROCS(1)
	}
}
