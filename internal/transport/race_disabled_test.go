//go:build !race

package transport_test

const isRaceEnabled = false
