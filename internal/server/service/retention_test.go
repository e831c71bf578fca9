package service

import "github.com/delvane/peerlog/internal/storage/store"

// fixedRetention never changes the policy.
type fixedRetention struct{ RetentionMonitor }

func (fixedRetention) PlanPolicy(current store.RetentionPolicy) store.RetentionPolicy { return current }
