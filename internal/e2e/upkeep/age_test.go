package upkeep

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Nine witnesses lie, and one honest witness is simply not sent the later checkpoints.
func TestAgeGivesAnOldCheckpointAway(t *testing.T) {
	s := site.Found(t)
	member := s.Client()
	acme, key := s.Enrol(member, "ACME")
	time.Sleep(time.Second) // every witness has the checkpoint
	var old api.Head
	s.Check(json.Unmarshal(site.Get(s.Replicas[0].URL+api.PathHead), &old))
	answer := site.Get(s.Replicas[0].URL + api.PathLookup + "?q=10.200.0.0/24")
	s.StopReplicas()

	newer := s.Forge(s.Disk, false, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: entry.Pool, To: acme, Range: site.Block("10.200.0.0/24")}, site.Keys{key, s.Registrar()}))
	})
	escrowed := newer // as the mirrors would make it, on the same witnesses' votes
	for _, m := range s.Mirrors {
		escrowed = escrowed.With(checkpoint.NewSigner(m.Name, site.Must(sig.ReadKeyFile(m.Key))).Cosign(newer.Checkpoint, time.Now()))
	}
	note := newer.With(s.Show(s.Disk, escrowed, site.Span(10, 40)...).Signatures[len(escrowed.Signatures):]...)
	a := site.Must(archive.Open(s.Disk, archive.Options{}))
	for i := range s.Mirrors {
		lines := s.Push(a, i, newer, note.Bytes())
		note = site.Must(checkpoint.Parse(append(note.Bytes(), lines...)))
	}
	s.Check(a.PutCheckpoint(note.Bytes()))
	s.Check(a.Close())
	saved := site.Must(s.Founding.Verify(note))

	members, calls := s.Founding.Current().Config.Witnesses.Members, cosign.NewClient(nil)
	defer calls.Close()
	s.Mock(s.Replicas[0].Address(), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathLookup {
			_, _ = w.Write(slices.Concat(answer[:17], binary.BigEndian.AppendUint64(nil, uint64(time.Now().Unix())), answer[25:]))
			return
		}
		head := old
		head.Checkpoint = site.Bare(old.Checkpoint)
		line := site.Must(calls.AddCheckpoint(r.Context(), members[9], gate.Request{Old: old.Checkpoint.Size, Signed: head.Checkpoint}))
		head.Checkpoint = head.Checkpoint.With(line)
		for _, liar := range s.Witnesses[:9] {
			head.Checkpoint = head.Checkpoint.With(checkpoint.NewSigner(liar.Name, site.Must(sig.ReadKeyFile(liar.Key))).Cosign(old.Checkpoint.Checkpoint, time.Now()))
		}
		for _, line := range old.Checkpoint.Signatures[1:] { // the rest are the old ones
			if !slices.ContainsFunc(members[:10], func(c trust.Cosigner) bool { return c.Name == line.Name }) {
				head.Checkpoint = head.Checkpoint.With(line)
			}
		}
		_ = json.NewEncoder(w).Encode(head)
	})
	check := func(when string) {
		c := site.Must(client.New(s.Founding, client.Options{Dir: s.TempDir(), NoPipelining: true}))
		defer c.Close()
		a := site.Must(c.Find(t.Context(), "10.200.0.0/24"))
		behind, age := time.Since(saved.Time), a.Head.Age(time.Now())
		if age < behind-2*time.Second {
			t.Errorf("%s: the client is shown %s (holder %s) with age %.1f s; %s was saved %.0f s ago",
				when, a.Head.Number, a.Holder.Handle, age.Seconds(), saved.Number, behind.Seconds())
		}
	}
	time.Sleep(4 * time.Second)
	check("open epoch")

	// A recovery that does not reach that one witness, as with 12 of 40 "offline or slow", or a stock one.
	away := s.Mock("127.0.0.1:0", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "unreachable", http.StatusServiceUnavailable)
	})
	s.Trust = filepath.Join(s.TempDir(), "trust")
	s.Check(os.WriteFile(s.Trust, s.Founding.WithAddresses(trust.Addresses{Cosigners: map[string]string{members[9].Name: away}}).Marshal(), 0o644))
	r := s.Recover(0, "--source", s.Disk)
	t.Logf("recover: %s", r.Status)
	check("after the recovery")
}
