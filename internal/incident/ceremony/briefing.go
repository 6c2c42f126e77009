package ceremony

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// The limits keep a draft small, since it goes to each trustee and back while writes are stopped, and its description short enough to read.
// They are in bytes, since an intruder chooses how long a verdict, a change or a holder's proof is.
const (
	maxVerdictBytes = 5 << 19
	maxChangeBytes  = 256 << 10
	maxProofBytes   = 256 << 10
	// MaxBriefed is the most that Brief encodes, whatever the log holds.
	MaxBriefed = maxVerdictBytes + maxChangeBytes + entry.MaxSize + maxProofBytes

	maxBriefedVerdicts = 50_000
	shownHolders       = 30
	shownCauses        = 10
)

// A briefing travels with a recovery's draft, and tells a trustee who is offline
// what the record's two roots stand for. It is checked against them, so whoever
// drafts can leave things out of it, but can make up nothing.
type briefing struct {
	// Verdicts is the whole quarantine in its binary form. If that is too long, there is only Count.
	Verdicts []byte `json:"verdicts,omitempty"`
	Count    int    `json:"count"`
	// Changes are entries that have a verdict, root causes first.
	Changes [][]byte `json:"changes"`
	// Holders has a state proof for each party to those changes.
	Holders map[entry.HolderID][]byte `json:"holders"`
	// Order and MoreOrders are changes that give members new keys, and Members has a state proof for each of them.
	Order      []byte                    `json:"order,omitempty"`
	MoreOrders [][]byte                  `json:"more_orders,omitempty"`
	Members    map[entry.HolderID][]byte `json:"members,omitempty"`
}

func holderQuery(id entry.HolderID) state.Query {
	return state.Query{Kind: state.QueryHolder, Holder: id, Limit: 1}
}

// Brief returns a record's Briefing. quarantine has count verdicts, or is cut
// short. read returns an entry of the log, and recovered is the record's state.
func Brief(quarantine verdict.List, count int, read func(index uint64) []byte, recovered *state.State) ([]byte, error) {
	b := briefing{Count: count, Holders: map[entry.HolderID][]byte{}}
	if len(quarantine) < count || count > maxBriefedVerdicts {
		return json.Marshal(b)
	}
	if b.Verdicts = quarantine.Append(nil); len(b.Verdicts) > maxVerdictBytes {
		b.Verdicts = nil
		return json.Marshal(b)
	}
	room := maxChangeBytes
	var undone []undoneChange
	for _, dependent := range []bool{false, true} { // root causes get the room first
		for _, v := range quarantine {
			if (v.Class == verdict.Dependent) != dependent || room <= 0 {
				continue
			}
			logged := slices.Clone(read(v.Index))
			change, err := entry.ParseChange(logged)
			if err != nil || v.IsJunk() {
				room -= 1 << 10 // junk is not shown, but reading it takes time
				continue
			}
			b.Changes = append(b.Changes, logged)
			room -= len(logged)
			undone = append(undone, undoneChange{change, &v})
		}
	}
	room = maxProofBytes
	for _, id := range namedHolders(undone) {
		// A holder without a proof is shown by its identity.
		if proof := recovered.AppendProof(nil, holderQuery(id)); b.Holders[id] == nil && len(proof) <= room {
			b.Holders[id], room = proof, room-len(proof)
		}
	}
	return json.Marshal(b)
}

// describeBriefing checks a recovery's Briefing, and puts it in plain words.
func describeBriefing(record *trust.Record) (string, error) {
	if record.QuarantineRoot == (verdict.List{}).Root() {
		return "It sets aside no change.\n", nil
	}
	if record.Briefing == nil {
		return "It sets changes aside, and this copy does not say which. The audit's report does.\n", nil
	}
	var b briefing
	if err := json.Unmarshal(record.Briefing, &b); err != nil {
		return "", err
	}
	if b.Verdicts == nil {
		return fmt.Sprintf("It sets aside %d entries, on the drafter's word: that is too many to check here. The audit's report has them.\n", b.Count), nil
	}
	quarantine, err := verdict.ParseList(b.Verdicts)
	if err != nil || quarantine.Root() != record.QuarantineRoot {
		return "", errors.New("its verdicts do not have the record's quarantine root")
	}
	undone, err := b.match(quarantine)
	if err != nil {
		return "", err
	}
	handles, err := b.handles(record.StateRoot, undone)
	if err != nil {
		return "", err
	}
	return describeCounts(quarantine) + describeCauses(undone, handles) + describeHolders(undone, len(quarantine), handles), nil
}

// An undoneChange is a change and its verdict.
type undoneChange struct {
	*entry.Change
	verdict *verdict.Verdict
}

