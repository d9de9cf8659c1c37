package config

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// EnvironmentPrefix starts the name of every environment variable that Steadycall reads.
const EnvironmentPrefix = "STEADYCALL_"

// Loader merges the sources of a Config: flags over environment over file over defaults.
type Loader struct {
	config Config
	// settings has one flag for each key; its Value parses that key from every source.
	settings *pflag.FlagSet
}

// NewLoader returns a Loader that holds the defaults.
func NewLoader() *Loader {
	loader := &Loader{settings: pflag.NewFlagSet("settings", pflag.ContinueOnError)}
	loader.settings.SortFlags = false
	loader.settings.SetNormalizeFunc(normalizeKey)
	loader.config.defineSettings(loader.settings)
	return loader
}

func normalizeKey(_ *pflag.FlagSet, key string) pflag.NormalizedName {
	return pflag.NormalizedName(strings.ReplaceAll(strings.ToLower(key), "_", "-"))
}

// flagValue reads the text of a flag as the other sources are read.
type flagValue struct {
	pflag.Value
	setting *pflag.Flag
}

func (v flagValue) Set(text string) error {
	values := splitValues(v.setting, text)
	if list, isList := v.Value.(pflag.SliceValue); isList && v.setting.Changed {
		values = append(list.GetSlice(), values...)
	}
	v.setting.Changed = true
	return setValues(v.setting, values)
}

// AddFlags adds a flag for each key to flags. Help lists only the keys that
// start with one of visiblePrefixes.
func (l *Loader) AddFlags(flags *pflag.FlagSet, visiblePrefixes ...string) {
	flags.SetNormalizeFunc(normalizeKey)
	l.settings.VisitAll(func(setting *pflag.Flag) {
		flag := *setting
		flag.Value = flagValue{setting.Value, setting}
		flag.DefValue = strings.TrimSuffix(flag.DefValue, "[]") // Help recognizes an empty list only by its type.
		flag.Hidden = !slices.ContainsFunc(visiblePrefixes, func(prefix string) bool {
			return strings.HasPrefix(getKey(setting), prefix)
		})
		flags.AddFlag(&flag)
	})
}

// Load applies the file at path, unless path is empty, and then environment
// (as from os.Environ), to the keys that no parsed flag has set.
func (l *Loader) Load(path string, environment []string) (*Config, error) {
	if path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read configuration: %w", err)
		}
		if err := l.applyFile(path, content); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := l.applyEnvironment(environment); err != nil {
		return nil, err
	}
	l.config.fillAdvertisedAddresses()
	return &l.config, l.config.validateValues()
}

func (l *Loader) applyEnvironment(environment []string) error {
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		suffix, hasPrefix := strings.CutPrefix(name, EnvironmentPrefix)
		section, field, _ := strings.Cut(strings.ToLower(suffix), "_")
		if !hasPrefix || suffix == "URL" {
			continue
		}
		if len(l.listKeys(section)) == 0 {
			if keys := l.listKeysEnding(suffix); len(keys) > 0 {
				return fmt.Errorf("environment variable %s names no section; expected %s", name, strings.Join(keys, " or "))
			}
			continue
		}
		setting, err := l.findSetting(section, field)
		// An empty variable clears a key that may be empty, and otherwise counts as unset.
		if err == nil && (strings.TrimSpace(value) != "" || setting.DefValue == "" || setting.DefValue == "[]") {
			err = applyText(setting, value)
		}
		if err != nil {
			return fmt.Errorf("environment variable %s: %w", name, err)
		}
	}
	return nil
}

func (l *Loader) findSetting(section, field string) (*pflag.Flag, error) {
	setting := l.settings.Lookup(section + "." + field)
	if setting == nil {
		return nil, fmt.Errorf("unknown key %q; section %s has the keys %s", section+"."+field, section, strings.Join(l.listKeys(section), ", "))
	}
	return setting, nil
}

// listKeys returns the keys of section, without the section's name.
func (l *Loader) listKeys(section string) []string {
	var fields []string
	l.settings.VisitAll(func(setting *pflag.Flag) {
		if field, isInSection := strings.CutPrefix(getKey(setting), section+"."); isInSection {
			fields = append(fields, field)
		}
	})
	return fields
}

// listKeysEnding returns the variables of the keys with which suffix ends, apart from their section.
// Any other variable without a section may be a script's own.
func (l *Loader) listKeysEnding(suffix string) []string {
	var names []string
	l.settings.VisitAll(func(setting *pflag.Flag) {
		section, field, _ := strings.Cut(strings.ToUpper(getKey(setting)), ".")
		if strings.HasSuffix("_"+suffix, "_"+field) {
			names = append(names, EnvironmentPrefix+section+"_"+field)
		}
	})
	return names
}

func getKey(setting *pflag.Flag) string { return strings.ReplaceAll(setting.Name, "-", "_") }

// applyText sets a key from text, in which commas separate the items of a list.
func applyText(setting *pflag.Flag, text string) error {
	return applyValues(setting, splitValues(setting, text))
}

func splitValues(setting *pflag.Flag, text string) []string {
	if _, isList := setting.Value.(pflag.SliceValue); !isList {
		return []string{text}
	}
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' })
}

// applyValues sets a key unless a flag has set it. values has one element unless the key is a list.
func applyValues(setting *pflag.Flag, values []string) error {
	if setting.Changed {
		return nil
	}
	return setValues(setting, values)
}

func setValues(setting *pflag.Flag, values []string) error {
	for index, value := range values {
		values[index] = strings.TrimSpace(value)
	}
	if list, isList := setting.Value.(pflag.SliceValue); isList {
		return list.Replace(values)
	}
	if setting.Value.Set(normalizeValue(setting, values[0])) != nil {
		return fmt.Errorf("%s is %q, expected %s", getKey(setting), values[0], typeDescriptions[setting.Value.Type()])
	}
	return nil
}

var (
	typeDescriptions = map[string]string{"string": "one value", "stringSlice": "a list of values", "int": "a whole number", "float64": "a number", "bool": "true or false"}
	booleanSpellings = map[string]string{"yes": "true", "on": "true", "no": "false", "off": "false"}
)

// normalizeValue rewrites the spellings that pflag would refuse or misread.
func normalizeValue(setting *pflag.Flag, value string) string {
	if number, err := strconv.Atoi(value); err == nil && setting.Value.Type() == "int" {
		return strconv.Itoa(number) // A leading zero would select octal.
	}
	if lowerCase := strings.ToLower(value); setting.Value.Type() == "bool" {
		return cmp.Or(booleanSpellings[lowerCase], lowerCase)
	}
	return value
}
