package leads

import (
	"context"
	"errors"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// maxTransfers bounds a search's memory, at about 1 KB each.
const maxTransfers = 1 << 20

var errTooMany = errors.New("too many transfers")

// A market is the standing transfers among which a thief is followed.
type market struct {
	c     explain.Case
	s     *state.State
	log   explain.Log
	known *suspects

	transfers []*deal // in the log's order
	stoppedAt uint64
}

// A deal is a transfer, or an enrolment if Transfer is nil.
type deal struct {
	*entry.Transfer
	index  uint64
	change *entry.Change
	// signers checks the signatures, which few deals come to need.
	signers func() []sig.PublicKey
}

// readGainsBefore reads the suspects' earlier purchases, since stolen keys may have been used long before the first forgery.
// A buyer signs, so that takes only the chunks with a suspect's signature.
func (m *market) readGainsBefore(ctx context.Context, end uint64) error {
	var keys []sig.PublicKey
	buyers := map[entry.HolderID]bool{}
	for id, link := range m.known.links {
		if link.IsSuspect() {
			keys, buyers[id] = append(keys, explain.EveryKey(m.s, id)...), true
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return m.read(ctx, stitch.Span{End: end}, explain.SignedByAny(keys), func(t *entry.Transfer) bool { return t != nil && buyers[t.To] })
}

func (m *market) readFrom(ctx context.Context, first uint64) error {
	return m.read(ctx, stitch.Span{First: first, End: m.c.Head.Size}, func(mentions.Note) bool { return true }, func(*entry.Transfer) bool { return true })
}

func (m *market) read(ctx context.Context, span stitch.Span, may func(mentions.Note) bool, wanted func(*entry.Transfer) bool) error {
	if m.stoppedAt > 0 || span.First >= span.End {
		return nil
	}
	pick := func(deals []*deal, index uint64, b []byte) []*deal {
		if code := entry.CodeOf(b); code != entry.CodeTransfer && code != entry.CodeEnrol {
			return deals
		}
		change, err := entry.ParseChange(slices.Clone(b))
		if err != nil {
			return deals
		}
		transfer, _ := change.Op.(*entry.Transfer)
		if !wanted(transfer) {
			return deals
		}
		return append(deals, &deal{transfer, index, change, sync.OnceValue(func() []sig.PublicKey { return signers.Of(change) })})
	}
	verdictAt := m.c.VerdictFinder()
	err := explain.Search(ctx, m.c, m.log, span, may, pick, func(deals []*deal) error {
		for _, d := range deals {
			switch v := verdictAt(d.index); {
			case v != nil && !v.Partly():
			case len(m.transfers) == maxTransfers:
				m.stoppedAt = d.index
				return errTooMany
			case d.Transfer != nil:
				m.transfers = append(m.transfers, d)
			default:
				m.addEnrolment(d)
			}
		}
		return nil
	})
	if errors.Is(err, errTooMany) {
		return nil
	}
	return err
}

func (m *market) addEnrolment(d *deal) {
	for _, key := range d.doubtedBy(m.known) {
		m.known.link(d.change.ID(), Enrolled)
		m.known.keys[key].enrolments = append(m.known.keys[key].enrolments, d.index)
	}
}

// doubtedBy returns the deal's signers that may have been in a thief's hands.
func (d *deal) doubtedBy(known *suspects) (keys []sig.PublicKey) {
	for _, signature := range d.change.Signatures {
		if known.doubts(signature.Key, d.index) && slices.Contains(d.signers(), signature.Key) {
			keys = append(keys, signature.Key)
		}
	}
	return keys
}

// trace links the holders through which numbers went to a suspect or came from one. It returns the transfers
// that are leads: all that a suspect or a possible front got, and those by a suspect key.
// Only the numbers lead on to a further holder, and not its other trade, or every member would be linked.
func (m *market) trace() (leads []*deal) {
	passedOn := trail{}
	for _, t := range slices.Backward(m.transfers) {
		if m.known.links[t.To].IsSuspect() || t.To != entry.Pool && passedOn.of(t.To).Overlaps(t.Range) {
			m.known.link(t.To, Upstream)
			passedOn.of(t.From).Add(t.Range)
		}
	}
	received, fronts := trail{}, map[entry.HolderID]bool{}
	for _, t := range m.transfers {
		if m.known.links[t.From].IsSuspect() || received.of(t.From).Overlaps(t.Range) {
			m.known.link(t.To, Downstream)
			received.of(t.To).Add(t.Range)
		}
	}
	for id := range m.known.links {
		fronts[id] = true
	}
	for _, t := range m.transfers {
		bySuspectKey := len(t.doubtedBy(m.known)) > 0 && t.To != entry.Pool
		if bySuspectKey {
			m.known.link(t.To, SuspectKey)
		}
		if bySuspectKey || fronts[t.To] {
			leads = append(leads, t)
		}
	}
	return leads
}

// A trail has, for each holder, the numbers that are being followed through it.
type trail map[entry.HolderID]*explain.RangeSet

func (t trail) of(id entry.HolderID) *explain.RangeSet {
	if t[id] == nil {
		t[id] = new(explain.RangeSet)
	}
	return t[id]
}
