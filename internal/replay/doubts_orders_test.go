package replay

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

// wantInDoubt requires that the script's ruling revives the entry with that label, and that Doubts lists it.
func (s *script) wantInDoubt(label string, knowsAuthority bool, room int) {
	s.t.Helper()
	job, revived := s.job(s.size()), s.labels[label]
	var authority *Ledger
	if knowsAuthority {
		authority = must(job.JudgeAuthority(s.t.Context(), ample))
	}
	unruled := s.run(job)
	job.Pending = s.ruling
	ruled := s.run(job)
	if unruled.Quarantine.Find(revived) == nil || ruled.Quarantine.Find(revived) != nil {
		s.t.Fatalf("the ruling does not revive %q", label)
	}
	doubts := WithRoom(NewDoubts(job.Epochs, job.Pending, ruled, authority), room)
	for index := job.Pending.Reach(); index <= revived; index++ {
		if doubted := doubts.Change(index, must(entry.ParseChange(s.log[index])), ruled.Quarantine.Find(index)); index == revived && !doubted {
			s.t.Errorf("with room for %d, and authority known: %t, %q is not in doubt", room, knowsAuthority, label)
		}
	}
}

func TestAnOrderThatAnotherHoldersOrderKeptOutIsInDoubt(t *testing.T) {
	s := parseScript(t, twoHolders+`
		registrar+a transfer pool alpha 10.1.0.0/25
		registrar+b transfer pool beta 10.1.0.128/25
		draft held t1+t2 create beta 10.1.0/24@10.1.0.128/25 descr=earlier
		later: t1+t2 create alpha 10.1.0/24@10.1.0.0/25 descr=later
		revived: send held
		void later`)
	s.wantInDoubt("revived", true, mostDoubts)
	s.wantInDoubt("revived", true, 0)
	s.wantInDoubt("revived", false, 0)
}

func TestAnEditThatAStolenTrusteesRankKeptOutIsInDoubt(t *testing.T) {
	var large string
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		large += "a set alpha " + name + "=" + strings.Repeat("x", 7900) + "\n"
	}
	s := parseScript(t, twoHolders+large+`
		draft order t1+t2+a set alpha descr=ordered
		pass 1
		draft own a set alpha descr=own
		ranked: send order
		revived: send own
		stolen t1 ranked`)
	s.wantInDoubt("revived", true, mostDoubts)
	s.wantInDoubt("revived", false, 0)
}
