package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"gopkg.in/ini.v1"

	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// credentialsLifetime is the time after which the credentials file is read again, because another program may renew it.
const credentialsLifetime = time.Minute

// AWS is what signs the requests to a bucket.
type AWS struct {
	Region      string
	Credentials aws.CredentialsProvider
}

// LoadAWS takes the standard environment variables, or else the shared credentials file. It never asks a metadata service.
func LoadAWS(getVariable func(string) string) AWS {
	readCredentials := func(context.Context) (aws.Credentials, error) {
		credentials := aws.Credentials{
			AccessKeyID: getVariable("AWS_ACCESS_KEY_ID"), SecretAccessKey: getVariable("AWS_SECRET_ACCESS_KEY"),
			SessionToken: getVariable("AWS_SESSION_TOKEN"),
		}
		if credentials.HasKeys() {
			return credentials, nil
		}
		path := cmp.Or(getVariable("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(getVariable("HOME"), ".aws", "credentials"))
		credentials, err := readCredentialsFile(path, cmp.Or(getVariable("AWS_PROFILE"), "default"))
		if err != nil {
			err = fmt.Errorf("no credentials: AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is not set, and %w", err)
		}
		return credentials, err
	}
	return AWS{
		Region:      cmp.Or(getVariable("AWS_REGION"), getVariable("AWS_DEFAULT_REGION")),
		Credentials: aws.NewCredentialsCache(aws.CredentialsProviderFunc(readCredentials)),
	}
}

func readCredentialsFile(path, profile string) (aws.Credentials, error) {
	content, err := pemfile.ReadText(path)
	if err != nil {
		return aws.Credentials{}, err
	}
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, SpaceBeforeInlineComment: true}, content)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("%s is not an INI file", path) // The library's error may quote a secret.
	}
	section := file.Section(profile)
	credentials := aws.Credentials{
		AccessKeyID: section.Key("aws_access_key_id").String(), SecretAccessKey: section.Key("aws_secret_access_key").String(),
		SessionToken: section.Key("aws_session_token").String(), CanExpire: true, Expires: time.Now().Add(credentialsLifetime),
	}
	if !credentials.HasKeys() {
		return credentials, fmt.Errorf("%s lacks aws_access_key_id or aws_secret_access_key for the profile %q", path, profile)
	}
	return credentials, nil
}

// LoadKeyring reads a file with a hexadecimal key on each line, the current one first.
func LoadKeyring(path string) (*envelope.Keyring, error) {
	content, err := pemfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for index, text := range strings.Fields(string(content)) {
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != envelope.KeyBytes {
			return nil, fmt.Errorf("key %d in %s is not %d hexadecimal digits, as from 'openssl rand -hex %d'",
				index+1, path, 2*envelope.KeyBytes, envelope.KeyBytes)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no key", path)
	}
	return envelope.NewKeyring(keys[0], keys[1:]...)
}
