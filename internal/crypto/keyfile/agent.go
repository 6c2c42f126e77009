package keyfile

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"meridian.example/cadastre/sig"
)

const (
	listPatience = 10 * time.Second
	// SignPatience lets a signature wait for a person to confirm it, or to touch a token.
	SignPatience = 2 * time.Minute
)

// TimeToSign returns what to add to a time limit for each signature that key makes within it. The key may be nil.
func TimeToSign(key *sig.PrivateKey) time.Duration {
	if key != nil && key.IsExternal() {
		return SignPatience
	}
	return 0
}

// An agentKey is a crypto.Signer whose secret is in ssh-agent.
type agentKey struct {
	socket string
	public ed25519.PublicKey
	wire   ssh.PublicKey
}

func fromAgent(public sig.PublicKey) (*sig.PrivateKey, error) {
	socket := cmp.Or(os.Getenv("SSH_AUTH_SOCK"), usualAgent)
	if socket == "" {
		return nil, errors.New("SSH_AUTH_SOCK is not set: start an agent, or give the private key's file")
	}
	wire, err := ssh.NewPublicKey(ed25519.PublicKey(public[:]))
	if err != nil {
		return nil, err
	}
	keys, err := askAgent(socket, listPatience, agent.Agent.List)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(keys, func(k *agent.Key) bool { return bytes.Equal(k.Blob, wire.Marshal()) }) {
		return nil, errors.New("the agent does not have that key: add it with ssh-add, or give the private key's file")
	}
	return sig.External(&agentKey{socket, public[:], wire})
}

// An agentLink is a socket, or on Windows a named pipe.
type agentLink interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
}

// askAgent connects for each request, so that a long command outlasts a restart of the agent.
func askAgent[T any](socket string, patience time.Duration, ask func(agent.Agent) (T, error)) (reply T, err error) {
	conn, err := dialAgent(socket, patience)
	if err == nil {
		defer conn.Close()
		err = conn.SetDeadline(time.Now().Add(patience))
	}
	if err == nil {
		reply, err = ask(agent.NewClient(conn))
	}
	if err != nil {
		return reply, fmt.Errorf("%s declined, or did not answer: %w", agentName, err)
	}
	return reply, nil
}

func (k *agentKey) Public() crypto.PublicKey { return k.public }

// Sign relies on RFC 8709: an agent signs with Ed25519 over the bare message.
func (k *agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature, err := askAgent(k.socket, SignPatience, func(a agent.Agent) (*ssh.Signature, error) { return a.Sign(k.wire, message) })
	if err != nil {
		return nil, err
	}
	return signature.Blob, nil
}
