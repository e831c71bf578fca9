package main

import (
	"context"
	"fmt"
	"time"
)

// A local read may be offline, so it waits only briefly for the leader's time.
const (
	leaderTimeTimeout      = 5 * time.Second
	localLeaderTimeTimeout = time.Second
)

// sinceFlag is a time, given as such or as an age by the leader's clock.
type sinceFlag struct {
	time  time.Time
	age   time.Duration
	isAge bool
}

func (f *sinceFlag) String() string { return "" }
func (f *sinceFlag) Type() string   { return "time" }

// Set needs a time zone, because the machines of a fleet differ in theirs.
func (f *sinceFlag) Set(text string) error {
	*f = sinceFlag{}
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		f.age = age
		f.isAge = true
		return nil
	}
	if err := f.time.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("expected a duration such as 10m or 48h, or a time with its zone such as %s",
			time.Now().UTC().Format(time.RFC3339))
	}
	return nil
}

// getTime returns the time that the flag names while the leader's clock shows now.
func (f *sinceFlag) getTime(now time.Time) time.Time {
	if f.isAge {
		return now.Add(-f.age)
	}
	return f.time
}

// resolveForRead is getTime for a command that changes nothing, and so must also work offline.
func (f *sinceFlag) resolveForRead(ctx context.Context, in *invocation) time.Time {
	if !f.isAge {
		return f.time
	}
	now, err := getLeaderTime(ctx, in)
	if err != nil {
		now = time.Now()
		fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: --since starts at %s by this machine's clock: %v\n",
			f.getTime(now).UTC().Format(time.RFC3339), err)
	}
	return f.getTime(now)
}

func getLeaderTime(ctx context.Context, in *invocation) (time.Time, error) {
	timeout := leaderTimeTimeout
	if in.isLocal {
		timeout = localLeaderTimeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return in.client.GetLeaderTime(ctx)
}
