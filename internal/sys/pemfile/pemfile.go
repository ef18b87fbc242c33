// Package pemfile reads the text files that hold certificates, keys and tokens, for nodes and clients alike.
package pemfile

import (
	"crypto/x509"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns the content of a PEM or token file as UTF-8, without the byte order mark that some editors add.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return content, err
}

// LoadAuthorities reads a PEM file of CA certificates.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	content, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return authorities, nil
}
