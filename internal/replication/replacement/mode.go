package replacement

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// DefaultDelay is the default of Config.Delay. It outlasts a reboot.
const DefaultDelay = 10 * time.Minute

// MinDelay keeps an election from looking like the death of a voter.
const MinDelay = time.Second

// Mode says what the leader does about a dead voter.
type Mode uint8

// The modes.
const (
	// ModeDemote replaces it with a standby, or else demotes it.
	ModeDemote Mode = iota
	// ModeStandby only replaces it, so the cluster keeps its tolerance of old disks.
	ModeStandby
	// ModeOff makes no change.
	ModeOff
)

var modeNames = []string{"demote", "standby", "off"}

// MarshalText implements encoding.TextMarshaler.
func (m Mode) MarshalText() ([]byte, error) { return []byte(modeNames[m]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) error {
	index := slices.Index(modeNames, string(text))
	if index < 0 {
		return fmt.Errorf("unknown replacement mode %q, expected one of %s", text, strings.Join(modeNames, ", "))
	}
	*m = Mode(index)
	return nil
}
