// Package notice is what one holder is told after a recovery, in a file that anyone
// with the trust file can check offline. docs/spec/notices.md describes it.
//
// The file holds evidence and no prose. Every statement is worked out from it by
// Verify, so none can be made that the trustees' signed roots do not bear out.
//
// This package does no I/O and reads no clock.
package notice

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	formatKind = "cadastre notice "
	// Format is the value of a notice's "format" key.
	Format = formatKind + "1"
	// FormatGivenUp is that of a notice which also tells of entries that were given up.
	FormatGivenUp = formatKind + "2"
	// FormatIndexed is that of a notice with an Index. It tells of entries that were given up if GivenUp is set.
	FormatIndexed = formatKind + "3"
	// FormatRouted is FormatIndexed with Routed, and perhaps without an Index.
	FormatRouted = formatKind + "4"
	// FormatOverwritten is FormatRouted with Overwrites, and perhaps without Routed.
	FormatOverwritten = formatKind + "5"
	// FormatSets is FormatOverwritten with Sets, and perhaps without Overwrites.
	FormatSets = formatKind + "6"
	// FormatWhole is FormatSets with Whole or Merged, and perhaps without Sets.
	FormatWhole = formatKind + "7"
	// FormatWiped is FormatWhole with Wipes, and perhaps without Whole or Merged.
	FormatWiped = formatKind + "8"
)

// A File is a notice, unchecked.
type File struct {
	Format string         `json:"format"`
	Holder entry.HolderID `json:"holder"`
	// Certificate is the recovery's, without its verdicts or their count.
	Certificate *certificate.Certificate `json:"certificate"`
	// Roster proves the holder's keys in the recovered state.
	Roster []byte `json:"roster"`
	// Entries are the holder's changes that were set aside, those that they relied on, and those of
	// other ids that Index matches, in order of index. Their proofs are to the recovery's head.
	Entries []history.Logged `json:"entries"`
	// Drafted are the indexes of those that the writer found could stand if signed again. Only releases up to 0.14.0 wrote it.
	Drafted []uint64 `json:"drafted,omitempty"`
	// Whole and Merged are those of them whose drafts have that Form.
	Whole  []uint64 `json:"whole,omitempty"`
	Merged []uint64 `json:"merged,omitempty"`
	// More says that the writer left changes out of this file, since there were too many.
	More bool `json:"more,omitempty"`
	// Moved are numbers that the writer found to have come to the holder, or left it,
	// for want of an entry that was given up. Only a notice that tells of such entries has them.
	Moved []Lookup `json:"moved,omitempty"`
	// Index is the proof that answers IndexQuery. No format before FormatIndexed has it, or GivenUp.
	Index   []byte `json:"index,omitempty"`
	GivenUp bool   `json:"given_up,omitempty"`
	// Routed proves the records of the numbers whose routing those changes had altered.
	Routed []Lookup `json:"routed,omitempty"`
	// Overwrites are the holder's changes that cost one of its AS sets an edit or a page.
	Overwrites []Overwrite `json:"overwrites,omitempty"`
	Sets       Sets        `json:"sets,omitzero"`
	// Wipes are what the holder's contacts lost by being added again.
	Wipes []Wipe `json:"wipes,omitempty"`
}

// isAboutRouting reports whether f has one of the formats in which Index and GivenUp are optional.
func (f *File) isAboutRouting() bool {
	return f.Format == FormatRouted || f.Format == FormatOverwritten || f.mayHaveSets()
}

func (f *File) mayHaveSets() bool { return f.Format == FormatSets || f.mayHaveForms() }

func (f *File) mayHaveForms() bool { return f.Format == FormatWhole || f.Format == FormatWiped }

// Marshal returns the notice's file.
func (f *File) Marshal() ([]byte, error) {
	b, err := json.Marshal(f)
	return append(b, '\n'), err
}

// Is reports whether b claims to be a notice, of any version.
func Is(b []byte) bool { return strings.HasPrefix(codec.FormatOf(b), formatKind) }

