package member

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

// pipedKey returns a --key flag whose file can be read only once.
func pipedKey(t *testing.T, name string) string {
	path := t.TempDir() + "/key"
	unwritten := sig.WriteKeyFile(path, trusttest.Key(name))
	text, unread := os.ReadFile(path)
	r, w, err := os.Pipe()
	if err := errors.Join(unwritten, unread, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Close() })
	_, err = w.Write(text)
	if err := errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf(" --key /dev/fd/%d", r.Fd())
}

func TestAKeyFromAPipeSignsAFile(t *testing.T) {
	d := newDesk(t)
	d.must("holder set ALICE descr=new --out draft.change")
	d.must("change submit draft.change" + pipedKey(t, "ALICE"))
	d.must("change sign draft.change" + pipedKey(t, "ALICE"))
	d.ward("WARD")
	d.must("holder claim WARD --key member.key --out claim.change")
	d.must("custodian sign claim.change" + pipedKey(t, "custodian"))
	d.must("custodian submit claim.change" + pipedKey(t, "registrar"))
}
