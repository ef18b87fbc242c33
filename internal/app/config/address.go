package config

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// FormatLoopbackAddress returns the loopback address with the given port.
func FormatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address. It resolves no names.
func IsLoopbackHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && ip.IsLoopback())
}

// NormalizeAddresses trims white space, drops empty items and checks that the others are HOST:PORT.
func NormalizeAddresses(addresses []string) ([]string, error) {
	var normalized []string
	for _, address := range addresses {
		address = strings.TrimSpace(address)
		if address == "" {
			continue
		}
		if _, err := parseHost(address); err != nil {
			return nil, err
		}
		normalized = append(normalized, address)
	}
	return normalized, nil
}

// parseHost returns the host of an address of the form HOST:PORT.
func parseHost(address string) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if port, portErr := strconv.ParseUint(portText, 10, 16); err != nil || portErr != nil || port == 0 {
		return "", fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return host, nil
}
