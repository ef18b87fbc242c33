package objectstore

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Location names a store: either Directory or Bucket is set.
type Location struct {
	// Directory is a clean absolute path.
	Directory string
	Bucket    string
	// Prefix has no slash at either end, and may be empty.
	Prefix string
	// Endpoint is the URL of a compatible server, or empty for AWS.
	Endpoint string
}

var (
	bucketPattern          = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	prefixComponentPattern = regexp.MustCompile(`^[0-9A-Za-z_=-][0-9A-Za-z._=-]*$`)
)

// ParseLocation parses s3://BUCKET/PREFIX or file:///DIRECTORY, and the optional endpoint of the former. Its errors
// match ErrInvalidArgument, and never repeat a URL's credentials or query.
func ParseLocation(storeURL, endpoint string) (Location, error) {
	location, err := parseStoreURL(strings.TrimSpace(storeURL))
	if err != nil {
		return Location{}, fmt.Errorf("%w: object store URL: %w", ErrInvalidArgument, err)
	}
	endpoint = strings.TrimSpace(endpoint)
	if endpoint == "" {
		return location, nil
	}
	if location.Bucket == "" {
		return Location{}, fmt.Errorf("%w: an endpoint applies only to an s3:// URL, not to %s", ErrInvalidArgument, location)
	}
	location.Endpoint, err = parseEndpoint(endpoint)
	if err != nil {
		return Location{}, fmt.Errorf("%w: object store endpoint: %w", ErrInvalidArgument, err)
	}
	return location, nil
}

// String returns the store's URL, without the endpoint.
func (l Location) String() string {
	if l.Bucket == "" {
		return (&url.URL{Scheme: "file", Path: l.Directory}).String()
	}
	return strings.TrimSuffix("s3://"+l.Bucket+"/"+l.Prefix, "/")
}

// parseURL parses a URL that has one of schemes, and neither credentials nor a query.
func parseURL(text, expectedForm string, schemes ...string) (*url.URL, error) {
	scheme, rest, _ := strings.Cut(text, "://")
	isFile := strings.EqualFold(scheme, "file")
	switch {
	case strings.ContainsAny(text, "?#"):
		return nil, fmt.Errorf("a query or fragment is not supported; expected %s", expectedForm)
	case strings.Contains(text, "@") && (!isFile || !strings.HasPrefix(rest, "/")):
		// url.Parse does not find credentials whose secret contains a slash, as those of AWS can.
		return nil, fmt.Errorf("credentials are not accepted in a URL; expected %s", expectedForm)
	case !slices.Contains(schemes, strings.ToLower(scheme)) || rest == "":
		return nil, fmt.Errorf("%q is not of the form %s", text, expectedForm)
	}
	return url.Parse(text)
}

func parseStoreURL(text string) (Location, error) {
	parsed, err := parseURL(text, "s3://BUCKET/PREFIX or file:///DIRECTORY", "s3", "file")
	if err != nil {
		return Location{}, err
	}
	if parsed.Scheme == "file" {
		if parsed.Host != "" {
			return Location{}, fmt.Errorf("%q has the host %q; expected three slashes and an absolute path, as in file:///DIRECTORY", text, parsed.Host)
		}
		return Location{Directory: filepath.Clean(parsed.Path)}, nil
	}
	if !bucketPattern.MatchString(parsed.Host) {
		return Location{}, fmt.Errorf("bucket %q must have 3 to 63 lowercase letters, digits, dots and hyphens; a server's address belongs in the endpoint", parsed.Host)
	}
	prefix := strings.Trim(parsed.Path, "/")
	return Location{Bucket: parsed.Host, Prefix: prefix}, checkPrefix(prefix)
}

func checkPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	if len(prefix) > MaxNameBytes {
		return fmt.Errorf("prefix has %d bytes, above the limit of %d", len(prefix), MaxNameBytes)
	}
	for component := range strings.SplitSeq(prefix, "/") {
		if !prefixComponentPattern.MatchString(component) {
			return fmt.Errorf("component %q of prefix %q must consist of letters, digits and ._=- and not start with a dot", component, prefix)
		}
		if component == objectDirectory {
			return fmt.Errorf("prefix %q has the reserved component %q, so it could lie inside another store", prefix, component)
		}
	}
	return nil
}

func parseEndpoint(text string) (string, error) {
	const expectedForm = "https://HOST[:PORT] or http://HOST[:PORT]"
	parsed, err := parseURL(text, expectedForm, "http", "https")
	if err != nil {
		return "", err
	}
	if parsed.Hostname() == "" {
		return "", fmt.Errorf("%q has no host; expected %s", text, expectedForm)
	}
	if _, err := strconv.ParseUint(parsed.Port(), 10, 16); errors.Is(err, strconv.ErrRange) {
		return "", fmt.Errorf("port %s is above 65535", parsed.Port())
	}
	parsed.Path = strings.TrimRight(parsed.Path, "/")
	return parsed.String(), nil
}
