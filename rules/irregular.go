package rules

import (
	"cmp"
	"fmt"
	"regexp"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// An irregular change is valid, and admission would have refused it for a reason
// that protects others than its signers. Whoever has the log key can log one.
//
// These conditions are not part of validity, because a ruling on the registrar's
// key would then void every innocent sale that it approved. A replay reports the
// changes that meet them, and the trustees decide. Admit uses the same functions.

// Irregularity is the first condition that an irregular change meets. The values
// are part of a saved replay's format.
type Irregularity uint8

// The irregularities.
const (
	Regular         Irregularity = 0
	BadHandle       Irregularity = 1
	TakenHandle     Irregularity = 2
	Unapproved      Irregularity = 3
	TooManyContacts Irregularity = 4
	TooMuchEvidence Irregularity = 5
	PartOfName      Irregularity = 6
	Crowded         Irregularity = 7
	TooLarge        Irregularity = 8
	// Lapsed needs the witnesses' times, so an audit finds it and no replay does.
	Lapsed Irregularity = 9
	// TooManyParts holds from version 4 of the rules. Honest leaders logged such changes before.
	TooManyParts Irregularity = 10
	// SwellsAnswers is found after a replay, and only in a state that shows it (irregular_paths.go).
	SwellsAnswers Irregularity = 11
	// BreaksCustody concerns only the marks of a custodian, which no earlier release wrote (custody.go).
	BreaksCustody Irregularity = 12
	// These hold from version 5 of the rules (irregular_keys.go).
	UnapprovedFact Irregularity = 13
	TooFewKeys     Irregularity = 14
	BreaksPolicy   Irregularity = 15
	// FalseClaim does too, and is found after a replay (irregular_facts.go).
	FalseClaim Irregularity = 16
	// LateOrder is found after a replay, among the orders (late_orders.go).
	LateOrder Irregularity = 17
	// Undated is a transfer that may be Lapsed, for all that the witnesses show.
	Undated Irregularity = 18
	// EndsUnseen is a set change of which EndsUnseenList is true. Its signers may have meant it, so the trustees decide on each.
	EndsUnseen Irregularity = 19
	// TakesCustody is an order that gives a custodian a holder which is not in its custody (custody.go).
	TakesCustody Irregularity = 20
)

var irregularities = [...]struct{ name, meaning string }{
	Regular:         {"regular", "an honest leader could have logged it"},
	BadHandle:       {"bad-handle", "its handle is not well formed"},
	TakenHandle:     {"taken-handle", "another holder has its handle"},
	Unapproved:      {"unapproved", "no key of the registrar approved it"},
	TooManyContacts: {"too-many-contacts", fmt.Sprintf("it leaves a holder with more than %d contacts", MaxContacts)},
	TooMuchEvidence: {"too-much-evidence", fmt.Sprintf("it leaves more than %d documents on one holding", MaxEvidence)},
	PartOfName:      {"part-of-name", "it starts a record at only part of its name, which swells other holders' answers"},
	Crowded:         {"crowded", fmt.Sprintf("%d other records have the same smallest covering prefix", MaxCrowd)},
	TooLarge:        {"too-large", fmt.Sprintf("it leaves more than %d bytes of fields on one object", MaxTable)},
	Lapsed:          {"lapsed", "the witnesses do not show it until after it had lapsed"},
	TooManyParts:    {"too-many-parts", fmt.Sprintf("it grows the parts of one record past %d bytes together, which swells other holders' answers", MaxRecord)},
	SwellsAnswers:   {"swells-answers", "it grows the records that one answer must show past their limit, so that lookups there can fail"},
	BreaksCustody:   {"breaks-custody", "it fakes or hides a custody, or gives a custodial holder a key that no registrar approved"},
	UnapprovedFact:  {"unapproved-fact", "it changes the registry's facts about a holder or a holding, and no key of the registrar approved it"},
	TooFewKeys:      {"too-few-keys", "fewer of the holder's keys signed it than the holder demands"},
	BreaksPolicy:    {"breaks-policy", "too few of the registrar's keys approved it, or it enrols a holder without the last resort that the registry requires"},
	FalseClaim:      {"false-claim", "it gives numbers a country, status or date that is not the registry's, and no key of the registrar approved it"},
	LateOrder:       {"late-order", "it is an order that undoes one which the trustees drafted later"},
	TakesCustody:    {"takes-custody", "it is an order that gives a holder which signs for itself to the custodian, or any holder to a former one"},
	Undated:         {"undated", "its expiry has passed, and too few witnesses show when it was logged"},
	EndsUnseen:      {"ends-unseen-list", "it replaces or ends an AS set, and so undoes a change that was saved after it was drafted"},
}

// IsVoidedByStretch reports whether a ruling's VoidIrregular takes changes of this kind.
// It cannot take those that are found only once the replay is over.
func (i Irregularity) IsVoidedByStretch() bool {
	return i != Lapsed && i != Undated && i != SwellsAnswers && i != FalseClaim && i != LateOrder && i != TakesCustody && i != EndsUnseen
}

func (i Irregularity) String() string {
	if int(i) >= len(irregularities) {
		return fmt.Sprintf("irregularity %d", uint8(i))
	}
	return irregularities[i].name
}

// Meaning says in plain words what is irregular about a change.
func (i Irregularity) Meaning() string {
	if int(i) >= len(irregularities) {
		return i.String()
	}
	return irregularities[i].meaning
}

// MarshalText writes the irregularity's name.
func (i Irregularity) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// UnmarshalText reads an irregularity's name.
func (i *Irregularity) UnmarshalText(text []byte) error {
	for n, known := range irregularities {
		if known.name == string(text) {
			*i = Irregularity(n)
			return nil
		}
	}
	return fmt.Errorf("unknown irregularity %.40q", text)
}

// Irregular says how a would be irregular if it were applied to d. A change that
// would have no effect is regular, and so is an order, which is the trustees' own
// act. Unless a is a record change, Irregular reads no record.
func Irregular(d Directory, a *Act) Irregularity {
	if IsSetChange(d.Meta(), a.Op) {
		return IrregularSet(readOnly(d, a), keyringOf(d), d, a)
	}
	if op, ok := a.Op.(*entry.RecordOp); ok {
		return irregularInState(d, a, op)
	}
	// Nearly every change is cleared by a look-up or two, without being tried.
	found, mayOutgrow := irregularIfApplied(d, a)
	if found == Regular && isIrregularCustody(d, a) {
		found = BreaksCustody
	}
	lacking := irregularKeys(d, a)
	if found == Regular && lacking == Regular && !mayOutgrow {
		return Regular
	}
	t := &trial{Reader: d, act: a}
	out := ApplyUpper(t, a)
	if !out.Effect || out.Order {
		return Regular
	}
	return cmp.Or(found, t.outgrown, lacking)
}

// irregularIfApplied checks what can be told without applying a. It also reports
// whether a might leave a holder's fields or a holding's evidence past their limit.
func irregularIfApplied(d Directory, a *Act) (found Irregularity, mayOutgrow bool) {
	switch op := a.Op.(type) {
	case *entry.Enrol:
		handle, _ := fieldIn(op.Fields, entry.FieldHandle)
		found = irregularHandle(d, a, a.ID, handle)
		if found == Regular && len(op.Setup.Contacts) > MaxContacts {
			found = TooManyContacts
		}
		return found, mayOutgrowTable(0, op.Fields)
	case *entry.SetFields:
		if handle, named := fieldIn(op.Fields, entry.FieldHandle); named {
			found = irregularHandle(d, a, op.Holder, handle)
		}
		holder, _ := d.Holder(op.Holder)
		return found, mayOutgrowTable(len(holder.Fields), op.Fields)
	case *entry.AddContact:
		if hasNoRoom(d, op.Holder, op.Contact.Key) {
			return TooManyContacts, false
		}
	case *entry.Transfer:
		if !approved(d, a) {
			return Unapproved, false
		}
	case *entry.AddEvidence:
		return Regular, true
	}
	return Regular, false
}

// NeedsApproval reports whether op takes a registrar's signature, unless it is an order.
func NeedsApproval(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.Enrol, *entry.Transfer:
		return true
	case *entry.SetFields:
		_, named := fieldIn(op.Fields, entry.FieldHandle)
		return named
	}
	return false
}

