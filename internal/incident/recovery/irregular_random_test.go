package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A sharedLog is written by turns by an honest leader and by an intruder, who can give that leader any state.
type sharedLog struct {
	market
	// shown is the leader's state, and truth the one that the log leads to.
	shown, truth *state.State
	holders      []entry.HolderID
	logged       []loggedChange
}

type loggedChange struct {
	*rules.Act
	// honest says that the leader admitted it. The others are about the true state.
	honest, irregular, failed bool
}

func ownerOf(holder int) string { return fmt.Sprint("owner", holder) }

// newSharedLog has three holders with a /24 and a second key each.
func newSharedLog(t *testing.T) *sharedLog {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	s.save(in)
	s.options, s.purpose = s.attempt("start"), audit.BeforeFence
	l := &sharedLog{market: market{revival: revival{scene: s, in: in, context: first.Chain.Current().Context}, registrar: s.Key("first registrar")}}
	l.truth = must(s.audit(t.Context())).Replay.State
	l.shown = l.truth
	l.admitted(&entry.AddNumbers{Range: must(number.Parse("240.18.0.0/22"))}, l.registrar)
	for n := range 3 {
		owner := l.Key(ownerOf(n))
		id := l.admitted(l.enrolment(fmt.Sprint("HOLDER-", n), ownerOf(n), "second"), owner, l.registrar).ID
		l.holders = append(l.holders, id)
		l.admitted(&entry.Transfer{From: entry.Pool, To: id, Range: blockOf(n)}, l.registrar, owner)
	}
	return l
}

func blockOf(n int) number.Range { return must(number.Parse(fmt.Sprintf("240.18.%d.0/24", n))) }

func (l *sharedLog) enrolment(handle string, contacts ...string) *entry.Enrol {
	op := &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, handle), LastResort: true, Setup: entry.Setup{TransferThreshold: 1, ManageThreshold: 1}}
	for _, name := range contacts {
		op.Setup.Contacts = append(op.Setup.Contacts, entry.Contact{Key: l.Key(name).Public(), Roles: entry.AllRoles})
	}
	return op
}

func (l *sharedLog) contact(holder entry.HolderID, name string) *entry.AddContact {
	return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: l.Key(name).Public(), Roles: entry.AllRoles}}
}

func setting(holder entry.HolderID, name, value string) *entry.SetFields {
	return &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(name, value)}
}

func creation(holder entry.HolderID, kind entry.Kind, block number.Range, written entry.Fields) *entry.RecordOp {
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: holder, Name: entry.Name{Kind: kind, Range: block}, Addresses: block, Fields: written}
}

// bulkyFields take more than half of a record's room.
func bulkyFields(prefix string) (written entry.Fields) {
	for n := range 3 {
		written = written.With(fmt.Sprint(prefix, "-", n), strings.Repeat("x", 6000))
	}
	return written
}

func (l *sharedLog) actOf(c *entry.Change) *rules.Act {
	return rules.NewAct(l.in.Size(), c.ID(), c, func(int) bool { return true })
}

// round logs one change and a seal. A hidden change stays out of the leader's state.
func (l *sharedLog) round(c *entry.Change, hidden bool) loggedChange {
	made := loggedChange{Act: l.actOf(c)}
	made.honest = !hidden && rules.Admit(l.shown.Begin(), made.Act, time.Now()) == nil
	truth := l.truth.Begin()
	made.irregular = rules.Irregular(truth, made.Act) != rules.Regular
	made.failed = !rules.Apply(truth, made.Act).Effect
	if l.truth = truth.Commit(); !hidden {
		shown := l.shown.Begin()
		rules.Apply(shown, made.Act)
		l.shown = shown.Commit()
	}
	l.check(l.in.Raw(c.Bytes()))
	l.show(l.shown)
	l.logged = append(l.logged, made)
	return made
}

// show seals a state, which the leader then goes on from.
func (l *sharedLog) show(s *state.State) {
	l.shown = s
	l.check(l.in.Raw(entry.Seal(s.Root())))
}

func (l *sharedLog) admitted(op entry.Op, by ...*sig.PrivateKey) loggedChange {
	l.Helper()
	c := l.signed(op, by...)
	l.check(rules.Admit(l.shown.Begin(), l.actOf(c), time.Now()))
	return l.round(c, false)
}

// examine audits as a recovery does, which checks no seals unasked, in a new directory.
func (l *sharedLog) examine(draft ruling.Draft, allowance *replay.Cost) *findings.Findings {
	l.options.Dir, l.options.Ruling, l.options.Allowance = l.TempDir(), &draft, allowance
	return must(l.audit(l.Context())).Findings
}

