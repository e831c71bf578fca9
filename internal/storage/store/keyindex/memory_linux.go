package keyindex

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const minMappedBytes = 1 << 20

// allocateWords returns zeroed memory. Large blocks are mapped outside the Go
// heap, where the collector would reserve as much again. Huge pages halve the
// cost of a random access, but make the block resident 2 MiB at a time.
func allocateWords(count int, useHugePages bool) []uint64 {
	if count*8 < minMappedBytes {
		return make([]uint64, count)
	}
	memory, err := unix.Mmap(-1, 0, count*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Sprintf("out of memory: map %d bytes for the key index: %v", count*8, err))
	}
	if useHugePages {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only a hint
	}
	return unsafe.Slice((*uint64)(unsafe.Pointer(&memory[0])), count)
}

// freeWords frees the result of allocateWords.
func freeWords(words []uint64) {
	if len(words)*8 < minMappedBytes {
		return
	}
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), len(words)*8)); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of the key index: %v", len(words)*8, err))
	}
}
