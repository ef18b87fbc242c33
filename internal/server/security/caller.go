package security

import (
	"context"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// anyRight, as a required right, is satisfied by a grant of append, read, cursor or admin.
const anyRight catalog.Right = "append, read, cursor or admin"

// Caller is the identity behind a call. The zero value has no rights.
type Caller struct {
	// isUnrestricted is set for a node, and for every caller of a cluster without authentication.
	isUnrestricted bool
	token          *catalog.Token
}

// HasRight reports whether the caller has right on the log with the given name, or equally on all logs
// whose names start with it. The empty name thus stands for the whole cluster. It does not allocate.
func (c Caller) HasRight(right catalog.Right, logName string) bool {
	if c.token == nil {
		return c.isUnrestricted
	}
	for _, grant := range c.token.Grants {
		// The prefix "_" is for topics such as "_schemas". Only a right on the whole cluster covers the internal logs.
		isCovered := grant.Prefix == "" || (strings.HasPrefix(logName, grant.Prefix) && !catalog.IsInternalLog(logName))
		if isCovered && includesRight(grant.Right, right) {
			return true
		}
	}
	return false
}

// GetTokenName returns "" for a caller without a token.
func (c Caller) GetTokenName() string {
	if c.token == nil {
		return ""
	}
	return c.token.Name
}

// HasRightOnAnyLog reports whether there is a name for which HasRight holds.
func (c Caller) HasRightOnAnyLog(right catalog.Right) bool {
	if c.token == nil {
		return c.isUnrestricted
	}
	return slices.ContainsFunc(c.token.Grants, func(grant catalog.Grant) bool { return includesRight(grant.Right, right) })
}

func includesRight(granted, required catalog.Right) bool {
	switch required {
	case anyRight:
		return granted != catalog.RightMonitor
	case catalog.RightMonitor:
		return granted == catalog.RightMonitor || granted == catalog.RightRead || granted == catalog.RightAdmin
	default:
		return granted == required || granted == catalog.RightAdmin
	}
}

// CheckAnyRight returns a PERMISSION_DENIED error unless the caller can append to or read the log.
func (c Caller) CheckAnyRight(logName string) error { return c.checkRight(anyRight, logName) }

func (c Caller) checkRight(right catalog.Right, logName string) error {
	switch {
	case c.HasRight(right, logName):
		return nil
	case logName == "":
		return c.newDenial("lacks the %s right on the whole cluster", right)
	default:
		return c.newDenial("lacks the %s right on log %.256q", right, logName)
	}
}

func (c Caller) newDenial(format string, arguments ...any) error {
	var name string
	if c.token != nil {
		name = c.token.Name
	}
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "token %q "+format, append([]any{name}, arguments...)...)
}

// CheckAdminRight returns a PERMISSION_DENIED error if the call of ctx has a token without the admin right on all logs.
func CheckAdminRight(ctx context.Context, logs []*catalog.Log) error {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	if caller.token == nil {
		return nil
	}
	for _, log := range logs {
		if err := caller.checkRight(catalog.RightAdmin, log.Name); err != nil {
			return err
		}
	}
	return nil
}
