package routes

import (
	"fmt"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func (s *scene) key(name string) *sig.PrivateKey { return site.Must(sig.ReadKeyFile(s.path(name))) }

func (s *scene) next() uint64 { return site.Must(s.Client().Refresh(s.Context())).Tree.Size }

// wantNoOffer recovers, and fails if the victim's notice lets it repeat the entry.
func (s *scene) wantNoOffer(ruling string, index uint64, why string) {
	s.Helper()
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.Expect(s.victimsNotice(), "!change again")
	notice := site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice")))[0]
	s.refused(fmt.Sprintf("change again %s %d --key victim.key --out again.change", notice, index), why)
}

func TestNoNoticeOffersASaleThatAClerksKeyForged(t *testing.T) {
	for _, to := range []entry.HolderID{other, entry.Pool} {
		t.Run(to.Short(), func(t *testing.T) {
			s := newScene(t)
			s.run("key new clerk.key")
			s.run("contact add VICTIM clerk.key --roles edit --key victim.key")
			at := s.next()
			s.StopReplicas()
			s.Forge(s.Disk, true, func(in *intruder.Intruder) {
				site.Must(in.Log(sale(victim, to, "10.1.0.0/16"), site.Keys{s.key("clerk.key"), s.key("other.key"), s.Registrar()}))
			})
			stolen := fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}, {"key": %q, "from": %[2]d}]}`, s.key("other.key").Public(), at, s.Registrar().Public())
			s.wantNoOffer(s.Ruling(stolen), at, "lacks signatures or roles")
		})
	}
}

func TestNoNoticeOffersASaleToAHolderWhoseKeyIsRuledStolen(t *testing.T) {
	s := newScene(t)
	ruling := s.stolenFromNow(s.key("other.key").Public())
	sold := site.Must(s.Client().Do(s.Context(), sale(victim, other, "10.1.5.0/24"), site.Keys{s.key("victim.key"), s.key("other.key"), s.Registrar()}))
	s.wantNoOffer(ruling, sold.Index, "the trustees' ruling")
}

func TestNoNoticeOffersAReturnToThePoolThatARulingUndid(t *testing.T) {
	s := newScene(t)
	ruling := s.stolenFromNow(s.Registrar().Public())
	given := site.Must(s.Client().Do(s.Context(), sale(victim, entry.Pool, "10.1.5.0/24"), site.Keys{s.key("victim.key"), s.Registrar()}))
	s.wantNoOffer(ruling, given.Index, "the trustees' ruling")
}

func TestNoNoticeOffersASaleThatFellBeforeAWithdrawalCouldShow(t *testing.T) {
	s := newScene(t)
	s.run("key new mole.key")
	ruling := s.stolenFromNow(s.key("other.key").Public())
	s.run("contact add OTHER mole.key --roles transfer --key other.key")
	sold := site.Must(s.Client().Do(s.Context(), sale(victim, other, "10.1.5.0/24"), site.Keys{s.key("victim.key"), s.key("mole.key"), s.Registrar()}))
	s.wantNoOffer(ruling, sold.Index, "whether it had been withdrawn")
}

func TestNoNoticeOffersACopyOfASaleThatWasVoidedByName(t *testing.T) {
	s := newScene(t)
	sold := site.Must(s.Client().Do(s.Context(), sale(victim, entry.Pool, "10.1.5.0/24"), site.Keys{s.key("victim.key"), s.Registrar()}))
	s.StopReplicas()
	var again uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		again = in.Size()
		s.Check(in.Raw(sold.Entry))
	})
	void := fmt.Sprintf(`{"void": [{"index": %d, "id": %q}]}`, sold.Index, site.Must(entry.ParseChange(sold.Entry)).ID())
	s.wantNoOffer(s.Ruling(void), again, "by name")
}

func TestAHolderThatDemandsTwoKeysAndKeepsOneIsCalledKeylessAndGetsTwo(t *testing.T) {
	s := newScene(t)
	s.run("key new second.key")
	s.run("key new new.key")
	s.run("contact add VICTIM second.key --roles edit,transfer,manage --key victim.key")
	s.run("holder set VICTIM routing-threshold=2 --key victim.key --key second.key")
	stolen := fmt.Sprint(s.key("victim.key").Public(), "@", s.next())
	s.run("record create 10.1.3.0/24 netname=THIEF --key victim.key")
	s.run("audit --dir", s.AuditDir)
	s.Expect(s.run("rule --ruling ruling.json --stolen "+stolen+" --dir", s.AuditDir), "needs a new key")

	flags := []string{"--source", s.Disk, "--ruling", s.path("ruling.json"), "--member-key", fmt.Sprint("VICTIM=", s.key("new.key").Public())}
	s.Expect(s.Recover(1, flags...).Error, "nothing was fenced", "needs 2 keys", "give 1 more")
	s.Recover(0, append(flags, "--member-key", fmt.Sprint("VICTIM=", s.key("second.key").Public()))...)
	s.Serve()
	s.run("notices --out notices --dir", s.AuditDir)
	s.Expect(s.run("verify --json", site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice")))...), `"keyless":true`)
	s.run("change submit", filepath.Join(s.AuditDir, "member-keys.change"))
	s.run("route add 10.1.0.0/16 AS64500 --key new.key --key second.key")
}

func TestARouteThatAThiefRemovedAndALaterDeletionKeepsAwayIsListed(t *testing.T) {
	s := newScene(t)
	s.run("key new clerk.key")
	s.run("contact add VICTIM clerk.key --roles edit --key victim.key")
	s.run("route add 10.1.0.0/16 AS64500 --key victim.key")
	ruling := s.stolenFromNow(s.key("clerk.key").Public())
	s.run("route remove 10.1.0.0/16 AS64500 --key clerk.key")
	site.Must(s.Client().Do(s.Context(), hiding(entry.KindHolding, "10.1.0.0/16"), site.Keys{s.key("victim.key")}))
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.Expect(s.victimsNotice(), `any routing that entry \d+ removed from the record of 10.1.0.0/16`)
}
