package store

// LimitDeferredBytes follows KeepLastChanges.
func (e *Export) LimitDeferredBytes(maxBytes int) { e.deferred.maxBytes = maxBytes }
