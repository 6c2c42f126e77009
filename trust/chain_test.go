package trust_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var (
	log = tt.NewLog(100, 100)
	now = time.Unix(1_800_000_000, 0)
)

func standard(t testing.TB) *trust.Chain { return tt.Found(t, tt.Founding(40, 25, 3)) }

func cosigned(e *trust.Epoch, size uint64, witnesses, mirrors int) *checkpoint.Signed {
	return tt.Cosign(tt.Sign(e, log.Tree(size)), now, slices.Concat(e.Config.Witnesses.Members[:witnesses], e.Config.Mirrors.Members[:mirrors])...)
}

func TestOnlyBothQuorumsAreFullyCosigned(t *testing.T) {
	e := standard(t).Current()
	if v, err := e.Verify(cosigned(e, 9, 25, 2)); err != nil || v.Number != (checkpoint.Number{Epoch: 1, Size: 9}) || len(v.Witnesses) != 25 {
		t.Fatal(v, err)
	}
	repeated := cosigned(e, 9, 24, 2)
	repeated.Signatures = append(repeated.Signatures, repeated.Signatures[1])
	renamed := cosigned(e, 9, 24, 2)
	other := e.Config.Witnesses.Members[30].NoteKey().Ref()
	renamed.Signatures = append(renamed.Signatures, checkpoint.Signature{Name: other.Name, ID: other.ID, Data: renamed.Signatures[1].Data})
	for name, s := range map[string]*checkpoint.Signed{
		"24 witnesses and every mirror":  cosigned(e, 9, 24, 3),
		"one mirror":                     cosigned(e, 9, 40, 1),
		"a witness twice":                repeated,
		"a signature under another name": renamed,
		"strangers":                      tt.Cosign(cosigned(e, 9, 24, 2), now, tt.Group("stranger", 5, 3).Members...),
		"signatures of another tree":     cosigned(e, 9, 0, 0).With(cosigned(e, 8, 25, 2).Signatures[1:]...),
	} {
		if _, err := e.Verify(s); !errors.Is(err, trust.ErrNotCosigned) {
			t.Errorf("%s: %v", name, err)
		}
	}
	unsigned := cosigned(e, 9, 25, 2)
	unsigned.Signatures = unsigned.Signatures[1:]
	if _, err := e.Verify(unsigned); !errors.Is(err, trust.ErrLogSignature) {
		t.Errorf("no log signature: %v", err)
	}
}

func TestLiarsCannotMoveACheckpointsTime(t *testing.T) {
	e := standard(t).Current()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		v, err := e.Verify(tt.Cosign(cosigned(e, 9, 25, 2), now.Add(skew), e.Config.Witnesses.Members[25:34]...))
		if err != nil || v.Age(now.Add(time.Minute)) != time.Minute {
			t.Errorf("nine clocks off by %v, beside an honest quorum: %v, %v", skew, v, err)
		}
		// Within a bare quorum they can make it look older, and never fresher.
		v, err = e.Verify(tt.Cosign(cosigned(e, 9, 25, 2), now.Add(skew), e.Config.Witnesses.Members[:9]...))
		if err != nil || v.Age(now.Add(time.Minute)) != time.Minute-min(0, skew) {
			t.Errorf("nine clocks off by %v, within the quorum: %v, %v", skew, v, err)
		}
	}
}

// Nine liars and the fifteen witnesses that a later checkpoint can do without.
func TestLessThanAQuorumCannotRefreshACheckpoint(t *testing.T) {
	e, later := standard(t).Current(), now.Add(time.Hour)
	for fresh, want := range map[int]time.Duration{9: time.Hour, 10: time.Hour, 24: time.Hour, 25: 0} {
		v, err := e.Verify(tt.Cosign(cosigned(e, 9, 25, 2), later, e.Config.Witnesses.Members[:fresh]...))
		if err != nil || v.Age(later) != want {
			t.Errorf("%d fresh cosignatures: %v, %v; want age %v", fresh, v, err, want)
		}
	}
}

