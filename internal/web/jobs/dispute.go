package jobs

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

type DisputeRequest struct {
	Asked
	Holder  string   `json:"holder"`
	NotMine []string `json:"notMine,omitempty"`
	Mine    []string `json:"mine,omitempty"`
	Stolen  []Theft  `json:"stolen,omitempty"`
	Note    string   `json:"note,omitempty"`
}

type Theft struct {
	Key  string `json:"key"`
	From string `json:"from"`
}

func (d *Desk) draftDispute(ctx context.Context, r DisputeRequest) (Drafted, error) {
	dr, err := d.drafter(ctx, r.Asked)
	if err != nil {
		return Drafted{}, err
	}
	index := func(text string) uint64 {
		n, err := strconv.ParseUint(text, 10, 62)
		if err != nil {
			dr.Fail(fmt.Errorf("%.40q is not the index of an entry", text))
		}
		return n
	}
	statement := dispute.New(d.client.Chain().Current(), entry.Pool)
	for _, text := range r.NotMine {
		statement.NotMine = append(statement.NotMine, dispute.Entry{Index: index(text)})
	}
	for _, text := range r.Mine {
		statement.Mine = append(statement.Mine, dispute.Entry{Index: index(text)})
	}
	for _, theft := range r.Stolen {
		statement.Stolen = append(statement.Stolen, dispute.Theft{Key: publicKey(dr, theft.Key), From: index(theft.From)})
	}
	statement.Note = r.Note
	if err := statement.CheckUnsigned(); err != nil {
		dr.Fail(fmt.Errorf("no dispute was drafted, since %w", err))
	}
	if dr.Err != nil {
		return Drafted{}, dr.Err
	}
	made := &draft{dispute: statement}
	changes, err := drafter.LookUpDispute(ctx, d.client, statement, r.Holder)
	if bridge.KindOf(err) == bridge.Unreachable && d.fillFromList(made, r.Holder) {
		changes, err = nil, nil
	}
	if err != nil {
		return Drafted{}, err
	}
	for _, c := range changes {
		made.disputed = append(made.disputed, watch.Event{Says: c.Op.String(), Headline: headline.Of(c.Op), Parties: c.Parties(), Signers: signers.Of(c)})
	}
	for i, e := range statement.Mine {
		covers := func(theft dispute.Theft) bool {
			return theft.From <= e.Index && slices.Contains(made.disputed[len(statement.NotMine)+i].Signers, theft.Key)
		}
		if !slices.ContainsFunc(statement.Stolen, covers) {
			return Drafted{}, fmt.Errorf("entry %d was not signed by a key that you marked as stolen, from its theft on, so nothing disowns it: leave it out", e.Index)
		}
	}
	return d.put(made), nil
}

// fillFromList completes a dispute from the list of changes, if that has all its entries. The replicas may well be stopped when one is needed.
func (d *Desk) fillFromList(made *draft, holder string) bool {
	id, err := entry.ParseHash(state.HolderName(holder))
	var disputed []watch.Event
	for _, entries := range [][]dispute.Entry{made.dispute.NotMine, made.dispute.Mine} {
		for i := range entries {
			e, isListed := d.listed(entries[i].Index)
			if !isListed || !slices.Contains(e.Parties, id) {
				return false
			}
			entries[i].ID, disputed = e.ID, append(disputed, e)
		}
	}
	made.dispute.Holder, made.disputed, made.isFromMirrors = id, disputed, true
	return err == nil
}

func (d *Desk) reviewDispute(ctx context.Context, of *draft, signer *sig.PublicKey) (Review, error) {
	statement, known := of.dispute, d.holders(ctx)
	known.isOffline = of.isFromMirrors
	name := known.name(statement.Holder)
	effect := newEffect("A statement by " + name + " for the trustees. It changes nothing until they rule on it.")
	for _, theft := range statement.Stolen {
		effect.add("Stolen key", fmt.Sprintf("%s: all that it signed from entry %d on, but for what is listed as mine", theft.Key, theft.From))
	}
	for i, e := range slices.Concat(statement.NotMine, statement.Mine) {
		label := "Not mine"
		if i >= len(statement.NotMine) {
			label = "Mine"
		}
		logged := of.disputed[i]
		effect.add(label, headline.WithNames(fmt.Sprintf("Entry %d: %s\n%s", e.Index, logged.Headline, logged.Says), logged.Parties, known.handle))
	}
	if statement.Note != "" {
		effect.add("Note", statement.Note)
	}
	r := Review{Kind: "dispute", Title: "A dispute by " + name, Effects: []Effect{effect}, Signed: []SignedBy{}, Missing: []string{}}
	// The thief may have removed the holder's own keys, so any key may sign, and the log tells whether it counts.
	actsFor := func(key sig.PublicKey) string {
		if contact := known.get(statement.Holder).Contact(key); contact.Live {
			return fmt.Sprintf("a contact of %s (%s)", name, contact.Roles.Within(contact.Range))
		}
		if of.isFromMirrors {
			return "not looked up, since no replica answers, and counts only if it was a contact before the first of these entries"
		}
		return "no contact of " + name + " now, and counts only if it was one before the first of these entries"
	}
	for _, s := range statement.Signatures {
		r.Signed = append(r.Signed, SignedBy{s.Key.String(), actsFor(s.Key)})
	}
	if len(r.Signed) == 0 {
		r.Missing = append(r.Missing, "A key that was a contact before the first of these entries, if possible one with the manage role that was not stolen")
	}
	if signer != nil {
		r.CanSign, r.SignerNote = true, sentence("this key is "+actsFor(*signer))
	}
	return r, known.err
}
