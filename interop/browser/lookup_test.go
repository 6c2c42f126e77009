package browser

import (
	"bytes"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
)

// hostile would run a script as markup, and turn the words after it round.
const (
	hostile      = `<img src=x onerror="console.error(1)"><b>` + "\u202egnp.exe"
	hostileShown = `<img src=x onerror="console.error(1)"><b>[U+202E]gnp.exe`
)

// proven is in every proven answer, also if a slow machine has let it grow stale.
const proven = "Cosigned by"

func (b *tab) lookUp(query string) {
	b.t.Helper()
	b.menu("Look up")
	b.fill("Numbers or holder", query)
	b.press("Look up")
}

func TestAnyoneCanLookUpAndVerify(t *testing.T) {
	r := shared(t)
	m := r.member(t, "SAMPLE-1")
	r.cadastre(t, "holder", "set", m.handle, "name=Example Networks", "--key", m.file, "--key", r.Keys.Registrars[0])
	r.cadastre(t, "record", "create", "10.1.0.0/26", "netname=CAFE", "descr=Branch office", "--key", m.file)
	r.cadastre(t, "route", "add", "10.1.0.0/24", "AS4200000001", "--key", m.file)

	b := r.visit(t, "")
	b.sees("registry.example", "Whoever serves this page could steal a key")
	b.inspect("start")

	b.lookUp("10.1.0.5")
	b.sees(proven, "of 8 witnesses", " ago.", "SAMPLE-1", "CAFE", "AS4200000001")
	b.isAt("Look up")
	b.inspect("lookup")
	b.screenshot("page", chromedp.CaptureScreenshot())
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
	b.sees(proven, "SAMPLE-1")

	b.lookUp("10.1.0.0/33")
	b.sees("That cannot be used")
	b.lacks(proven)
	b.inspect("lookup-refused")

	b.menu("Verify")
	b.drop("Choose a file to verify", answer)
	b.sees("is genuine", "10.1.0.5")
	b.inspect("verify")
	genuine, err := os.ReadFile(answer)
	must(t, err)
	b.choose("Choose a file to verify", writeFile(t, "altered", bytes.Replace(genuine, []byte("registry.example"), []byte("registry.exampla"), 1)))
	b.sees("Do not rely on this file")
	b.inspect("verify-false")
	b.lacks("What it shows")

	b.menu("About")
	b.sees("Whom you are trusting", proven)
	b.press("Its nodes")
	b.inspect("about")

	b.open("#/nothing")
	b.sees("There is no such screen")
}
