package core

import (
	"cmp"
	"slices"
)

// earlyAppends holds the appends that have overtaken their predecessors on another route. A rejection would make the
// leader send everything in flight again. To Raft this is only a delay, or a loss, of those messages.
type earlyAppends struct {
	term      uint64
	messages  []*Message // in the order of Index
	byteCount int
}

func (e *earlyAppends) addMessage(message *Message) {
	size := message.CountBytes()
	if len(message.Entries) == 0 || e.byteCount+size > MaxInflightBytes {
		return
	}
	position, _ := slices.BinarySearchFunc(e.messages, message.Index+1, func(held *Message, index uint64) int {
		return cmp.Compare(held.Index, index)
	})
	e.messages = slices.Insert(e.messages, position, message)
	e.byteCount += size
}

// takeMessage returns a message that starts at or before lastIndex, or nil.
func (e *earlyAppends) takeMessage(lastIndex uint64) *Message {
	if len(e.messages) == 0 || e.messages[0].Index > lastIndex {
		return nil
	}
	message := e.messages[0]
	e.messages[0] = nil
	e.messages = e.messages[1:]
	e.byteCount -= message.CountBytes()
	return message
}

// handleAppend holds message if it is early, and otherwise handles it and the held ones that follow it.
func (m *Machine) handleAppend(message *Message) {
	r := m.replica
	if r.earlyAppends.term != r.state.Term {
		r.earlyAppends = earlyAppends{term: r.state.Term}
	}
	lastIndex, isCurrent := r.tail.getLast().Index, message.Term == r.state.Term
	switch {
	case isCurrent && message.Flags.Has(FlagRerouted) && message.Index > lastIndex:
		r.earlyAppends.addMessage(message)
		return
	case message.Flags.Has(FlagDuplicate) && message.Index+uint64(len(message.Entries)) <= lastIndex:
		return // the direct append came first, or will replace these entries
	}
	for message != nil && m.mode == modeRaft {
		m.handleLeaderMessage(message)
		message = r.earlyAppends.takeMessage(r.tail.getLast().Index)
	}
}
