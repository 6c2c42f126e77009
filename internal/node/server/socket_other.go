//go:build !linux || !(amd64 || arm64)

package server

import (
	"net"
	"time"
)

func newSocket(c net.Conn) net.Conn { return c }

func sinceLastByte(net.Conn) time.Duration { return 0 }
