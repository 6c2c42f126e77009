package member

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
)

func TestTheRegistrarsSignatureDoesNotMakeTwoContactsOne(t *testing.T) {
	d := newDesk(t)
	d.must("contact add ALICE second.key --roles edit --key ALICE.key")
	d.must("holder set ALICE name=One --out one.change --key registrar.key")
	d.must("holder set ALICE name=Two --out two.change --key registrar.key")
	d.must("change bundle two.change --out bundle.change")
	d.must("change submit one.change --key ALICE.key")
	d.refuses("change submit two.change --key second.key", "changed the same object")
	d.refuses("change submit bundle.change --key second.key", "changed the same object")
}

func TestTheRegistrarsSignatureDoesNotMakeOneContactTwo(t *testing.T) {
	d := newDesk(t)
	d.must("holder set ALICE name=One --out name.change --key registrar.key --key ALICE.key")
	d.must("holder set ALICE phone=+15550100 --out phone.change --key ALICE.key")
	d.must("change submit name.change")
	d.must("change submit phone.change")
}

// The commands would put the registrar's signature last, so these go through the Go client.
func TestAProgramThatPutsTheRegistrarFirstLosesNoUpdate(t *testing.T) {
	const first, second = " --key registrar.key --key ALICE.key", " --key registrar.key --key second.key"
	for name, c := range map[string]struct {
		commands  []string
		conflicts bool
	}{
		"two contacts": {[]string{"holder set ALICE name=One" + first, "holder set ALICE name=Two" + second}, true},
		"one contact":  {[]string{"holder set ALICE name=One" + first, "holder set ALICE name=Two" + first}, false},
		"a threshold between": {
			[]string{"holder set ALICE name=One" + first, "holder threshold ALICE transfer 1" + second, "holder set ALICE name=Two" + second}, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.must("contact add ALICE second.key --roles edit,manage --key ALICE.key")
			for i, command := range c.commands {
				d.must(fmt.Sprintf("%s --out %d.change", command, i))
			}
			program, err := client.New(d.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{d.replica}})
			if err != nil {
				t.Fatal(err)
			}
			defer program.Close()
			for i := range c.commands {
				file, err := os.ReadFile(d.path(fmt.Sprint(i, ".change")))
				if err != nil {
					t.Fatal(err)
				}
				change, err := client.ParseChange(file)
				if err != nil {
					t.Fatal(err)
				}
				_, err = program.Submit(t.Context(), change)
				if conflicts := c.conflicts && i == len(c.commands)-1; conflicts != (err != nil) || conflicts && !strings.Contains(err.Error(), "changed the same object") {
					t.Errorf("%s: got %v, want a conflict: %v", c.commands[i], err, conflicts)
				}
			}
		})
	}
}
