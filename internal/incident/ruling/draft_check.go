package ruling

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// refuseOpenRanges refuses a well-formed ruling in which a range lacks "first", which would read as entry 0.
func refuseOpenRanges(file []byte) error {
	type start struct{ First *uint64 }
	var given struct {
		VoidIrregular *start                    `json:"void_irregular"`
		GiveUp        struct{ Entries []start } `json:"give_up"`
	}
	if err := json.Unmarshal(file[max(0, bytes.IndexByte(file, '{')):], &given); err != nil {
		return err
	}
	if given.VoidIrregular != nil && given.VoidIrregular.First == nil || slices.Contains(given.GiveUp.Entries, start{}) {
		return errors.New(`a range of entries needs both "first" and "end"`)
	}
	return nil
}

// CheckIndexes refuses an index that cannot be what the ruling's author meant. resolved is what Resolve made of the draft.
func (d *Draft) CheckIndexes(tree *stitch.Tree, resolved rules.Ruling) error {
	for i, theft := range d.Stolen {
		if err := cmp.Or(checkTheft(theft, tree), d.checkRepeats(theft)); err != nil {
			return err
		}
		if left := d.disownedAndLeft(&theft, resolved.Stolen[i].From); len(left) > 0 {
			return fmt.Errorf(`the theft of %s now begins after entry %d, which its holder disowned: move that from "disowned" to "void", or take it out`, theft.Key, left[0])
		}
	}
	if i := slices.IndexFunc(d.Revive, func(index uint64) bool { return index >= tree.Size() }); i >= 0 {
		return fmt.Errorf(`the ruling revives entry %d, and the log has only %d: check "revive" against the findings`, d.Revive[i], tree.Size())
	}
	if d.VoidIrregular != nil {
		if err := d.VoidIrregular.Check(tree.Size()); err != nil {
			return fmt.Errorf(`the ruling's "void_irregular": %w`, err)
		}
	}
	return nil
}

// checkRepeats refuses an exception that another item on the same key undoes. The trustees would be told that it stands.
func (d *Draft) checkRepeats(theft DraftTheft) error {
	for _, other := range d.Stolen {
		if other.Key != theft.Key || slices.Equal(other.Except, theft.Except) {
			continue
		}
		for _, index := range theft.Except {
			if (other.From == nil || index >= *other.From) && !slices.Contains(other.Except, index) {
				return fmt.Errorf("the ruling excepts entry %d from the theft of %s, and names that key again without the exception: name it once", index, theft.Key)
			}
		}
	}
	return nil
}

func checkTheft(theft DraftTheft, tree *stitch.Tree) error {
	if theft.From != nil && *theft.From > tree.Size() {
		return fmt.Errorf("the ruling has %s stolen from entry %d, and the log has only %d: that would void nothing",
			theft.Key, *theft.From, tree.Size())
	}
	if i := slices.IndexFunc(theft.Genuine, func(index uint64) bool { return theft.From == nil || index >= *theft.From }); i >= 0 {
		return fmt.Errorf(`the theft of %s may now cover entry %d, which was found genuine: move that from "genuine" to "except", or take it out`, theft.Key, theft.Genuine[i])
	}
	reader := tree.NewReader()
	for _, index := range theft.Except {
		b := reader.Entry(index)
		if b == nil && index < tree.Size() {
			continue // it is lost, which the findings say
		}
		change, err := entry.ParseChange(b)
		if err != nil || !slices.Contains(signers.Of(change), theft.Key) {
			return fmt.Errorf("the ruling excepts entry %d from the theft of %s, and that key signed no change there: check the index against the findings", index, theft.Key)
		}
		if theft.From != nil && index < *theft.From {
			return fmt.Errorf("the ruling excepts entry %d from the theft of %s, which only begins at entry %d: check both",
				index, theft.Key, *theft.From)
		}
	}
	return nil
}

