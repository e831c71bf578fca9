package configfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type sampleSettings struct {
	KeyFile       string   `toml:"key_file" type:"file"`
	DataDirectory string   `toml:"data_dir" type:"directory"`
	MarkerFile    string   `toml:"marker_file" type:"file"`
	Addresses     []string `toml:"addresses"`
	MaxBytes      int64    `toml:"max_bytes"`
	IsEnabled     bool     `toml:"enabled"`
	Timeout       Duration `toml:"timeout"`
	Peers         []struct {
		Port int `toml:"port"`
	} `toml:"peers"`
}

const sampleSettingsText = `key_file = 'key.pem'
data_dir = '''
max_bytes = 1'''
MAX_BYTES = 5
enabled = true

[[peers]]
port = 1
[[peers]] # has no port
[[peers]]
port = 3
`

func writeSampleSettings(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "sample.toml")
	require.NoError(t, os.WriteFile(path, []byte(sampleSettingsText), 0o600))
	return path
}

func TestVariablesOverrideTheFile(t *testing.T) {
	path, workingDirectory := writeSampleSettings(t), t.TempDir()
	t.Chdir(workingDirectory)
	for name, text := range map[string]string{
		"KEY_FILE": "", "DATA_DIR": "other", "ADDRESSES": "a:1, b:2", "MAX_BYTES": "010_000", "ENABLED": "false", "TIMEOUT": "2s",
	} {
		t.Setenv("PEERLOG_"+name, text)
	}
	var loaded sampleSettings
	require.NoError(t, LoadAndValidate(path, &loaded, ReadEnvironment(&loaded), func() error { return nil }))
	require.Len(t, loaded.Peers, 3)
	require.Equal(t, sampleSettings{
		KeyFile: filepath.Join(filepath.Dir(path), "key.pem"), DataDirectory: filepath.Join(workingDirectory, "other"),
		Addresses: []string{"a:1", "b:2"}, MaxBytes: 10_000, Timeout: Duration{2 * time.Second}, Peers: loaded.Peers,
	}, loaded)
}

func TestMalformedOverrideNamesItsSource(t *testing.T) {
	for key, text := range map[string]string{"max_bytes": "4GB", "enabled": "yes", "timeout": "300"} {
		err := LoadAndValidate(writeSampleSettings(t), &sampleSettings{}, Overrides{key: {"--flag", text}}, func() error { return nil })
		require.Regexp(t, `^--flag: invalid \w+ "`+text+`", expected`, err)
	}
}

func TestValidationErrorNamesItsSource(t *testing.T) {
	path, overrides := writeSampleSettings(t), Overrides{"enabled": {"--enabled", "false"}}
	for key, expectedPrefix := range map[string]string{
		"max_bytes": path + ": line 4", "peers.0.port": path + ": line 8", "peers.1.port": path + ": line 9",
		"peers.2.port": path + ": line 11", "timeout": path, "enabled": "--enabled",
	} {
		err := LoadAndValidate(path, &sampleSettings{}, overrides, func() error { return Errorf(key, "is wrong") })
		require.EqualError(t, err, expectedPrefix+": "+key+" is wrong")
	}
}

func FuzzErrorLineIsWithinTheFile(f *testing.F) {
	f.Add(sampleSettingsText, "peers.2.port")
	f.Add("timeout = 3\npeers = [{port = 1}]", "peers.0")
	f.Fuzz(func(t *testing.T, text, key string) {
		if err := decodeStrictly([]byte(text), &sampleSettings{}); err == nil {
			require.LessOrEqual(t, findLine([]byte(text), key), strings.Count(text, "\n")+1)
		} else {
			require.Regexp(t, `^sample.toml: line [1-9]`, addLocation(err, "sample.toml", []byte(text)))
		}
	})
}

func TestHomeDirectoryIsRefused(t *testing.T) {
	overrides := Overrides{"data_dir": {Source: "--data-dir", Text: "~/peerlog"}}
	err := LoadAndValidate(writeSampleSettings(t), &sampleSettings{}, overrides, func() error { return nil })
	require.ErrorContains(t, err, `--data-dir: data_dir is "~/peerlog", but "~" is not expanded`)
}
