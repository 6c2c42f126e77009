package sources

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// The liar serves the theft's tile only from some request on, which may be in either replay.
func TestTheRecoverCommandCertifiesNoTheftThatTurnsUpBetweenItsPasses(t *testing.T) {
	t.Parallel()
	binary := must(cluster.FindBinary(t.Context(), t.TempDir()))
	for spoiled := range 5 {
		t.Run(fmt.Sprint(spoiled, " replies spoiled"), func(t *testing.T) {
			r, dir := found(t), t.TempDir()
			r.logTheftInTile(3)
			l := r.liar()
			r.hold(l)
			l.behave(false, func(tile, nth int) bool { return tile == 3 && nth <= spoiled })
			run := func(args ...string) {
				cmd := exec.CommandContext(t.Context(), binary, slices.Concat(args, []string{"--trust", "trust"})...)
				cmd.Dir, cmd.Env = dir, append(os.Environ(), "CADASTRE_MEMORY="+filepath.Join(dir, "memory"))
				if out, err := cmd.CombinedOutput(); err != nil {
					t.Fatalf("%s: %v\n%s", args[0], err, out)
				}
			}
			ok(os.WriteFile(filepath.Join(dir, "trust"), r.chain.Marshal(), 0o644))
			ok(os.WriteFile(filepath.Join(dir, "ruling"), []byte(`{"give_up":{"entries":[{"first":768,"end":1024}]}}`), 0o644))
			args := []string{"recover", "--dir", "out", "--source", l.url, "--ruling", "ruling", "--irregular", "void"}
			for _, flag := range [][2]string{
				{"--log-key", "log-2"}, {"--pool-key", "registrar-2"},
				{"--trustee-key", "trustee-0"}, {"--trustee-key", "trustee-1"}, {"--trustee-key", "trustee-2"},
			} {
				ok(sig.WriteKeyFile(filepath.Join(dir, flag[1]), key(flag[1])))
				args = append(args, flag[:]...)
			}
			run(args...)

			if f := must(findings.Read(filepath.Join(dir, "out"))); len(f.Ruling.Void) == 0 {
				t.Error("nothing was voided, so there was no second pass")
			}
			file := must(os.Open(archive.StatePath(filepath.Join(dir, "out", workdir.SeedDir))))
			defer file.Close()
			wantVictim(t, holderOf(must(state.ReadSnapshot(file))))
			l.behave(true, never)
			run("verify", "out/certificate", "--log", l.url)
		})
	}
}

// logTheftInTile logs an enrolment that lacks the registrar's approval, and in a later
// tile a transfer with zeros for the victim's and the registrar's signatures.
func (r *registry) logTheftInTile(tile int) {
	approved := func(handle string) entry.HolderID {
		return r.do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), Setup: setup(handle)}, handle, "registrar-1")
	}
	victim, thief := approved("VICTIM"), approved("THIEF")
	r.do(&entry.AddNumbers{Range: block}, "registrar-1")
	r.do(&entry.Transfer{From: entry.Pool, To: victim, Range: block}, "registrar-1", "VICTIM")
	r.enrol("BAIT")
	r.sealUpTo(tile*segment.TileSize + 32)
	theft := &entry.Change{Context: r.chain.Current().Context, Stamp: entry.Stamp{Seen: uint64(len(r.log))}, Op: &entry.Transfer{From: victim, To: thief, Range: block}}
	theft.Signatures = []entry.Signature{{Key: key("VICTIM").Public()}, {Key: key("registrar-1").Public()}}
	theft.Sign(key("THIEF"))
	r.log = append(r.log, theft.Bytes())
	r.sealUpTo(segment.ChunkSize + 100)
}
