package board

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/trust"
)

// A lie takes the place of a mirror's answer about its mailbox.
type lie func(answer []byte) ([]byte, int)

// behindLiars has a party reach each mirror through a proxy, which passes on all but the mailbox's answers as they are.
func (p party) behindLiars(lies ...lie) party {
	chain, moved := p.chain(), map[string]string{}
	for i, mirror := range chain.Current().Config.Mirrors.Members {
		proxy := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(mirror.URL)))
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		proxy.ModifyResponse = func(r *http.Response) error {
			if !strings.HasPrefix(r.Request.URL.Path, "/mailbox/") || r.Request.Method != http.MethodGet {
				return nil
			}
			answer, err := io.ReadAll(r.Body)
			_ = r.Body.Close()
			answer, r.StatusCode = lies[i](answer)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(answer)), -1
			r.Header.Del("Content-Length")
			return err
		}
		moved[mirror.Name] = p.Mock("127.0.0.1:0", proxy.ServeHTTP)
	}
	p.Check(os.WriteFile(p.path("trust"), chain.WithAddresses(trust.Addresses{Cosigners: moved}).Marshal(), 0o600))
	return p
}

func honest(answer []byte) ([]byte, int) { return answer, http.StatusOK }

func withholds([]byte) ([]byte, int) { return nil, http.StatusServiceUnavailable }

func saysClosed([]byte) ([]byte, int) { return nil, http.StatusGone }

func alters(answer []byte) ([]byte, int) {
	if len(answer) > 0 {
		answer[len(answer)/2] ^= 1
	}
	return answer, http.StatusOK
}

// replays gives its first answer for ever.
func replays() lie {
	var once sync.Once
	var first []byte
	return func(answer []byte) ([]byte, int) {
		once.Do(func() { first = answer })
		return first, http.StatusOK
	}
}

func TestLyingMirrorsGetNoSignatureAndFilesFinishTheRecovery(t *testing.T) {
	s := newScene(t).theft(func() {})
	commander := s.trustee(4)
	lucky, misled, cutOff := s.trustee(0).behindLiars(replays(), alters, honest), s.trustee(1).behindLiars(replays(), replays(), replays()), s.trustee(2).behindLiars(withholds, withholds, saysClosed)
	dropped := commander.start(recoverArgs("--wait", "--fence-anyway", "--reason", "a false start")...)
	oldWords := dropped.words()
	for s.trustee(3).status().Words != oldWords {
	}
	a, b, c := lucky.attend(), misled.attend(), cutOff.attend()
	a.asks(fenceQuestion, oldWords)
	a.say("no")
	b.asks(fenceQuestion, oldWords)
	c.await("too few mirrors' mailboxes answer.*mine/fence")
	dropped.kill()

	recovering := commander.start(recoverArgs("--wait", "--ruling", s.ruling, "--reason", "the true one")...)
	words := recovering.words()
	a.await("Waiting for a quorum")
	commander.hand("audit/fence", misled, "mine/fence")
	s.Expect(b.await(whichQuestion), "WITHDRAWN", "MORE THAN ONE")
	b.names(words)
	b.signs(fenceQuestion, words)
	commander.hand("audit/fence", cutOff, "mine/fence")
	s.Expect(c.signs(fenceQuestion, words), "gets back 256 IPv4", `\+ Log key`)
	a.signs(fenceQuestion, words)

	words = recovering.words()
	a.signs(recordQuestion, words)
	forged := site.Must(trust.ParseRecord(site.Must(os.ReadFile(commander.path("audit/record")))))
	forged.StateRoot[0] ^= 1
	s.Check(os.WriteFile(cutOff.path("mine/record"), trust.MarshalDraft(forged), 0o600))
	s.Expect(c.await("Waiting for another draft"), "is WRONG", "the log gives the state root", "!Sign the record")
	commander.hand("audit/record", cutOff, "mine/record")
	s.Expect(c.signs(recordQuestion, words), "Nothing has changed")
	commander.hand("audit/record", misled, "mine/record")
	b.signs(recordQuestion, words)
	recovering.exits(0)
	for _, r := range []*program{a, b, c} {
		r.exits(0)
	}
	s.Expect(string(site.Must(os.ReadFile(misled.path("mine/signed/fence")))), "the true one")
}

func TestAKeyThatStaysOfflineSitsAttendsAndVouches(t *testing.T) {
	s := newScene(t)
	commander, laptop, safe, online := s.operator(), s.trustee(0), s.trustee(0), []party{s.trustee(1), s.trustee(2)}
	s.Check(os.Remove(laptop.path("mine.key")))
	carryVouches := func() string {
		safe.run(0, "bases", "sign", laptop.path("mine/unsigned-vouches"), "--trust", laptop.path("trust"), "--key", "mine.key", "--out", laptop.path("stick"), "--yes")
		return laptop.run(0, "bases", "publish", "stick", "--trust", "trust", "--dir", "mine")
	}
	robbed := s.theft(func() {
		for _, p := range online {
			p.run(0, "trustee", "vouch", "--trust", "trust", "--key", "mine.key", "--dir", "mine", "--yes")
		}
		laptop.run(0, "trustee", "vouch", "--trust", "trust", "--dir", "mine")
		carryVouches()
	})
	name := s.Founding.Current().Config.Trustees[0].Name
	s.Expect(laptop.run(1, "trustee", "attend", "--trust", "trust", "--offline", "nobody", "--dir", "mine"), "none of the trustees .*"+name)
	a := laptop.start("trustee", "attend", "--trust", "trust", "--offline", name, "--dir", "mine")
	carry := func(file, word string) string {
		command := strings.Fields(a.await(`Carry mine/to-sign/` + file + ` .*\n  cadastre (.*)\n`))
		command[4], command[6] = "trust", "mine.key"
		laptop.hand("mine/to-sign/"+file, safe, file)
		signing := safe.start(command...)
		signing.await("Type " + word + " to sign")
		signing.say(word)
		shown := signing.exits(0)
		safe.hand(file, laptop, "mine/signed/"+file+" (1)")
		return shown
	}
	carry("pass", "yes")
	others := []*program{online[0].attend(), online[1].attend()}
	recovering := commander.start(recoverArgs("--wait", "--ruling", robbed.ruling, "--member-key", "ALICE="+s.Trustees()[0].Public().String())...)
	for _, step := range []struct{ question, file, word, shows string }{
		{fenceQuestion, "fence", "yes", `(?s)\+ Log key.*\+ Record: +version 3.*names 1 stolen key`},
		{recordQuestion, "record", "unchecked", `"ALICE" gets the key`},
	} {
		words := recovering.words()
		for _, r := range others {
			r.signs(step.question, words)
		}
		a.asks(step.question, words)
		a.say("yes")
		s.Expect(carry(step.file, step.word), "Words:  "+words, step.shows)
	}
	s.Expect(recovering.exits(0), "change submit")
	s.Expect(a.exits(0), "signed by .*"+name, "Nothing has changed", "!passed over")
	for _, r := range others {
		r.exits(0)
	}
	s.Expect(carryVouches(), fmt.Sprintf("Base at entry %d, .*VOUCHED by trustee-1, trustee-2, trustee-3", laptop.chain().Current().Record.Head.Size))
}
