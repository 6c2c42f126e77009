package board

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/creack/pty"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// A fussyAgent is an ssh-agent whose owner declines once allowed has run out.
type fussyAgent struct {
	agent.Agent
	allowed atomic.Int64
}

func (a *fussyAgent) Sign(key ssh.PublicKey, data []byte) (*ssh.Signature, error) {
	if a.allowed.Add(-1) < 0 {
		return nil, errors.New("declined")
	}
	return a.Agent.Sign(key, data)
}

// moveKeyToAgent leaves only the public half in mine.key, and returns the agent's socket.
func (p party) moveKeyToAgent() (*fussyAgent, string) {
	key, a := site.Must(sig.ReadKeyFile(p.path("mine.key"))).Signer(), &fussyAgent{Agent: agent.NewKeyring()}
	p.Check(a.Add(agent.AddedKey{PrivateKey: key}))
	p.Check(os.WriteFile(p.path("mine.key"), ssh.MarshalAuthorizedKey(site.Must(ssh.NewPublicKey(key.Public()))), 0o600))
	dir := site.Must(os.MkdirTemp("", "agent")) //nolint:usetesting // the name of a socket must be short
	listener := site.Must(net.Listen("unix", dir+"/socket"))
	p.Cleanup(func() { _, _ = listener.Close(), os.RemoveAll(dir) })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = agent.ServeAgent(a, conn), conn.Close() }()
		}
	}()
	return a, dir + "/socket"
}

// withoutReturns undoes a terminal's line ends.
type withoutReturns struct{ io.Writer }

func (w withoutReturns) Write(b []byte) (int, error) {
	_, err := w.Writer.Write(bytes.ReplaceAll(b, []byte("\r"), nil))
	return len(b), err
}

func (p party) attendAtTerminal(socket string) (*program, *os.File) {
	r := p.program("trustee", "attend", "--trust", "trust", "--key", "mine.key", "--dir", "mine")
	r.cmd.Env = append(r.cmd.Env, "SSH_AUTH_SOCK="+socket)
	terminal := site.Must(pty.StartWithSize(r.cmd, &pty.Winsize{Rows: 24, Cols: 80}))
	r.input = terminal
	go func() {
		_, _ = io.Copy(withoutReturns{r}, terminal) // which fails once the program has gone
		_, _ = r.cmd.Wait(), terminal.Close()
		close(r.ended)
	}()
	return r, terminal
}

func TestAPersonAtATerminalSignsThroughAnAgent(t *testing.T) {
	const askedFence, askedRecord = `Sign the fence\? Type yes or no: `, `Sign the record\? Type yes or no: `
	s := newScene(t).theft(func() {})
	commander, person := s.operator(), s.trustee(0)
	owner, socket := person.moveKeyToAgent()
	var a *program
	var terminal *os.File
	start := func() {
		owner.allowed.Store(1) // the mailbox's pass
		a, terminal = person.attendAtTerminal(socket)
	}
	start()
	a.await("Nothing is proposed yet")
	a.say("yes\nyes")
	a.await("yes\n") // the echo, so the terminal has them
	others := []*program{s.trustee(1).attend(), s.trustee(2).attend()}
	recovering := commander.start(recoverArgs("--wait", "--ruling", s.ruling, "--member-key", "alice="+sig.GenerateKey().Public().String())...)
	words := recovering.words()
	s.Expect(a.asks(askedFence, words), `"ALICE": .*gets a new key`, "!WITHOUT A KEY|needs a new key")
	s.Check(pty.Setsize(terminal, &pty.Winsize{Rows: 5, Cols: 1}))
	a.say("")
	s.Expect(a.await(askedFence), "neither yes nor no")
	site.Must(terminal.WriteString("yes\x03"))
	s.Expect(a.exits(1), "interrupted", "!Signed the")

	start()
	a.asks(askedFence, words)
	site.Must(terminal.WriteString("\x04"))
	s.Expect(a.exits(1), "the input ended", "!Signed the")

	start()
	a.asks(askedFence, words)
	site.Must(terminal.WriteString("yes\x04")) // with no Enter
	s.Expect(a.await(askedFence), "Nothing was signed: .*declined")
	for _, r := range others {
		r.signs(fenceQuestion, words)
	}
	owner.allowed.Store(1)
	a.say("yes\nyes") // of which the second must not sign the record
	words = recovering.words()
	s.Expect(a.asks(askedRecord, words), "Nothing has changed")
	a.say("")
	s.Expect(a.await(askedRecord), "neither yes nor no")

	owner.allowed.Store(1) // the record, and not its order
	a.say("yes")
	s.Expect(a.await(askedRecord), "declined")
	owner.allowed.Store(2)
	a.say("yes")
	for _, r := range others {
		r.signs(recordQuestion, words)
	}
	s.Expect(recovering.exits(0), "change submit")
	s.Expect(a.exits(0), "Epoch 2 is open")
}

func TestTrusteesTurnToADraftThatTheyPassedOver(t *testing.T) {
	s := newScene(t)
	dying := s.operator().start(recoverArgs("--wait", "--reason", "first")...)
	first := dying.words()
	recovering := s.trustee(4).start(recoverArgs("--wait", "--reason", "second")...)
	second := recovering.words()
	person, _ := s.trustee(0).attendAtTerminal("")
	script := s.trustee(1).attend()
	for _, r := range []*program{person, script} {
		r.await("Type the words that")
		r.names(first)
		r.await("Another draft is passed over")
	}
	dying.kill()

	person.say("yes")
	person.await("No draft has those words")
	person.await("Another draft is passed over")
	person.names(second)
	script.await(whichQuestion) // since a colleague has turned to the other
	script.names(second)
	late := s.trustee(2).attend()
	late.await(whichQuestion)
	late.names(second)
	for _, r := range []*program{person, script, late} {
		r.signs(`Sign the fence\?`, second)
	}
	recovering.await("Epoch 1 is fenced|fencing epoch 1")
}
