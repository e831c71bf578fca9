package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/node"
)

const configVariable = configfile.VariablePrefix + "CONFIG"

// getConfigPath returns the value of --config, or else of the variable. owner is "node" or "client".
func getConfigPath(flagValue, owner string) (string, error) {
	path := cmp.Or(flagValue, os.Getenv(configVariable))
	if path == "" {
		return "", newUsageError("no %s configuration: pass --config FILE or set %s", owner, configVariable)
	}
	return path, nil
}

// loadClientConfig loads the file of --config and applies the environment to it.
func loadClientConfig(flagValue string) (config client.Config, err error) {
	path, err := getConfigPath(flagValue, "client")
	if err != nil {
		return config, err
	}
	err = configfile.LoadAndValidate(path, &config, configfile.ReadEnvironment(&config), config.Validate)
	if err != nil {
		if nodeConfig, nodeErr := node.LoadConfig(path); nodeErr == nil {
			err = fmt.Errorf("%s configures a %s; this command needs a client's config file, such as %s", path, nodeConfig.Role, node.ClientConfigName)
		}
	}
	return config, err
}

// settingFlag is the flag of one node setting.
type settingFlag struct {
	setting   configfile.Setting
	overrides configfile.Overrides
}

func (f settingFlag) String() string { return "" }

func (f settingFlag) Type() string {
	if f.setting.IsBoolean {
		return "bool"
	}
	return cmp.Or(f.setting.Type, "value")
}

func (f settingFlag) Set(text string) error {
	source := "--" + f.setting.FlagName()
	if f.overrides[f.setting.Key].Source == source {
		return fmt.Errorf("%s is repeated; commas separate the items of a list", source)
	}
	f.overrides[f.setting.Key] = configfile.Override{Source: source, Text: text}
	return f.setting.Assign(&node.Config{}, text)
}

// addNodeSettings adds a flag for each setting. Once the flags are parsed, the result holds them and the variables.
func addNodeSettings(command *cobra.Command) configfile.Overrides {
	overrides := configfile.ReadEnvironment(&node.Config{})
	addSettingFlags(command, overrides, configfile.ListSettings(&node.Config{}))
	return overrides
}

// addSettingFlags adds a flag for each of settings, which stores its value in overrides.
func addSettingFlags(command *cobra.Command, overrides configfile.Overrides, settings []configfile.Setting) {
	for _, setting := range settings {
		flag := command.Flags().VarPF(settingFlag{setting, overrides}, setting.FlagName(), "", setting.Help)
		if setting.IsBoolean {
			flag.NoOptDefVal = "true"
		}
	}
}

// warnOfUnknownVariables does not fail, because Kubernetes sets PEERLOG_PORT and others for a service named peerlog.
func warnOfUnknownVariables(stderr io.Writer) {
	settings := slices.Concat(configfile.ListSettings(&node.Config{}), configfile.ListSettings(&client.Config{}))
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		isSetting := slices.ContainsFunc(settings, func(setting configfile.Setting) bool { return setting.VariableName() == name })
		if strings.HasPrefix(name, configfile.VariablePrefix) && name != configVariable && !isSetting {
			fmt.Fprintf(stderr, "peerlog: ignoring the variable %s, which names no setting\n", name)
		}
	}
}
