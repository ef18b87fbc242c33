package audit

import "regexp"

// secretPattern matches the secret of a token, and the credentials in a URL.
var secretPattern = regexp.MustCompile(`(weir_)[A-Z2-7]{26}|(://)[^\s"@/:]*:[^\s"@]*(@)`)

// RemoveSecrets masks the secrets that a caller has put in a request by mistake, as in "weir token revoke SECRET".
func RemoveSecrets(text string) string {
	return secretPattern.ReplaceAllString(text, "${1}${2}***${3}")
}
