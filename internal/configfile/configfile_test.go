package configfile

import (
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
		Port int `toml:"port"`
	} `toml:"peers,omitempty"`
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
		"[[peers]]\n\nport = 'x'":     `line 3: key "peers.port"`,
		"name = 'a'\ntimeout = 300":   `line 2: timeout = 300: invalid duration "300"`,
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