// RefuseUndoneExceptions refuses a ruling that undoes, without naming it, a change which an earlier recovery excepted
// from the theft of the same key. Each ruling's theft counts by itself, and a file does not show whether an exception was forgotten.
func RefuseUndoneExceptions(epochs []rules.Epoch, f *findings.Findings, certified *verdict.Store) *findings.Refusal {
	for _, theft := range f.Ruling.Stolen {
		earlier := certified.Finder()
		var undone []uint64
		for _, index := range certifiedExceptions(epochs, theft.Key) {
			if index < theft.From || slices.Contains(theft.Except, index) || slices.ContainsFunc(f.Ruling.Void, func(v rules.Void) bool { return v.Index == index }) {
				continue
			}
			if c := f.Skipped(index); c != nil && !c.IsAsIn(earlier) {
				undone = append(undone, index)
			}
		}
		if len(undone) > 0 {
			return &findings.Refusal{
				Cause:  findings.UnmatchedRuling,
				Reason: fmt.Sprintf("the theft of %s undoes entry %d, which an earlier recovery certified as genuine", theft.Key, undone[0]),
				WayOn:  fmt.Sprintf(`Name each of the entries %v under that key's "except" if it is to stand, or under "void" if it is to fall.`, undone),
			}
		}
	}
	return nil
}

// RefuseUnknownKeys refuses a ruling on a key that the log never names. It is most
// likely mistyped, and the key that was stolen would go on writing.
func (d *Draft) RefuseUnknownKeys(chain *trust.Chain, r *replay.Result) *findings.Refusal {
	var stolen []rules.Theft
	for _, theft := range d.Stolen {
		stolen = append(stolen, rules.Theft{Key: theft.Key})
	}
	// A removed contact leaves a tombstone for ever.
	holders, former := r.State.HoldersOf(stolen), r.State.FormerHoldersOf(stolen)
	for _, theft := range d.Stolen {
		// An identity is a hash, so nobody has it as a key, though anybody can list it among its contacts.
		if holder, isHolder := r.State.Holder(entry.HolderID(theft.Key)); isHolder {
			return &findings.Refusal{
				Cause:  findings.UnmatchedRuling,
				Reason: fmt.Sprintf("the ruling names %s as stolen, which is no key, but the identity of the holder %.80q", theft.Key, holder.Handle()),
				WayOn:  fmt.Sprintf("Name the key in its place, which `cadastre explain key:holder:%s` shows.", theft.Key),
			}
		}
		wasContact := len(holders[theft.Key])+len(former[theft.Key]) > 0
		if !theft.Unused && !wasContact && !heldARole(chain, theft.Key) && !namedInRemarksOrVerdicts(r, theft.Key) {
			return &findings.Refusal{
				Cause: findings.UnmatchedRuling, Reason: fmt.Sprintf("the ruling names %s as stolen, and the log never names this key", theft.Key),
				WayOn: `Check it against the holder's contacts and the signers in ` + workdir.FindingsFile + `. To bar a key that was stolen before it was ever used, add "unused": true to its item.`,
			}
		}
	}
	return nil
}

// heldARole reports whether key is in any epoch's record.
func heldARole(chain *trust.Chain, key sig.PublicKey) bool {
	for _, e := range chain.Epochs() {
		if e.Config.RoleOf(key) != "" || slices.ContainsFunc(e.Record.Ruling.Stolen, func(t rules.Theft) bool { return t.Key == key }) {
			return true
		}
	}
	return false
}

// namedInRemarksOrVerdicts finds a key that signed, or was to be added by, a change
// that the ruling or the rules did not let stand as it was.
func namedInRemarksOrVerdicts(r *replay.Result, key sig.PublicKey) bool {
	names := func(a replay.Action) bool {
		return slices.Contains(a.Signers, key) || a.Change != nil && slices.Contains(keysIn(a.Change), key)
	}
	for line := range r.Ledger.Lines(0) {
		if names(line.Action()) {
			return true
		}
	}
	for remark := range r.Remarks(0) {
		if names(remark.Action()) {
			return true
		}
	}
	return false
}

// keysIn returns the keys in whose names a change is signed, and those that it names as contacts.
func keysIn(change *entry.Change) (keys []sig.PublicKey) {
	for _, signature := range change.Signatures {
		keys = append(keys, signature.Key)
	}
	switch op := change.Op.(type) {
	case *entry.Enrol:
		for _, contact := range op.Setup.Contacts {
			keys = append(keys, contact.Key)
		}
	case *entry.AddContact:
		keys = append(keys, op.Contact.Key)
	case *entry.RemoveContact:
		keys = append(keys, op.Key)
	case *entry.SetRole:
		keys = append(keys, op.Key)
	case *entry.SetDetails:
		keys = append(keys, op.Key)
	case *entry.BindKeys:
		for _, binding := range op.Bindings {
			keys = append(keys, binding.Key)
		}
	}
	return keys
}
