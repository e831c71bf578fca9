package configfile

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type sampleConfig struct {
	Name    string   `toml:"name"`
	Timeout Duration `toml:"timeout,omitempty"`
	Peers   []struct {
		Port    int        `toml:"port"`
		Level   slog.Level `toml:"level"`
		IsAdmin bool       `toml:"admin"`
	} `toml:"peers,omitempty"`
	Endpoints map[string]string `toml:"endpoints,omitempty"`
}

func loadText(t *testing.T, text string) (config sampleConfig, err error) {
	path := filepath.Join(t.TempDir(), "sample.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	err = Load(path, &config)
	return config, err
}

func TestLoadAcceptsWindowsFiles(t *testing.T) {
	for _, text := range []string{"\ufeffname = 'a'\r\n", "\xff\xfen\x00a\x00m\x00e\x00=\x00'\x00a\x00'\x00\r\x00\n\x00"} {
		config, err := loadText(t, text)
		require.NoError(t, err)
		require.Equal(t, "a", config.Name)
	}
}

func TestLoadErrorsNameLineAndKey(t *testing.T) {
	for text, expected := range map[string]string{
		"name = 'a'\nlabel = 'b'":     `sample.toml: line 2: key "label": unknown field`,
		"[[peers]]\n\nport = 'x'":     `line 3: key "peers.0.port" is the string "x", expected an integer`,
		"name = 'a'\ntimeout = 300":   `line 2: key "timeout" is the number 300, expected a string: invalid duration`,
		"name = 'a'\ntimeout = '-1s'": `line 2: key "timeout": invalid duration "-1s"`,
		"[[peers]]\nname = 'a'":       `line 2: key "peers.name": unknown field; move this top-level setting above`,
		"name =\u00a0'a'":             `, in "name =\u00a0'a'"`,
		"\nname = 'a":                 `line 2`,
	} {
		_, err := loadText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

func TestSaveRoundTrips(t *testing.T) {
	for _, saved := range []sampleConfig{{Name: "a"}, {Timeout: Duration{1500 * time.Millisecond}}} {
		path := filepath.Join(t.TempDir(), "sample.toml")
		require.NoError(t, Save(path, saved))
		var loaded sampleConfig
		require.NoError(t, Load(path, &loaded))
		require.Equal(t, saved, loaded)
	}
}

func TestAmbiguousInputIsRefused(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"[[peers]]\n[[peers]]\nlevel = 4", `line 3: key "peers.1.level" is the number 4, expected a string`},
		{"peers = [{level = 4}]", `line 1: key "peers.0.level" is the number 4`},
		{"[[peers]]\nadmin = false\nAdmin = true", `line 2: the keys "Admin" and "admin" are one setting`},
		{"[[peers]]\n[[Peers]]", `the keys "Peers" and "peers" are one setting`},
		{"[[peers]]\nadmin = 'false'", `is the string "false", expected true or false`},
		{"[[peers]]\nport = 400e9", `is the number 4e+11, expected an integer without quotes, unit or exponent`},
		{"[peers]\nport = 1", `is a table, expected an array of tables`},
		{"name =\u00a0'a'", `U+00A0`},
		{"name = \u201ca\u201d", "U+201C '\u201c'"},
	} {
		_, err := loadText(t, test.text)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestKeysOfAMapKeepTheirLetterCase(t *testing.T) {
	config, err := loadText(t, "Name = 'a'\n[endpoints]\nvoter = 'x'\nVoter = 'y'")
	require.NoError(t, err)
	require.Equal(t, sampleConfig{Name: "a", Endpoints: map[string]string{"voter": "x", "Voter": "y"}}, config)
}

func TestOversizedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sample.toml")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, MaxFileBytes+1))
	require.ErrorContains(t, Load(path, &sampleConfig{}), "exceeds the limit")
}