// match pairs each change with the verdict that names its ID.
func (b *briefing) match(quarantine verdict.List) (undone []undoneChange, err error) {
	unmatched := map[entry.ID][]*verdict.Verdict{} // a replayed change has several
	for i := range quarantine {
		unmatched[quarantine[i].ID] = append(unmatched[quarantine[i].ID], &quarantine[i])
	}
	for _, logged := range b.Changes {
		change, err := entry.ParseChange(logged)
		if err != nil {
			return nil, err
		}
		verdicts := unmatched[change.ID()]
		if len(verdicts) == 0 {
			return nil, fmt.Errorf("change %s has no verdict", change.ID())
		}
		undone = append(undone, undoneChange{change, verdicts[0]})
		unmatched[change.ID()] = verdicts[1:]
	}
	return undone, nil
}

type handles map[entry.HolderID]string

func (h handles) of(id entry.HolderID) string {
	if handle, ok := h[id]; ok {
		return fmt.Sprintf("%q", handle)
	}
	return "holder " + id.Short()
}

func (b *briefing) handles(stateRoot trust.Hash, undone []undoneChange) (handles, error) {
	names := handles{}
	for _, u := range undone {
		// A holder whose enrolment fell is not in the state.
		if enrol, ok := u.Op.(*entry.Enrol); ok {
			names[u.ID()] = enrol.Fields.Map()[entry.FieldHandle]
		}
	}
	for id, proof := range b.Holders {
		answer, err := state.Verify(stateRoot, holderQuery(id), proof)
		if err != nil {
			return nil, fmt.Errorf("holder %s: %w", id.Short(), err)
		}
		if answer.Holder != nil {
			names[id] = answer.Holder.Handle
		}
	}
	return names, nil
}

func describeCounts(quarantine verdict.List) string {
	counts := map[verdict.Class]int{}
	for _, v := range quarantine {
		counts[v.Class]++
	}
	var parts []string
	for _, class := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[class], class))
	}
	return fmt.Sprintf("It sets aside %d entries, with those of earlier recoveries: %s.\n", len(quarantine), strings.Join(parts, ", "))
}

// newestCauses are the root causes to show, since older ones may be of earlier incidents.
func newestCauses(undone []undoneChange) (causes []undoneChange, more int) {
	causes = slices.DeleteFunc(slices.Clone(undone), func(u undoneChange) bool { return u.verdict.Class == verdict.Dependent })
	more = max(0, len(causes)-shownCauses)
	return causes[more:], more
}

// rankHolders lists the parties to some changes, those with the most first.
func rankHolders(undone []undoneChange) (ids []entry.HolderID, counts map[entry.HolderID]int) {
	counts = map[entry.HolderID]int{}
	for _, u := range undone {
		for _, id := range u.Parties() {
			if counts[id]++; counts[id] == 1 {
				ids = append(ids, id)
			}
		}
	}
	slices.SortStableFunc(ids, func(a, b entry.HolderID) int { return cmp.Compare(counts[b], counts[a]) })
	return ids, counts
}

// namedHolders are those whose handles a description shows.
func namedHolders(undone []undoneChange) []entry.HolderID {
	ids, _ := rankHolders(undone)
	ids = ids[:min(len(ids), shownHolders)]
	causes, _ := newestCauses(undone)
	for _, u := range causes {
		ids = append(ids, u.Parties()...)
	}
	return ids
}

func describeCauses(undone []undoneChange, names handles) string {
	causes, more := newestCauses(undone)
	var text strings.Builder
	if more > 0 {
		fmt.Fprintf(&text, "  %d earlier root causes, and:\n", more)
	}
	for _, u := range causes {
		var parties []string
		for _, id := range u.Parties() {
			parties = append(parties, names.of(id))
		}
		fmt.Fprintf(&text, "  entry %d, %s, for %s: %.200q\n", u.verdict.Index, u.verdict.Class, strings.Join(parties, " and "), u.Op.String())
	}
	return text.String()
}

func describeHolders(undone []undoneChange, total int, names handles) string {
	ids, counts := rankHolders(undone)
	var text strings.Builder
	fmt.Fprintf(&text, "The %d of the %d that this copy shows are changes of %d holders:\n", len(undone), total, len(ids))
	for _, id := range ids[:min(len(ids), shownHolders)] {
		fmt.Fprintf(&text, "  %6d  %s\n", counts[id], names.of(id))
	}
	if more := len(ids) - shownHolders; more > 0 {
		fmt.Fprintf(&text, "  and %d more\n", more)
	}
	return text.String()
}
