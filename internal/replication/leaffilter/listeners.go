package leaffilter

import (
	"sync"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

// listenerSet holds the channels that a Router notifies. The zero value is empty.
type listenerSet struct {
	mutex    sync.Mutex
	byPrefix map[string]map[chan struct{}]struct{} // has no empty set
}

func (s *listenerSet) addListener(prefixes membership.PrefixIndex, matched chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPrefix == nil {
		s.byPrefix = map[string]map[chan struct{}]struct{}{}
	}
	for _, prefix := range prefixes {
		if s.byPrefix[prefix] == nil {
			s.byPrefix[prefix] = map[chan struct{}]struct{}{}
		}
		s.byPrefix[prefix][matched] = struct{}{}
	}
}

func (s *listenerSet) removeListener(prefixes membership.PrefixIndex, matched chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, prefix := range prefixes {
		delete(s.byPrefix[prefix], matched)
		if len(s.byPrefix[prefix]) == 0 {
			delete(s.byPrefix, prefix)
		}
	}
}

func (s *listenerSet) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.byPrefix) == 0
}

func (s *listenerSet) notifyPrefixes(prefixes []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, prefix := range prefixes {
		for listener := range s.byPrefix[prefix] {
			syncutil.Notify(listener)
		}
	}
}

func (s *listenerSet) notifyAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listeners := range s.byPrefix {
		for listener := range listeners {
			syncutil.Notify(listener)
		}
	}
}
