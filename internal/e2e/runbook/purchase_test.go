package runbook

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
)

func TestABuyerOfStolenNumbersIsToldThatThePurchaseWasQuarantined(t *testing.T) {
	r := &rehearsal{Site: site.FoundSmall(t)}
	c := r.Client()
	victim, victimKey := r.Enrol(c, "VICTIM")
	thief, thiefKey := r.Enrol(c, "THIEF")
	buyer, buyerKey := r.Enrol(c, "BUYER")
	site.Must(c.Do(t.Context(), &entry.AddNumbers{Range: site.Block("198.18.0.0/15")}, site.Keys{r.Registrar()}))
	r.Allocate(c, victim, victimKey, "198.18.0.0/16")
	clean := r.Allocate(c, buyer, buyerKey, "198.19.0.0/16")
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: victim, To: thief, Range: site.Block("198.18.0.0/16")}, site.Keys{thiefKey, r.Registrar()}))
	})
	r.StartReplicas()
	purchase := site.Must(c.Do(t.Context(), &entry.Transfer{From: thief, To: buyer, Range: site.Block("198.18.0.0/17")}, site.Keys{thiefKey, buyerKey, r.Registrar()}))
	r.StopReplicas()
	r.Recover(0, "--source", r.Disk)
	r.Serve()

	verify := []string{"verify", "--trust", r.Trust, r.path("receipt"), "--certificate", filepath.Join(r.AuditDir, "certificate")}
	r.Check(os.WriteFile(r.path("receipt"), purchase.Marshal(), 0o644))
	r.says(4, "QUARANTINED", verify...)
	r.says(4, `"standing":"set-aside"`, append(verify, "--json")...)
	r.Check(os.WriteFile(r.path("receipt"), clean.Marshal(), 0o644))
	r.says(0, "Kept", verify...)

	watched, status := r.Text("watch", "BUYER", "--trust", r.Trust, "--from", "0", "--once")
	for index, quarantined := range map[uint64]bool{purchase.Index: true, clean.Index: false} {
		_, after, revised := strings.Cut(watched, fmt.Sprintf("REVISED entry %d: ", index))
		event, _, _ := strings.Cut(after, "\nREVISED ")
		listed := strings.Contains(watched, fmt.Sprintf("\nentry %d: ", index))
		if status != 0 || !listed || revised != quarantined || strings.Contains(event, "QUARANTINED") != quarantined {
			t.Errorf("entry %d is wrongly marked:\n%s", index, watched)
		}
	}
}
