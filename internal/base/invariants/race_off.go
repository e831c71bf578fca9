//go:build !race

package invariants

const isRaceBuild = false
