package catalog

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxNameLength is the length limit of node, zone and token names, in bytes.
	MaxNameLength = 200
	// MaxLogNameLength is that of log names. It has room for the partitions of a Kafka topic whose name has 249 bytes.
	MaxLogNameLength = 255
)

var (
	namePattern    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	logNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
)

// ValidateName checks a name of the given kind, such as "token" or "node". Below ids.ClusterVersion4, its rules also apply
// to logs and cursors.
func ValidateName(kind, name string) error {
	if err := checkNameLength(kind, name, MaxNameLength); err != nil {
		return err
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w: %s name %q must start with a letter or digit and contain only letters, digits, '.', '_' and '-'",
			ErrInvalidArgument, kind, name)
	}
	return nil
}

// ValidateLogName checks the name of a user log, or a prefix of such names. The rules are those of Kafka's topics.
func ValidateLogName(kind, name string) error {
	switch err := checkNameLength(kind, name, MaxLogNameLength); {
	case err != nil:
		return err
	case !logNamePattern.MatchString(name) || name == "." || name == "..":
		return fmt.Errorf(`%w: %s name %q must contain only letters, digits, '.', '_' and '-', and must not be "." or ".."`,
			ErrInvalidArgument, kind, name)
	case IsInternalLog(name):
		return fmt.Errorf("%w: %s name %q is reserved for weir's own logs", ErrInvalidArgument, kind, name)
	default:
		return nil
	}
}

// CheckNewLogName is ValidateLogName for a name that is to enter the catalog s.
func (s *State) CheckNewLogName(kind, name string) error {
	if err := ValidateLogName(kind, name); err != nil {
		return err
	}
	return s.checkNameVersion(kind, name)
}

// CheckCursorName checks the name of a cursor or of a Kafka group. It may be any printable text.
func (s *State) CheckCursorName(kind, name string) error {
	if err := checkNameLength(kind, name, sequencer.MaxCursorNameBytes); err != nil {
		return err
	}
	if name == "" || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("%w: %s name %q must be printable UTF-8 text, and not empty", ErrInvalidArgument, kind, name)
	}
	return s.checkNameVersion(kind, name)
}

// checkNameVersion refuses a name that a node of v0.3.0 would refuse, or take for that of an internal log.
func (s *State) checkNameVersion(kind, name string) error {
	if s.ClusterVersion() >= ids.ClusterVersion4 {
		return nil
	}
	if err := ValidateName(kind, name); err != nil {
		return fmt.Errorf("%w; other names need cluster version %d", err, ids.ClusterVersion4)
	}
	return nil
}

func checkNameLength(kind, name string, limitBytes int) error {
	if len(name) > limitBytes {
		return fmt.Errorf("%w: %s name has %d bytes, the limit is %d", ErrInvalidArgument, kind, len(name), limitBytes)
	}
	return nil
}
