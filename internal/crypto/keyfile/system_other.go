//go:build !windows

package keyfile

import (
	"net"
	"time"
)

const (
	keyboardPath, screenPath = "/dev/tty", "/dev/tty"

	usualAgent = ""
	agentName  = "the ssh-agent of SSH_AUTH_SOCK"
)

func dialAgent(socket string, patience time.Duration) (agentLink, error) {
	return net.DialTimeout("unix", socket, patience)
}
