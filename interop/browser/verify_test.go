package browser

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
)

// savedAnswer looks something up, and returns the file of its answer.
func (b *tab) savedAnswer(query string) string {
	b.t.Helper()
	b.lookUp(query)
	b.press("What was proven")
	return b.download("Save this answer with its proof")
}

func (b *tab) verify(file string) {
	b.t.Helper()
	b.menu("Verify")
	b.choose("Choose a file to verify", file)
}

func TestASavedAnswerMarksAnEndedRouteAndSaysWhatItLeavesOut(t *testing.T) {
	r := shared(t)
	m, buyer := r.member(t, "SAMPLE-70"), r.member(t, "SAMPLE-71")
	r.cadastre(t, "route", "add", "10.70.0.0/24", "AS64496", "--key", m.file)
	b := r.visit(t, "")
	b.verify(b.savedAnswer("10.70.0.1"))
	b.sees("route-as64496")
	b.lacks("ENDED")

	r.cadastre(t, append([]string{"transfer", "10.70.0.128/25", "--to", buyer.handle, "--key", m.file, "--key", buyer.file}, keyFlags(r.Keys.Registrars...)...)...)
	for query, want := range map[string]string{"10.70.0.1": "ENDED, and not in force: route-as64496", m.handle: "The numbers that it holds are left out"} {
		answer := b.savedAnswer(query)
		b.verify(answer)
		b.sees("is genuine", want)
		if said := r.cadastre(t, "verify", answer); !strings.Contains(said, want) {
			t.Errorf("of the answer to %s, the command says:\n%s", query, said)
		}
	}
}

func TestABadCertificateKeepsNoFileFromBeingJudged(t *testing.T) {
	b := shared(t).visit(t, "")
	answer, picture := b.savedAnswer("10.72.0.1"), writeFile(t, "picture.gif", []byte("GIF89a"))
	b.verify(picture)
	b.sees("That cannot be used", "not the whole of a receipt")
	b.lacks("forged")
	b.press("Judge it by a recovery’s certificate")
	b.choose("Certificates", picture)
	b.choose("Choose a file to verify", answer)
	b.sees("is genuine", "It was judged without picture.gif")
	b.inspect("verify-unused")
	b.press("Use no certificate")
	b.choose("Choose a file to verify", answer)
	b.lacks("picture.gif")
}

func TestAnAllDigitHandleIsPointedTo(t *testing.T) {
	rows := writeFile(t, "delegated", []byte("2|sample|1|1|20200101|20200101|+0000\nsample|ZA|ipv4|10.1.0.0|256|20200101|allocated|310248\n"))
	r := ownRegistry(t, cluster.Options{Imports: []string{rows}})
	b := r.visit(t, "#/lookup?q=310248")
	b.sees("That can mean something else too")
	b.inspect("lookup-digits")
	b.press("Look up holder:*")
	b.sees("10.1.0.0/24")
}
