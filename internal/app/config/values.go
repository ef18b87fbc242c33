package config

import (
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"github.com/xhit/go-str2duration/v2"
	"go.yaml.in/yaml/v3"
)

// normalizedValue is a flag's value whose text is converted to the form that pflag parses.
type normalizedValue struct {
	pflag.Value
	normalize func(text string) (string, error)
}

func (v normalizedValue) Set(text string) error {
	normalized, err := v.normalize(text)
	if err != nil {
		return err
	}
	if v.Value.Set(normalized) != nil {
		return fmt.Errorf("%s is out of range", normalized)
	}
	return nil
}

// NormalizeValues makes the flags accept their values as users write them, and name the cause of a refusal.
func NormalizeValues(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		_, isNormalized := flag.Value.(normalizedValue)
		switch valueType := flag.Value.Type(); {
		case isNormalized:
		case integerTypePattern.MatchString(valueType):
			flag.Value = normalizedValue{flag.Value, normalizeInteger}
		case valueType == "duration":
			flag.Value = normalizedValue{flag.Value, normalizeDuration}
		case valueType == "bool":
			flag.Value = normalizedValue{flag.Value, normalizeBoolean}
		case flag.Name == logLevelFlagName:
			flag.Value = normalizedValue{flag.Value, normalizeLogLevel}
		case nonEmptyFlagNames[flag.Name]:
			flag.Value = normalizedValue{flag.Value, checkNonEmpty}
		case strings.HasSuffix(flag.Name, "-dir"):
			flag.Value = normalizedValue{flag.Value, checkExpandedPath}
		}
	})
}

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// normalizeInteger accepts only base 10. pflag alone reads the offset 010 as octal.
func normalizeInteger(text string) (string, error) {
	number, isValid := new(big.Int).SetString(strings.TrimSpace(text), 10)
	if !isValid {
		return "", fmt.Errorf("%q is not a decimal integer such as 1000", text)
	}
	return number.String(), nil
}

var monthPattern = regexp.MustCompile(`M($|[^Ss])`)

func normalizeDuration(text string) (string, error) {
	if monthPattern.MatchString(text) {
		return "", fmt.Errorf("the M in duration %q is ambiguous: write m for minutes, or 30d for a month", text)
	}
	compact := unitSpacePattern.ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "$1")
	duration, err := str2duration.ParseDuration(compact)
	if err != nil {
		return "", fmt.Errorf("%q is not a duration below 292 years with a unit, such as 500ms, 30s, 5m, 1h30m or 90d",
			text)
	}
	return duration.String(), nil
}

var unitSpacePattern = regexp.MustCompile(` *([a-z]+) *`)

// normalizeBoolean accepts the words of YAML besides those of Go.
func normalizeBoolean(text string) (string, error) {
	word := strings.ToLower(strings.TrimSpace(text))
	isEnabled, err := strconv.ParseBool(word)
	if err != nil {
		err = (&yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: word}).Decode(&isEnabled)
	}
	if err != nil {
		return "", fmt.Errorf("%q is neither true nor false", text)
	}
	return strconv.FormatBool(isEnabled), nil
}

func normalizeLogLevel(text string) (string, error) {
	name := strings.Replace(strings.ToLower(strings.TrimSpace(text)), "warning", "warn", 1)
	if new(slog.Level).UnmarshalText([]byte(name)) != nil {
		return "", fmt.Errorf("%q is not one of the levels debug, info, warn and error", text)
	}
	return name, nil
}

var unexpandedPattern = regexp.MustCompile(`^~|\$[{(]?[A-Za-z_]\w*[})]?`)

func checkExpandedPath(path string) (string, error) {
	if reference := unexpandedPattern.FindString(path); reference != "" {
		return "", fmt.Errorf("%q contains %s, which only a shell expands: write the full path", path, reference)
	}
	return path, nil
}

// nonEmptyFlagNames are the flags that an unset shell variable would otherwise turn off silently.
var nonEmptyFlagNames = map[string]bool{"idempotency-key": true, "cursor": true}

func checkNonEmpty(text string) (string, error) {
	if text == "" {
		return "", errors.New("the value is empty: give one, or omit the flag")
	}
	return text, nil
}
