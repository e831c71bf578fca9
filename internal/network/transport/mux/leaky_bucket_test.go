package mux

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRecurrenceIgnoresRareEvents(t *testing.T) {
	var events leakyBucket
	for now := time.Duration(0); now < time.Minute; now += 3 * time.Second {
		events.recordEvent(now)
		assert.False(t, events.isFrequent(now), "at %v", now)
	}
}

func TestRecurrenceForgetsFrequentEventsAfterSixSeconds(t *testing.T) {
	var events leakyBucket
	for now := time.Duration(0); now <= time.Minute; now += time.Second {
		events.recordEvent(now)
	}
	assert.True(t, events.isFrequent(time.Minute+5*time.Second))
	assert.False(t, events.isFrequent(time.Minute+6*time.Second))
}
