package browser

import (
	"bytes"
	"os"
	"testing"
)

// hostile would run a script as markup, and turn the words after it round.
const (
	hostile      = `<img src=x onerror="console.error(1)"><b>` + "\u202egnp.exe"
	hostileShown = `<img src=x onerror="console.error(1)"><b>[U+202E]gnp.exe`
)

func (b *tab) lookUp(query string) {
	b.t.Helper()
	b.menu("Look up")
	b.fill("Numbers or holder", query)
	b.press("Look up")
}

func TestAnyoneCanLookUpAndVerify(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-1")
	r.cadastre(t, "record", "create", "10.1.0.0/26", "netname=CAFE", "descr=Branch office", "--key", m.file)
	r.cadastre(t, "route", "add", "10.1.0.0/24", "AS4200000001", "--key", m.file)

	b := r.visit(t, "")
	b.sees("registry.example", "Whoever serves this page could steal a key")
	b.inspect("start")

	b.lookUp("10.1.0.5")
	b.sees("Proven in your browser", "of 8 witnesses", "before it was read", "SAMPLE-1", "CAFE", "AS4200000001")
	b.isAt("Look up")
	b.inspect("lookup")
	b.press("What was proven")
	b.sees("(5 needed)")
	b.inspect("lookup-proof")
	answer := b.download("Save this answer with its proof")
	r.cadastre(t, "verify", answer)

	b.press("History")
	b.sees("CAFE", m.key)
	b.inspect("history")

	b.lookUp("SAMPLE-1")
	b.sees(m.key, "2001:db8:1::/48")
	b.inspect("holder")
	b.press("AS4200000001")
	b.sees("Proven in your browser", "SAMPLE-1")

	b.lookUp("10.1.0.0/33")
	b.sees("That cannot be used")
	b.lacks("Proven in your browser")
	b.inspect("lookup-refused")

	b.menu("Verify")
	b.choose("Choose a file to verify", answer)
	b.sees("is genuine", "10.1.0.5")
	b.inspect("verify")
	genuine, err := os.ReadFile(answer)
	must(t, err)
	b.choose("Choose a file to verify", writeFile(t, "altered", bytes.Replace(genuine, []byte("registry.example"), []byte("registry.exampla"), 1)))
	b.sees("That cannot be used")
	b.lacks("What it shows")

	b.menu("About")
	b.sees("Whom you are trusting", "Proven in your browser")
	b.press("Its nodes")
	b.inspect("about")

	b.open("#/nothing")
	b.sees("There is no such screen")
}
