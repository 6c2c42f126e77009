//go:build !linux || !(amd64 || arm64)

package server

import "net"

func newSocket(c net.Conn) net.Conn { return c }
