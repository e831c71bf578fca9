//go:build race

package invariants

const isRaceBuild = true
