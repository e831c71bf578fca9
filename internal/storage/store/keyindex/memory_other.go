//go:build !linux

package keyindex

func allocateWords(count int, _ bool) []uint64 { return make([]uint64, count) }

func freeWords([]uint64) {}