// randomChange is signed by the keys that make it valid, and by some of those that it may need besides.
func (l *sharedLog) randomChange(random *rand.Rand) *entry.Change {
	pick := func(words ...string) string { return words[random.IntN(len(words))] }
	block, other := blockOf(random.IntN(3)), random.IntN(3)
	holder := l.shown.Begin().Holdings(block, nil)[0].Holder
	by := keys(l.Key(ownerOf(slices.Index(l.holders, holder))))
	clerk, handle := pick("clerk0", "clerk1"), pick("HOLDER-0", "HOLDER-1", "FREE-0", "FREE-1", fmt.Sprint("NEW-", l.in.Size()))
	var op entry.Op
	switch random.IntN(14) {
	case 0:
		op, by = l.contact(entry.Pool, clerk), keys(l.registrar)
	case 1:
		op, by = &entry.RemoveContact{Holder: entry.Pool, Key: l.Key(clerk).Public()}, keys(l.registrar)
	case 2:
		op, by = &entry.SetThreshold{Holder: entry.Pool, Role: entry.RoleTransfer, Need: uint8(1 + random.IntN(2))}, keys(l.registrar)
	case 3:
		op, by = setting(entry.Pool, fields.LastResortPolicy, pick("", fields.LastResortRequired)), keys(l.registrar)
	case 4:
		enrol := l.enrolment(handle, "newcomer")
		enrol.LastResort = random.IntN(2) == 0
		op, by = enrol, keys(l.Key("newcomer"))
	case 5:
		op = setting(holder, entry.FieldHandle, handle)
	case 6:
		op = setting(holder, "name", pick("One", "Another"))
	case 7:
		op = setting(holder, routes.FieldThreshold, pick("1", "2", "2"))
	case 8:
		op = l.contact(holder, pick("second", "third"))
	case 9:
		op = &entry.RemoveContact{Holder: holder, Key: l.Key(pick("second", "third")).Public()}
	case 10:
		op, by = &entry.Transfer{From: holder, To: l.holders[other], Range: block}, append(by, l.Key(ownerOf(other)))
		if l.holders[other] == holder {
			return l.randomChange(random)
		}
	case 11:
		op = creation(holder, entry.KindHolding, block, entry.Fields{}.With("route-as1", "max-length 24"))
	case 12:
		op = creation(holder, entry.KindHolding, block, entry.Fields{}.With("country", pick("NL", "US")))
	default:
		op = creation(holder, entry.KindHolding, block, bulkyFields(pick("note", "text")).WithMergeFlag())
	}
	for _, key := range keys(l.Key("second"), l.Key("clerk0"), l.Key("clerk1"), l.registrar) {
		if random.IntN(2) == 0 && !slices.ContainsFunc(by, func(k *sig.PrivateKey) bool { return k.Public() == key.Public() }) {
			by = append(by, key)
		}
	}
	return l.signed(op, by...)
}

// writeAtRandom seals only true states unless the intruder lies.
func (l *sharedLog) writeAtRandom(random *rand.Rand, lies bool) {
	earlier := []*state.State{l.shown}
	for range 300 {
		c, dice := l.randomChange(random), random.IntN(20)
		switch {
		case lies && dice == 0:
			l.round(c, true)
		case lies && dice == 1:
			l.show(earlier[random.IntN(len(earlier))])
		case lies && dice == 2:
			stripped := *c
			stripped.Signatures = c.Signatures[:max(1, len(c.Signatures)-1)]
			l.round(&stripped, true)
			l.round(c, false)
		case dice < 6:
			l.show(l.truth)
		case dice < 10 || rules.Admit(l.shown.Begin(), l.actOf(c), time.Now()) == nil:
			l.round(c, false)
		}
		earlier = append(earlier, l.shown)
	}
	l.round(l.signed(&entry.AddNumbers{Range: number.IPv4.All()}, l.registrar, l.Key("clerk0"), l.Key("clerk1")), false) // which is wide
	l.save(l.in)
}

// underRandomRulings calls check with the findings on some random logs, each under no ruling and under some others.
func underRandomRulings(t *testing.T, check func(l *sharedLog, lies bool, draft ruling.Draft)) {
	testenv.Slow(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l, random, lies := newSharedLog(t), rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
			start := len(l.logged)
			l.writeAtRandom(random, lies)
			someIndex := func() *uint64 { return &l.logged[start+random.IntN(len(l.logged)-start)].Index }
			check(l, lies, ruling.Draft{})
			for _, key := range []string{"first registrar", "second", "clerk0"} {
				check(l, lies, ruling.Draft{
					Stolen: []ruling.DraftTheft{{Key: l.Key(key).Public(), From: someIndex()}},
					Void:   []ruling.DraftVoid{{Index: someIndex()}, {Index: someIndex()}, {Index: someIndex()}},
				})
			}
		})
	}
}

func lists(changes []findings.Change, index uint64) bool {
	return slices.ContainsFunc(changes, func(c findings.Change) bool { return c.Index == index })
}

func TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState(t *testing.T) {
	underRandomRulings(t, func(l *sharedLog, lies bool, draft ruling.Draft) {
		draft.Irregular = findings.Void
		f := l.examine(draft, nil)
		unasked := f.Ruling.Void[len(draft.Void):]
		for _, c := range l.logged {
			if c.honest && slices.ContainsFunc(unasked, func(v rules.Void) bool { return v.ID == c.ID && v.Index <= c.Index }) {
				l.Errorf("entry %d is voided unasked, and the leader admitted it: %.80s", c.Index, c.Op)
			}
			if !lies && c.irregular && f.Skipped(c.Index) == nil {
				l.Errorf("entry %d stands, and was irregular after a true seal: %.80s", c.Index, c.Op)
			}
		}
	})
}

func TestWhatNeededAnIntruderFallsOrIsListedUnderAnyRuling(t *testing.T) {
	underRandomRulings(t, func(l *sharedLog, _ bool, draft ruling.Draft) {
		for _, allowance := range []*replay.Cost{nil, {Bytes: 1 << 30}, {}} {
			f := l.examine(draft, allowance)
			for _, c := range l.logged {
				if f.Skipped(c.Index) != nil {
					continue
				}
				if (c.irregular || c.failed) && !lists(f.Irregular, c.Index) && !lists(f.Revived, c.Index) {
					l.Errorf("within %v, entry %d stands unlisted, and was irregular or a forgery: %.80s", allowance, c.Index, c.Op)
				}
				isStolen := func(theft ruling.DraftTheft) bool {
					return c.Index >= *theft.From && slices.Contains(c.Signers, theft.Key)
				}
				if listed := f.Reviewed(c.Index); slices.ContainsFunc(draft.Stolen, isStolen) && (listed == nil || !listed.StolenApproval) {
					l.Errorf("entry %d stands unlisted, and a stolen key signed it: %.80s", c.Index, c.Op)
				}
			}
		}
	})
}
