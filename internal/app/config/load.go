package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// EnvironmentVariable returns the name of the environment variable that sets the flag flagName.
func EnvironmentVariable(flagName string) string {
	return "WEIR_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// ApplyEnvironment sets each flag that is not yet set from its environment variable, unless that is empty.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := EnvironmentVariable(flag.Name)
		value := strings.TrimSpace(os.Getenv(variable))
		if flag.Changed || value == "" {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(errs...)
}

// Load completes the parsed flags from the environment and then from the file that the flag "config"
// names, if any.
func Load(flags *pflag.FlagSet) error {
	NormalizeValues(flags)
	if err := ApplyEnvironment(flags); err != nil {
		return err
	}
	path := flags.Lookup(fileFlagName).Value.String()
	if path == "" {
		return nil
	}
	if err := applyFile(flags, path); err != nil {
		return fmt.Errorf("configuration file %s: %w", path, err)
	}
	return nil
}

// applyFile sets each flag that is not yet set from the YAML mapping in the file at path. Keys ignore
// letter case, and an underscore equals a hyphen.
func applyFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	values, err := decodeMapping(content)
	if err != nil {
		return err
	}
	keyByFlagName := make(map[string]string, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value := values[key]
		flag := flags.Lookup(strings.ToLower(strings.ReplaceAll(key, "_", "-")))
		if flag == nil || flag.Name == fileFlagName {
			return fmt.Errorf("line %d: unknown key %q", value.Line, key)
		}
		if otherKey, isDuplicate := keyByFlagName[flag.Name]; isDuplicate {
			return fmt.Errorf("line %d: keys %q and %q name the same setting", value.Line, otherKey, key)
		}
		keyByFlagName[flag.Name] = key
		if flag.Changed {
			continue
		}
		if err := setFromYAML(flags, flag, &value); err != nil {
			return fmt.Errorf("line %d: key %q: %w", value.Line, key, err)
		}
	}
	return nil
}

// decodeMapping refuses settings in a second YAML document, which yaml.Unmarshal would ignore.
func decodeMapping(content []byte) (values map[string]yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document map[string]yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return values, nil
		case err != nil:
			return nil, err
		case len(values) == 0:
			values = document
		case len(document) > 0:
			return nil, errors.New(`the settings are in several YAML documents: remove the "---" between them`)
		}
	}
}

func setFromYAML(flags *pflag.FlagSet, flag *pflag.Flag, value *yaml.Node) error {
	if value.ShortTag() == "!!null" && flag.Value.Type() == "bool" {
		return flags.Set(flag.Name, "false")
	}
	var items []string
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		if err := value.Decode(&items); err != nil {
			return err
		}
	} else {
		items = make([]string, 1)
		if err := value.Decode(&items[0]); err != nil {
			return err
		}
	}
	return flags.Set(flag.Name, strings.Join(items, ","))
}

// FormatArguments returns command-line arguments that reproduce each flag that has been set, except the
// path of the configuration file, whose values Load has already applied.
func FormatArguments(flags *pflag.FlagSet) []string {
	var arguments []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && flag.Name != fileFlagName {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}
