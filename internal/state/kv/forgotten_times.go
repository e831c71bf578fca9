package kv

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
)

const (
	maxForgottenRanges = 8
	// forgottenGapMillis is the distance within which two times share a range.
	forgottenGapMillis = uint64(time.Minute / time.Millisecond)
)

// millisRange holds the Unix times from first through last.
type millisRange struct{ first, last uint64 }

// forgottenTimes covers the time of every UUIDv7 request ID whose outcome has expired, with
// disjoint, ascending ranges. A single upper bound would do as well, but the IDs from a clock
// that was once ahead would then block every ID until that date.
type forgottenTimes []millisRange

func (f *forgottenTimes) decode(decoder *wire.Decoder) {
	var previous uint64
	for decoder.Len() > 0 {
		first := previous + decoder.ReadUint()
		previous = first + decoder.ReadUint()
		*f = append(*f, millisRange{first: first, last: previous})
	}
}

func (f forgottenTimes) encode() (encoded []byte) {
	var previous uint64
	for _, times := range f {
		encoded = wire.AppendUint(wire.AppendUint(encoded, times.first-previous), times.last-times.first)
		previous = times.last
	}
	return encoded
}

func (f forgottenTimes) contains(millis uint64) bool {
	return slices.ContainsFunc(f, func(times millisRange) bool { return times.first <= millis && millis <= times.last })
}

// add covers millis, which f does not contain. It closes the smallest gap between two ranges if
// that is short or the ranges are too many, but never the gap at nowMillis, where new IDs arrive.
func (f forgottenTimes) add(millis, nowMillis uint64) forgottenTimes {
	position := slices.IndexFunc(f, func(times millisRange) bool { return times.first > millis })
	if position < 0 {
		position = len(f)
	}
	f = slices.Insert(f, position, millisRange{first: millis, last: millis})
	smallest, smallestGap := -1, uint64(0)
	for index := range len(f) - 1 {
		gap := f[index+1].first - f[index].last
		isCurrent := f[index].last < nowMillis && nowMillis < f[index+1].first
		if !isCurrent && (smallest < 0 || gap < smallestGap) {
			smallest, smallestGap = index, gap
		}
	}
	if smallest < 0 || smallestGap > forgottenGapMillis && len(f) <= maxForgottenRanges {
		return f
	}
	f[smallest].last = f[smallest+1].last
	return slices.Delete(f, smallest+1, smallest+2)
}

// loadForgottenTimes reads the times at key. The horizon is a single number, which covers every time up to it.
func (n *namedRequests) loadForgottenTimes(key []byte) (forgottenTimes, error) {
	if cached, isCached := n.quotas.forgotten[string(key)]; isCached {
		return cached, nil
	}
	var times forgottenTimes
	decode := times.decode
	if key[0] == tagHorizon {
		decode = func(decoder *wire.Decoder) { times = forgottenTimes{{last: decoder.ReadUint()}} }
	}
	if _, err := readSystemValue(n.overlay, slices.Clone(key), decode); err != nil {
		return nil, err
	}
	n.quotas.forgotten[string(key)] = times
	return times, nil
}

// isForgotten reports whether the times at one of keys cover millis.
func (n *namedRequests) isForgotten(millis uint64, keys ...[]byte) (bool, error) {
	for _, key := range keys {
		times, err := n.loadForgottenTimes(key)
		if err != nil || times.contains(millis) {
			return true, err
		}
	}
	return false, nil
}

// recordEvictedTimes makes the times at key cover each of added.
func (n *namedRequests) recordEvictedTimes(key []byte, added ...uint64) error {
	times, err := n.loadForgottenTimes(key)
	if err != nil {
		return err
	}
	delete(n.quotas.forgotten, string(key)) // and not updated, because the change may be rolled back
	nowMillis := uint64(n.getWallTime().UnixMilli())
	for _, millis := range added {
		if !times.contains(millis) {
			times = times.add(millis, nowMillis)
		}
	}
	if key[0] == tagHorizon {
		n.putSystemNumber(times[len(times)-1].last, tagHorizon)
	} else {
		n.putSystem(key, times.encode())
	}
	return nil
}