// A Notice is what a file was found to prove.
type Notice struct {
	Registry string `json:"registry"`
	// Epoch is the one that the recovery opened.
	Epoch  uint64         `json:"epoch"`
	Holder entry.HolderID `json:"holder"`
	// Exists is false for a holder whose enrolment was set aside. It then has no Handle.
	Exists bool   `json:"exists"`
	Handle string `json:"handle,omitempty"`
	// LostKeys are the contacts that this recovery, or one that it overtook, removed as stolen.
	// Keyless says that too few are left for the holder to add a key, or that it never had enough.
	LostKeys []sig.PublicKey `json:"lost_keys"`
	Keyless  bool            `json:"keyless"`
	Undone   []Undone        `json:"undone"`
	// Complete says that Undone is proven to lack no change that names the holder and was newly set aside.
	Complete bool `json:"complete"`
	// GivenUp and Moved are empty unless the notice tells of entries that were given up.
	GivenUp []GivenUp `json:"given_up,omitempty"`
	Moved   []Moved   `json:"moved,omitempty"`
	// Routing is what the changes in Undone had done to routes and delegations.
	Routing []Routing `json:"routing,omitempty"`
	// Overwritten are the AS sets that the holder must check and sign again.
	Overwritten []Overwritten `json:"overwritten,omitempty"`
	// Incomplete are those that it must replace.
	Incomplete []Incomplete `json:"incomplete,omitempty"`
	// Wiped are the roles and details that it must give again, if it still wants them.
	Wiped []Wiped `json:"wiped,omitempty"`
	// Regained are the contacts that may have more roles than the holder last saw.
	Regained []Regained `json:"regained,omitempty"`

	NotProven []string `json:"not_proven"`

	epochs []rules.Epoch
	pages  inforce.Pages
	drafts []Draft
	// recovery is the one that it tells of, and keys are the holder's after it.
	recovery *certificate.Verified
	rulings  *rules.Rulings
	keys     rules.Signatories
}

// ToSign returns the drafts that the notice offers, in the order in which to save them.
func (n *Notice) ToSign() []Draft { return n.drafts }

// Undone is a change that names the holder, and that was set aside.
type Undone struct {
	history.Item
	// Own says that a key which is still the holder's contact signed it, inside any range that it has.
	Own bool `json:"own"`
	// Again says that Notice.Again can repeat it.
	Again bool `json:"again,omitempty"`
	// Drafts are the IDs of the changes that would do it again, if the writer offered any, as releases up to 0.14.0 did.
	Drafts []entry.ID `json:"drafts,omitempty"`
}

// Verify checks a notice against the chain from a trust file.
func Verify(trusted *trust.Chain, b []byte) (*Notice, error) {
	var f File
	format := Format
	if claimed := codec.FormatOf(b); slices.Contains([]string{FormatGivenUp, FormatIndexed, FormatRouted, FormatOverwritten, FormatSets, FormatWhole, FormatWiped}, claimed) {
		format = claimed
	}
	if err := codec.VersionedJSON(b, format, &f); err != nil {
		return nil, fmt.Errorf("reading the notice: %w", err)
	}
	if f.Certificate == nil {
		return nil, errors.New("malformed notice: it has no certificate")
	}
	v, err := f.Certificate.VerifyRecord(trusted)
	if err != nil {
		return nil, err
	}
	n, err := f.Check(v)
	if err != nil {
		return nil, fmt.Errorf("the notice is not valid: %w", err)
	}
	if later := history.LatestRecovery(trusted, trusted.Current().Number); later != nil && later.Epoch > n.Epoch {
		n.NotProven = append(n.NotProven, fmt.Sprintf("What the LATER recovery, of epoch %d, set aside. These drafts can no longer be saved.", later.Epoch))
	}
	return n, nil
}

