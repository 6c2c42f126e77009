// Package directtest makes connections within this machine look as if they had
// crossed a network, so that tests of the rule on plain HTTP send nothing away.
package directtest

import (
	"context"
	"net"
)

// Host is the address that the other end seems to have. RFC 5737 reserves it.
const Host = "192.0.2.7"

type distant struct{ net.Conn }

func (distant) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(Host), Port: 7} }

// Dial returns a dialer that ignores the address that it is given, and connects to local.
func Dial(local string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, local)
		if err != nil {
			return nil, err
		}
		return distant{conn}, nil
	}
}

// A Listener's callers all seem to be at Host.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return distant{conn}, nil
}
