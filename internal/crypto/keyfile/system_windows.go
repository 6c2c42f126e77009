package keyfile

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/windows"
)

const (
	keyboardPath, screenPath = "CONIN$", "CONOUT$"

	pipes = `\\.\pipe\`
	// usualAgent is the service of OpenSSH for Windows, which sets no variable.
	usualAgent = pipes + "openssh-ssh-agent"
	agentName  = "the ssh-agent of SSH_AUTH_SOCK, or else Windows' own,"
)

func dialAgent(socket string, patience time.Duration) (agentLink, error) {
	if socket = filepath.FromSlash(socket); !strings.HasPrefix(socket, pipes) {
		return net.DialTimeout("unix", socket, patience)
	}
	// Only an overlapped pipe has deadlines. Whoever serves it may learn who this user is, but not act as them.
	const how = windows.FILE_FLAG_OVERLAPPED | windows.SECURITY_SQOS_PRESENT | windows.SECURITY_IDENTIFICATION
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		pipe, err := windows.CreateFile(windows.StringToUTF16Ptr(socket), windows.GENERIC_READ|windows.GENERIC_WRITE, 0, nil, windows.OPEN_EXISTING, how, 0)
		if err == nil {
			return os.NewFile(uintptr(pipe), socket), nil
		}
		if !errors.Is(err, windows.ERROR_PIPE_BUSY) || time.Since(began) > patience {
			return nil, &os.PathError{Op: "open", Path: socket, Err: err}
		}
	}
}