// Check is Verify for a file whose certificate is known to prove v.
func (f *File) Check(v *certificate.Verified) (*Notice, error) {
	roster, err := state.VerifyRoster(v.Record.StateRoot, f.Holder, f.Roster)
	if err != nil {
		return nil, fmt.Errorf("the holder's keys are not proven: %w", err)
	}
	keys := roster.Signatories(f.Holder)
	n := &Notice{
		Registry: v.Chain.Name(), Epoch: v.Record.Epoch, Holder: f.Holder, Exists: roster.Exists, Handle: roster.Holder.Handle(),
		LostKeys: lostKeys(Untold(v.Chain, v.Record.Epoch), roster), Keyless: roster.Exists && keys.Lacking() > 0,
		keys: keys, Undone: []Undone{}, NotProven: f.caveats(v),
	}
	checked, failures := make([]history.Item, len(f.Entries)), make([]error, len(f.Entries))
	parallel.InParts(len(f.Entries), runtime.GOMAXPROCS(0), func(_, from, to int) {
		for i := from; i < to && (i == from || failures[i-1] == nil); i++ {
			checked[i], failures[i] = f.Entries[i].Check(v.Chain, v.Record.Epoch, v.Record.Head, history.Subject{Holder: f.Holder})
		}
	})
	items := map[uint64]*history.Item{}
	for i, logged := range f.Entries {
		if i > 0 && logged.Index <= f.Entries[i-1].Index {
			return nil, fmt.Errorf("entry %d is out of order", logged.Index)
		}
		item := &checked[i]
		if failures[i] != nil {
			return nil, failures[i]
		}
		if item.Verdict == nil || item.Change == nil {
			return nil, fmt.Errorf("entry %d is not proven to be a change that was set aside", logged.Index)
		}
		items[item.Index] = item
		if slices.Contains(item.Change.Parties(), f.Holder) {
			own := slices.ContainsFunc(item.Signers, func(key sig.PublicKey) bool { return roster.Live[key].MaySpeakFor(item.Change.Op) })
			n.Undone = append(n.Undone, Undone{Item: *item, Own: own})
		}
	}
	if err := cmp.Or(n.addGivenUp(v, f), n.addRouting(v, f), n.addOverwritten(v, f), n.addWiped(v, f, roster, items)); err != nil {
		return nil, err
	}
	n.addRegained(v, roster)
	incomplete, err := n.proveComplete(v.Chain, f, items)
	if err != nil {
		return nil, err
	}
	if incomplete != "" {
		n.NotProven = slices.Insert(n.NotProven, 0, incomplete)
	}
	if len(n.Undone)+len(n.LostKeys)+len(n.GivenUp)+len(n.Overwritten)+len(n.Incomplete) == 0 {
		return nil, errors.New("it shows nothing that happened to its holder")
	}
	for i := range n.Undone { // links lead only backwards, so every item is there by now
		u := &n.Undone[i]
		u.Causes, _ = history.FindCauses(u.Verdict, func(index uint64) (*history.Item, error) { return items[index], nil })
	}
	if f.Format != FormatWiped && (f.Format == FormatWhole) != (len(f.Whole)+len(f.Merged) > 0) {
		return nil, fmt.Errorf("%q has whole or merged drafts, and no earlier format has", FormatWhole)
	}
	n.markRepeatable(v)
	return n, n.addDrafts(v, f.Drafted, f.Whole, f.Merged)
}

func (n *Notice) addDrafts(v *certificate.Verified, drafted, whole, merged []uint64) error {
	for i := range n.Undone {
		u := &n.Undone[i]
		if len(drafted) == 0 || drafted[0] != u.Index {
			continue
		}
		var form Form
		whole, form.Whole = cutFirst(whole, u.Index)
		merged, form.Merged = cutFirst(merged, u.Index)
		for _, draft := range n.redraft(v, u, form) {
			u.Drafts, n.drafts = append(u.Drafts, draft.ID()), append(n.drafts, draft)
		}
		// Otherwise a notice could ask a victim to sign its own robbery.
		if len(u.Drafts) == 0 || !u.Own && n.Holder != entry.Pool {
			break
		}
		drafted = drafted[1:]
	}
	if len(drafted) > 0 {
		return fmt.Errorf("it offers a draft of entry %d, which is not an innocent change that the holder signed", drafted[0])
	}
	if left := slices.Concat(whole, merged); len(left) > 0 {
		return fmt.Errorf("it gives a form for the draft of entry %d, and offers none", left[0])
	}
	return nil
}

// cutFirst takes index from the head of a list, and reports whether it was there.
func cutFirst(list []uint64, index uint64) (rest []uint64, found bool) {
	if len(list) == 0 || list[0] != index {
		return list, false
	}
	return list[1:], true
}

func lostKeys(recoveries []*trust.Record, roster *state.Roster) []sig.PublicKey {
	lost := []sig.PublicKey{}
	for _, recovery := range recoveries {
		for _, theft := range recovery.Ruling.Stolen {
			// No logged change can leave this floor, since none has seen the head.
			c, removed := roster.Removed[theft.Key]
			if removed && c.Floor == (entry.Stamp{Seen: recovery.Head.Size}) && !slices.Contains(lost, theft.Key) {
				lost = append(lost, theft.Key)
			}
		}
	}
	return lost
}

func (f *File) caveats(v *certificate.Verified) []string {
	lines := []string{
		"That the verdicts follow from the log. The trustees signed them, and cadastre verify --log checks a certificate's.",
		"That a ruling is just, or who was behind any key. That is the trustees' judgement.",
	}
	if len(f.Drafted) > 0 {
		lines = append(lines, "That a draft will be admitted, or is still wanted. Read it with cadastre change show before you sign.")
	}
	if len(f.Moved) > 0 {
		lines = append(lines, "That the numbers shown as MOVED had another holder before, or that no others did. Compare your receipts with cadastre holdings.")
	}
	if v.Record.GivesUp() {
		lines = append(lines, "What was in the entries that this recovery GAVE UP. Check that your recent changes are still there, and repeat your erasures.")
	}
	return lines
}
