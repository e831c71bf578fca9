package kv

import (
	"cmp"
	"slices"
)

const sequencesPerWord = 64

// sequenceSet is a sparse bit set. It is fastest for sequences that arrive in order. The zero value is empty.
type sequenceSet struct {
	words []sequenceWord // sorted by number
}

// sequenceWord covers the sequences from number*sequencesPerWord on.
type sequenceWord struct{ number, bits uint64 }

// findWord returns the index that the word of sequence has, or would have.
func (s *sequenceSet) findWord(sequence uint64) (index int, isFound bool) {
	number, last := sequence/sequencesPerWord, len(s.words)-1
	if last >= 0 && s.words[last].number == number {
		return last, true
	}
	return slices.BinarySearchFunc(s.words, number, func(word sequenceWord, number uint64) int {
		return cmp.Compare(word.number, number)
	})
}

func (s *sequenceSet) add(sequence uint64) {
	index, isFound := s.findWord(sequence)
	if !isFound {
		s.words = slices.Insert(s.words, index, sequenceWord{number: sequence / sequencesPerWord})
	}
	s.words[index].bits |= 1 << (sequence % sequencesPerWord)
}

func (s *sequenceSet) contains(sequence uint64) bool {
	index, isFound := s.findWord(sequence)
	return isFound && s.words[index].bits&(1<<(sequence%sequencesPerWord)) != 0
}

// discardBelow frees the memory of lower sequences, for which contains is unspecified afterwards.
func (s *sequenceSet) discardBelow(sequence uint64) {
	index, _ := s.findWord(sequence)
	s.words = s.words[index:]
}
