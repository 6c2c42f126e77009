package keyfile

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/sys/windows"

	"meridian.example/cadastre/sig"
)

// servePipe takes one caller at a new pipe, and returns its name.
func servePipe(t *testing.T, serve func(*os.File)) string {
	name := pipes + "cadastre-test-" + rand.Text()
	pipe, err := windows.CreateNamedPipe(windows.StringToUTF16Ptr(name), windows.PIPE_ACCESS_DUPLEX, 0, windows.PIPE_UNLIMITED_INSTANCES, 4096, 4096, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	conn := os.NewFile(uintptr(pipe), name)
	go func() {
		defer conn.Close()
		if err := windows.ConnectNamedPipe(pipe, nil); err == nil || errors.Is(err, windows.ERROR_PIPE_CONNECTED) {
			serve(conn)
		}
	}()
	return name
}

func TestWindowsAgentIsAskedThroughItsPipe(t *testing.T) {
	key, ring := sig.GenerateKey(), agent.NewKeyring()
	if err := ring.Add(agent.AddedKey{PrivateKey: key.Signer()}); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SSH_AUTH_SOCK", servePipe(t, func(conn *os.File) { _ = agent.ServeAgent(ring, conn) }))
	if found, err := fromAgent(key.Public()); err != nil || found.Public() != key.Public() {
		t.Fatal(err)
	}
}

func TestWindowsAgentThatIsSilentIsGivenUp(t *testing.T) {
	pipe := servePipe(t, func(*os.File) { <-t.Context().Done() })
	if _, err := askAgent(pipe, time.Millisecond, agent.Agent.List); err == nil {
		t.Fatal("it answered")
	}
}
