package main

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// A local read may be offline, so it waits only briefly for the leader's time.
const (
	leaderTimeTimeout      = 5 * time.Second
	localLeaderTimeTimeout = time.Second
)

// timeFlag is a time, given as such or as an age by the leader's clock.
type timeFlag struct {
	time  time.Time
	age   time.Duration
	isAge bool
}

func (f *timeFlag) String() string { return "" }
func (f *timeFlag) Type() string   { return "time" }

// Set needs a time zone, because the machines of a fleet differ in theirs.
func (f *timeFlag) Set(text string) error {
	*f = timeFlag{}
	if age, err := parseAge(text); err == nil && age >= 0 {
		f.age = age
		f.isAge = true
		return nil
	}
	if err := f.time.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("expected a duration such as 10m, 48h or 7d, or a time with its zone such as %s",
			time.Now().UTC().Format(time.RFC3339))
	}
	return nil
}

// agePattern matches a number of days, and the smaller units after it. Four digits cannot overflow a duration.
var agePattern = regexp.MustCompile(`^(\d{1,4})d(\d.*)?$`)

// parseAge is time.ParseDuration with the unit "d" for 24 hours.
func parseAge(text string) (time.Duration, error) {
	if match := agePattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // the pattern admits only digits
		text = fmt.Sprintf("%dh%s", 24*dayCount, match[2])
	}
	return time.ParseDuration(text)
}

// getTime returns the time that the flag names while the leader's clock shows now.
func (f *timeFlag) getTime(now time.Time) time.Time {
	if f.isAge {
		return now.Add(-f.age)
	}
	return f.time
}

// resolveForRead is getTime for a command that changes nothing, and so must also work offline.
func (f *timeFlag) resolveForRead(ctx context.Context, in *invocation, flagName string) time.Time {
	if !f.isAge {
		return f.time
	}
	now, err := getLeaderTime(ctx, in)
	if err != nil {
		now = time.Now()
		fmt.Fprintf(in.command.ErrOrStderr(), "peerlog: --%s is %s by this machine's clock: %v\n",
			flagName, f.getTime(now).UTC().Format(time.RFC3339), err)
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
