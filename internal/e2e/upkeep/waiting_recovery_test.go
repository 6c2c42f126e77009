package upkeep

import (
	"os"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAMirrorThatAnUpkeepDropsDoesNotHideItFromAWaitingRecovery(t *testing.T) {
	testenv.Slow(t)
	s, next, client := site.FoundSmall(t), sig.GenerateKey(), cosign.NewClient(nil)
	defer client.Close()
	s.Enrol(s.Client(), "ALICE")
	s.Check(os.RemoveAll(s.NextLogKey()))
	s.Check(sig.WriteKeyFile(s.NextLogKey(), next))
	roster := rosterFile(s, func(r *trust.Record) {
		r.Config.LogKey = next.Public()
		r.Config.Mirrors.Members[0], _ = newMirror(s, "successor")
	})
	o := recovery.Options{
		Setup: audit.Setup{Chain: s.Founding, Dir: s.AuditDir, Client: client}, LogKey: sig.GenerateKey(), Operators: []sig.PublicKey{sig.GenerateKey().Public()},
		Pool: entry.Setup{Contacts: []entry.Contact{{Key: sig.GenerateKey().Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
	}
	o.Await = func(outcome *recovery.Outcome, _ *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		meanwhile()
		s.JSON(0, "operator", "upkeep", "--trust", s.Trust, "--dir", t.TempDir(), "--roster", roster, "--key", s.Keys.Operator,
			"--replica", site.Must(sig.ReadKeyFile(s.Replicas[0].Key)).Public().String()+"@"+s.Replicas[0].Peer,
			"--trustee-key", s.Keys.Trustees[0], "--trustee-key", s.Keys.Trustees[1], "--trustee-key", s.Keys.Trustees[2])
		for turn := 0; turn < 300 && !outcome.Superseded && sleep.For(t.Context(), 100*time.Millisecond); turn++ {
			meanwhile()
		}
		return nil
	}
	if outcome, err := recovery.Run(t.Context(), o); !outcome.Superseded {
		t.Errorf("it still waits to fence the closed epoch: %v", err)
	}
}
