package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProtectionExpiryUsageAndAuditCommands(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	requireFailure := func(token, expectedMessage string, arguments ...string) {
		output, err := f.runCommand(token, arguments...)
		require.Error(t, err, "arguments=%v", arguments)
		require.Contains(t, output, expectedMessage)
	}
	f.runAdminCommand("log", "create", "payments", "--replicas=1")
	f.runAdminCommand("log", "update", "payments", "--kafka-topic", "--protected")
	require.Regexp(t, `protected: +yes`, f.runAdminCommand("log", "describe", "payments"))
	requireFailure(f.adminToken, "protected against deletion", "log", "delete", "payments", "--yes", "--force")
	requireFailure(f.adminToken, "protected against a lower retention", "log", "update", "payments", "--retention-age=90m", "--yes")

	f.runAdminCommand("cursor", "set", "payments", "ledger", "0")
	monitor := f.createToken("monitor", "monitor", "--expires-in=90d")
	usage, err := f.runCommand(monitor.token, "usage")
	require.NoError(t, err)
	require.Regexp(t, `ledger +1 +0 +0 +payments\n\nLOG.*\npayments +0 B +0`, usage)
	require.Regexp(t, `payments +1 +n1 +0 B`, f.runAdminCommand("log", "list", "--sizes"))
	require.Regexp(t, `monitor +monitor +none +\d{4}-`, f.runAdminCommand("token", "list"))
	requireFailure(f.adminToken, "at least 1ms", "token", "create", "other", "--grant=read", "--expires-in=0")
	requireFailure(f.createToken("brief", "monitor", "--expires-in=1ms").token, "the token has expired", "status")

	requireFailure(monitor.token, "lacks the admin right", "audit")
	require.Regexp(t, `(?s)token:brief .* GetStatus .*token:monitor .* ListAuditEvents +PermissionDenied`,
		f.runAdminCommand("audit", "--kind=Refusal", "--since=1d"))
	f.runAdminCommand("log", "update", "payments", "--protected=false")
	f.runAdminCommand("log", "delete", "payments", "--yes")
	require.Regexp(t, `DeleteLog +OK +1 +{"name":"payments"`, f.runAdminCommand("audit", "--kind=destructive", "--limit=1"))
}
