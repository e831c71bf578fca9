package main

import "testing"

func TestReadUntilATimeRefusesAnEventOfVersion1(t *testing.T) {
	t.Parallel()
	f := unpackRelease(t, "96579a4")
	f.startNodes("cluster", "voter-1", "voter-2", "voter-3")
	f.run(0, "wait")
	f.requireFailure(exitFailure, "log index 7 has no time",
		"log", "read", "truck/7/events", "--until=2001-01-01T00:00:00Z")
}
