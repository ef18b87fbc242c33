// Package guards tests, in virtual time, that callers without a credential, with a revoked one, or with unread responses
// cannot keep a node's resources.
package guards
