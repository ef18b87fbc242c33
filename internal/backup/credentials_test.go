package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestCredentialsComeFromTheEnvironmentOrTheSharedFile(t *testing.T) {
	path := writeFile(t, "\ufeff# keys\r\n[default]\r\naws_access_key_id = a\r\nAWS_SECRET_ACCESS_KEY=b#/+=\r\n\r\n"+
		"[other]\r\naws_access_key_id=c\r\naws_secret_access_key=d\r\naws_session_token=e\r\n")
	for expected, variables := range map[string]map[string]string{
		"a b#/+= ": {},
		"c d e":    {"AWS_PROFILE": "other"},
		"x y z":    {"AWS_ACCESS_KEY_ID": "x", "AWS_SECRET_ACCESS_KEY": "y", "AWS_SESSION_TOKEN": "z"},
	} {
		variables["AWS_SHARED_CREDENTIALS_FILE"] = path
		credentials, err := LoadAWS(func(name string) string { return variables[name] }).Credentials.Retrieve(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, strings.Join([]string{credentials.AccessKeyID, credentials.SecretAccessKey, credentials.SessionToken}, " "))
	}
}

func TestMissingCredentialsFailBeforeAnyRequest(t *testing.T) {
	variables := map[string]string{"HOME": t.TempDir()}
	opener := &StoreOpener{
		URL: "s3://bucket", Endpoint: "http://127.0.0.1:1", AWS: LoadAWS(func(name string) string { return variables[name] }),
	}
	require.ErrorContains(t, opener.CheckSettings(t.Context()), "AWS_ACCESS_KEY_ID")
}

func TestKeyFileIsReadAsUsersSaveIt(t *testing.T) {
	first, second := strings.Repeat("ab", 32), strings.Repeat("cd", 32)
	expected, err := LoadKeyring(writeFile(t, first+"\n"+second))
	require.NoError(t, err)
	actual, err := LoadKeyring(writeFile(t, "\ufeff"+strings.ToUpper(first)+"\r\n\r\n "+second+"\r\n"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, content := range []string{"", first[2:], first + "\nsecret"} {
		_, err := LoadKeyring(writeFile(t, content))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}