func TestClientIsNeverTalkedBackIntoAnOldEpoch(t *testing.T) {
	first := standard(t)
	record := tt.Approve(tt.Recovery(first.Current(), log.Tree(10)))
	e2 := tt.Extend(t, first, record).Current()
	second, v, err := first.Follow(cosigned(e2, 12, 25, 2), record)
	if err != nil || v.Number.Epoch != 2 {
		t.Fatal(v, err)
	}
	// The old log key and every old witness, with a larger tree.
	revived := cosigned(first.Current(), 90, 40, 3)
	saved, err := trust.Parse(second.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := saved.Follow(revived, first.Records(0)...); !errors.Is(err, trust.ErrOldEpoch) {
		t.Errorf("the old epoch: %v", err)
	}
	if _, err := saved.Verify(cosigned(first.Current(), 5, 25, 2)); err != nil {
		t.Errorf("an old receipt: %v", err)
	}
	rival := tt.Approve(tt.Recovery(first.Current(), log.Tree(9)))
	if _, _, err := saved.Follow(cosigned(tt.Extend(t, first, rival).Current(), 50, 40, 3), rival); !errors.Is(err, trust.ErrOtherRecord) {
		t.Errorf("a second record for epoch 2: %v", err)
	}
}

func TestClientMovesOnlyToAnEpochThatOpened(t *testing.T) {
	first := standard(t)
	record := tt.Approve(tt.Recovery(first.Current(), log.Tree(10)))
	e2 := tt.Extend(t, first, record).Current()
	if _, _, err := first.Follow(cosigned(e2, 12, 24, 3), record); !errors.Is(err, trust.ErrNotCosigned) {
		t.Errorf("24 witnesses: %v", err)
	}
	if next, _, err := first.Follow(cosigned(first.Current(), 10, 25, 2), record); err != nil || next != first {
		t.Errorf("a record without its checkpoint moved the client: %v", err)
	}
	// Cosignatures made under one record say nothing for another with the same keys.
	rival := tt.Recovery(first.Current(), log.Tree(10))
	rival.StateRoot = trust.Hash{9}
	if _, _, err := first.Follow(cosigned(e2, 12, 40, 3), tt.Approve(rival)); !errors.Is(err, trust.ErrUnknownOrigin) {
		t.Errorf("another record's cosignatures: %v", err)
	}
}

func TestBadRecordsDoNotExtendAChain(t *testing.T) {
	chain := standard(t)
	e := chain.Current()
	mirrorsAnswer := func(r *trust.Record) trust.Answer {
		a := r.Answers[0]
		a.Cosigner = "mirror-0"
		a.Sign(r.Fence, tt.Key(a.Cosigner))
		return a
	}
	borrow := func(r *trust.Record) { // keeps the log's signature on the others' tree
		r.Answers[24].Tree = log.Tree(3)
		r.Answers[24].Sign(r.Fence, tt.Key(r.Answers[24].Cosigner))
	}
	for name, c := range map[string]struct {
		spoil func(*trust.Record)
		want  string
	}{
		"24 answers":           {func(r *trust.Record) { r.Answers = r.Answers[1:] }, "24 witnesses answered"},
		"24 and a mirror":      {func(r *trust.Record) { r.Answers[0] = mirrorsAnswer(r) }, "24 witnesses answered"},
		"an answer twice":      {func(r *trust.Record) { r.Answers[0] = r.Answers[1] }, "twice"},
		"an altered answer":    {func(r *trust.Record) { r.Answers[0].Tree = log.Tree(3) }, "not signed by it"},
		"no log signature":     {func(r *trust.Record) { r.Answers[0].LogSignature = sig.Signature{} }, "log key"},
		"the last has none":    {func(r *trust.Record) { r.Answers[24].LogSignature = sig.Signature{} }, "log key"},
		"a borrowed signature": {borrow, "log key"},
		"answers to another":   {func(r *trust.Record) { r.Fence = tt.Approve(e.Fence("another")) }, "not signed by it"},
		"two trustees' fence":  {func(r *trust.Record) { r.Fence.Signatures = r.Fence.Signatures[1:] }, "not approved"},
		"a head cut short":     {func(r *trust.Record) { r.Head = log.Tree(9) }, "0 witnesses answered"},
		"a skipped epoch":      {func(r *trust.Record) { r.Epoch = 3 }, "does not follow"},
		"the stolen log key":   {func(r *trust.Record) { r.Config.LogKey = e.Config.LogKey }, "new log key"},
		"upkeep with a root":   {func(r *trust.Record) { r.Kind = trust.Upkeep }, "upkeep holds none"},
		"an import":            {func(r *trust.Record) { r.Import = trust.Hash{1} }, "cannot import"},
		"a hole past the head": {func(r *trust.Record) { r.Lost = []trust.Hole{{First: 8, End: 16}} }, "outside the head"},
	} {
		r := tt.Recovery(e, log.Tree(10))
		c.spoil(r)
		if _, err := chain.Extend(tt.Approve(r)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestNewTrusteesCannotAppointThemselves(t *testing.T) {
	chain := standard(t)
	r := tt.Recovery(chain.Current(), log.Tree(10))
	for i := range r.Config.Trustees {
		r.Config.Trustees[i].Key = tt.Key(fmt.Sprint("usurper", i)).Public()
	}
	for i := range r.Config.Trustees {
		r.Sign(tt.Key(fmt.Sprint("usurper", i)))
	}
	r.Sign(tt.Key("trustee-0"))
	r.Sign(tt.Key("trustee-1"))
	if _, err := chain.Extend(r); !errors.Is(err, trust.ErrNotApproved) {
		t.Fatal(err)
	}
	// Once they are properly appointed, the old ones have no say.
	e2 := tt.Extend(t, chain, r).Current()
	if err := e2.CheckFence(tt.Approve(e2.Fence(""))); !errors.Is(err, trust.ErrNotApproved) {
		t.Fatal(err)
	}
}

func TestOnlyARecoveryChangesTheContext(t *testing.T) {
	chain := standard(t)
	recovery := tt.Recovery(chain.Current(), log.Tree(10))
	early := recovery.Context()
	recovery.StateRoot, recovery.Ruling.Void = trust.Hash{7}, []rules.Void{{Index: 3}}
	chain = tt.Extend(t, chain, recovery)
	routine := tt.Recovery(chain.Current(), log.Tree(20))
	upkeep := chain.Current().Draft(trust.Upkeep, routine.Head, routine.Fence, routine.Answers)
	upkeep.Config.LogKey = routine.Config.LogKey
	effects := tt.Extend(t, chain, upkeep).Effects()
	if effects[0].Context == early || effects[1].Context != early || effects[2].Context != early || effects[2].Pool != nil {
		t.Errorf("effects: %+v", effects)
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, n := range []int{40, 200, 1000} {
		e := tt.Found(b, tt.Founding(n, n*5/8, 3)).Current()
		note := cosigned(e, 9, n*5/8, 2).Bytes()
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				s, err := checkpoint.Parse(note)
				if err == nil {
					_, err = e.Verify(s)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(note)), "note-bytes")
		})
	}
}