func approved(r Reader, a *Act) bool { return isApproved(keyringOf(r), a) }

// LapseMargin is how long before its expiry a leader begins to refuse a transfer. A round that was admitted is
// saved whenever the cosigners return, and a transfer that they date after its expiry raises an alarm.
const LapseMargin = 2 * time.Hour

// HasLapsed reports whether op may no longer be logged at that time.
func HasLapsed(op *entry.Transfer, at time.Time) bool {
	return op.Expires != 0 && at.Unix() > 0 && uint64(at.Unix()) > op.Expires
}

func fieldIn(fields entry.Fields, wanted string) (value string, named bool) {
	for name, value, rest := fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if string(name) == wanted {
			return string(value), true
		}
	}
	return "", false
}

// irregularHandle checks a change that gives the holder id a handle.
func irregularHandle(d Directory, a *Act, id entry.HolderID, handle string) Irregularity {
	if !wellFormedHandle(handle) {
		return BadHandle
	}
	if _, taken := otherHolder(d, id, handle); taken {
		return TakenHandle
	}
	if _, taken := importedAs(d, id, handle); taken && d.Meta().since5() {
		return TakenHandle
	}
	if !approved(d, a) {
		return Unapproved
	}
	return Regular
}

var handleSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func wellFormedHandle(handle string) bool {
	_, err := number.ParseQuery(handle)
	return err != nil && handleSyntax.MatchString(handle)
}

