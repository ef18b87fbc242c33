package socket

import "net"

// SetKeepalive returns listener with config applied to each TCP connection that it accepts.
func SetKeepalive(listener net.Listener, config net.KeepAliveConfig) net.Listener {
	return keepaliveListener{Listener: listener, config: config}
}

type keepaliveListener struct {
	net.Listener
	config net.KeepAliveConfig
}

// Accept implements net.Listener.
func (l keepaliveListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	underlying := accepted
	if faulty, isFaulty := accepted.(*faultyConnection); isFaulty {
		underlying = faulty.Conn
	}
	if tcpSocket, isTCP := underlying.(interface {
		SetKeepAliveConfig(config net.KeepAliveConfig) error
	}); isTCP {
		_ = tcpSocket.SetKeepAliveConfig(l.config) // It fails only for a closed socket.
	}
	return accepted, err
}
