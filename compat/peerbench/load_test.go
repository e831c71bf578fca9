package main

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const fakeLatency = 10 * time.Millisecond

// fakeSession answers each put after fakeLatency.
type fakeSession struct {
	values      map[string][]byte
	damageValue func(value []byte)
}

func (s fakeSession) putAsync(_ context.Context, key string, value []byte, done func(error)) {
	s.values[key] = bytes.Clone(value)
	s.damageValue(s.values[key])
	time.AfterFunc(fakeLatency, func() { done(nil) })
}

func (fakeSession) flush(context.Context) {}

func (s fakeSession) get(_ context.Context, key string) ([]byte, error) { return s.values[key], nil }

func runFakeStep(t *testing.T, rate, window int, damageValue func([]byte)) (measured result, err error) {
	synctest.Test(t, func(t *testing.T) {
		sessions := []session{fakeSession{map[string][]byte{}, damageValue}, fakeSession{map[string][]byte{}, damageValue}}
		measured, err = runStep(t.Context(), sessions, step{Rate: rate, Window: window, WarmUp: time.Second, Duration: 2 * time.Second})
	})
	return measured, err
}

func TestClosedLoopRateFollowsWindow(t *testing.T) {
	measured, err := runFakeStep(t, 0, 20, func([]byte) {})
	require.NoError(t, err)
	require.InEpsilon(t, 2000, measured.Rate, 0.02)
	require.InEpsilon(t, 10, measured.P99Millis, 0.01)
}

func TestOpenLoopCountsTimeBehindSchedule(t *testing.T) {
	measured, err := runFakeStep(t, 4000, 20, func([]byte) {})
	require.NoError(t, err)
	require.InEpsilon(t, 2000, measured.Rate, 0.02)
	require.InEpsilon(t, 1500, measured.P99Millis, 0.05)
}

func TestDetectsDamagedValue(t *testing.T) {
	_, err := runFakeStep(t, 0, 20, func(value []byte) { value[valueBytes-1]++ })
	require.ErrorContains(t, err, "never written")
}
