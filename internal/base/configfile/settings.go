package configfile

import (
	"encoding"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
)

// Setting is a top-level key that is not a table. One struct field defines its
// key, its flag and its environment variable:
//
//	DataDirectory string `toml:"data_dir" type:"directory" help:"location of the log and the store"`
//
// The types "file" and "directory" mark paths. Any other type only appears in help.
type Setting struct {
	Key, Type, Help string
	IsBoolean       bool
	fieldIndex      int
}

// ListSettings returns the settings of the struct that value points to.
func ListSettings(value any) []Setting {
	var settings []Setting
	for field := range reflect.TypeOf(value).Elem().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		kind := field.Type.Kind()
		isTable := kind == reflect.Map || kind == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct
		if key != "" && key != "-" && !isTable {
			settings = append(settings, Setting{key, field.Tag.Get("type"), field.Tag.Get("help"), kind == reflect.Bool, field.Index[0]})
		}
	}
	return settings
}

// FlagName returns "data-dir" for the key "data_dir".
func (s Setting) FlagName() string { return strings.ReplaceAll(s.Key, "_", "-") }

// VariableName returns "PEERLOG_DATA_DIR" for the key "data_dir".
func (s Setting) VariableName() string { return VariablePrefix + strings.ToUpper(s.Key) }

// VariablePrefix starts the name of each setting's environment variable.
const VariablePrefix = "PEERLOG_"

// Override replaces a file's value. Source is the flag or variable that holds Text.
type Override struct{ Source, Text string }

// Overrides maps the keys of settings to their overrides.
type Overrides map[string]Override

// ReadEnvironment returns the non-empty variables of the settings of value.
func ReadEnvironment(value any) Overrides {
	overrides := Overrides{}
	for _, setting := range ListSettings(value) {
		if text := os.Getenv(setting.VariableName()); text != "" {
			overrides[setting.Key] = Override{setting.VariableName(), text}
		}
	}
	return overrides
}

// LoadAndValidate is Load, followed by overrides and then by validate. It makes paths absolute: those of
// the file are relative to its directory, and those of overrides to the working directory.
func LoadAndValidate(path string, value any, overrides Overrides, validate func() error) error {
	content, err := ReadFile(path)
	if err != nil {
		return err
	}
	return DecodeAndValidate(path, content, value, overrides, validate)
}

// DecodeAndValidate is LoadAndValidate for content that was already read from path.
func DecodeAndValidate(path string, content []byte, value any, overrides Overrides, validate func() error) error {
	content, err := decodeFile(path, content, value)
	if err != nil {
		return err
	}
	for _, setting := range ListSettings(value) {
		baseDirectory := filepath.Dir(path)
		if override, ok := overrides[setting.Key]; ok {
			if err := setting.Assign(value, override.Text); err != nil {
				return fmt.Errorf("%s: %w", override.Source, err)
			}
			baseDirectory = "."
		}
		if err = setting.resolvePath(value, baseDirectory); err != nil {
			break
		}
	}
	if err == nil {
		err = validate()
	}
	if keyError, ok := errors.AsType[*KeyError](err); ok && overrides[keyError.Key].Source != "" {
		return fmt.Errorf("%s: %w", overrides[keyError.Key].Source, err)
	}
	return addLocation(err, path, content)
}

func (s Setting) getField(value any) reflect.Value {
	return reflect.ValueOf(value).Elem().Field(s.fieldIndex)
}

func (s Setting) resolvePath(value any, baseDirectory string) error {
	field := s.getField(value)
	if s.Type != "file" && s.Type != "directory" || field.String() == "" || filepath.IsAbs(field.String()) {
		return nil
	}
	if strings.HasPrefix(field.String(), "~") {
		// Expanding it would depend on the user who runs the process.
		return Errorf(s.Key, `is %q, but "~" is not expanded; write the full path, or start with "./"`, field.String())
	}
	path, err := filepath.Abs(filepath.Join(baseDirectory, field.String()))
	field.SetString(path)
	return err
}

// Assign parses text into the setting's field of the struct that value points to. Commas separate the items of a list.
func (s Setting) Assign(value any, text string) (err error) {
	field := s.getField(value)
	if field.Kind() == reflect.Pointer { // the setting's zero value differs from its default
		field.Set(reflect.New(field.Type().Elem()))
		field = field.Elem()
	}
	switch target := field.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return target.UnmarshalText([]byte(text))
	case *string:
		*target = text
	case *[]string:
		*target = strings.Fields(strings.ReplaceAll(text, ",", " "))
	case *bool:
		if *target, err = strconv.ParseBool(text); err != nil {
			return fmt.Errorf("invalid boolean %q, expected true or false", text)
		}
	case *int, *int64:
		number, err := strconv.ParseInt(strings.ReplaceAll(text, "_", ""), 10, field.Type().Bits())
		if err != nil {
			return fmt.Errorf("invalid integer %q, expected decimal digits with no unit", text)
		}
		field.SetInt(number)
	default:
		panic(fmt.Sprintf("configfile: setting %s has the unsupported type %s", s.Key, field.Type()))
	}
	return nil
}