// otherHolder returns a holder other than id that has the handle.
func otherHolder(d Directory, id entry.HolderID, handle string) (entry.HolderID, bool) {
	for _, other := range d.HoldersByHandle(handle) {
		if other != id {
			return other, true
		}
	}
	return entry.HolderID{}, false
}

// importedAs returns the holder other than id whose organisation was imported with the handle as its key.
// A Reader with an IsImported method is asked that, and not for the holder.
func importedAs(r Reader, id entry.HolderID, handle string) (other entry.HolderID, found bool) {
	other = entry.ImportedOrganisation(handle)
	if imports, ok := r.(interface{ IsImported(entry.HolderID) bool }); ok {
		found = imports.IsImported(other)
	} else {
		_, found = r.Holder(other)
	}
	return other, found && other != id
}

// hasNoRoom reports whether key would be one contact too many for the holder.
// A Reader with a ContactCount method is asked that, and not for the contacts.
func hasNoRoom(r Reader, id entry.HolderID, key sig.PublicKey) bool {
	return countContacts(r, id) >= MaxContacts && !r.Contact(id, key).Live
}

// countContacts may stop at MaxContacts.
func countContacts(r Reader, id entry.HolderID) int {
	if counter, ok := r.(interface{ ContactCount(entry.HolderID) int }); ok {
		return counter.ContactCount(id)
	}
	count := 0
	for range r.Contacts(id) {
		count++
		if count == MaxContacts {
			break
		}
	}
	return count
}

// mayOutgrowTable reports whether writing fields could take a table of this size
// past MaxTable. A field takes at least 3 bytes, and its stamp at most 20 more.
func mayOutgrowTable(size int, fields entry.Fields) bool { return size+8*len(fields) > MaxTable }

// outgrows reports whether a table grew, and to more than MaxTable.
func outgrows(was, is int) bool { return is > max(MaxTable, was) }
