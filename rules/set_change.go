package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// SetsVersion is the first version of the rules in which AS sets have a layer of their own.
const SetsVersion = 7

// HasSets reports whether the state has that layer.
func (m *Meta) HasSets() bool { return m.since7() }

// SetAction is what a set change does.
type SetAction string

// The actions. The first three make a list change.
const (
	SetReplace SetAction = "replace"
	SetAdd     SetAction = "add"
	SetRemove  SetAction = "remove"
	SetEnd     SetAction = "end"
	SetPage    SetAction = "page"
)

// Limits of a set change's form.
const (
	MaxSetName   = 200
	MaxSetPages  = 126
	memberFields = 7
)

const (
	fieldSetAction = "-set"
	fieldSetName   = "-set-name"
	fieldFor       = "for"
	fieldMembers   = "members-"
	fieldPages     = "pages"
)

// A SetChange is a change to an AS set. It is logged as an edit of its AS number's
// record, and not under an opcode of its own, so that programs which do not know it still report it.
type SetChange struct {
	Action SetAction
	Name   string
	// Text has the members of a page, or of a list change that has no Pages.
	Text string
	// Pages has the PageHash of each page of a list change.
	Pages []entry.Hash
	// For is the ID of the list change that a page belongs to.
	For entry.ID
}

// PageHash is how a list change names the page with this text.
func PageHash(text string) entry.Hash { return sha256.Sum256([]byte(text)) }

// IsSetChange reports whether op is a set change in a state with this meta.
func IsSetChange(meta *Meta, op entry.Op) bool {
	_, is := SetChangeOf(meta.Version, op)
	return is
}

// SetChangeOf decodes op, if it is a set change in an epoch of this version.
func SetChangeOf(version uint64, op entry.Op) (SetChange, bool) {
	edit, ok := op.(*entry.RecordOp)
	if !ok || version < SetsVersion || edit.Action != entry.CodeEditRecord || edit.Name.Kind != entry.KindHolding {
		return SetChange{}, false
	}
	rest := edit.Fields
	// take passes the next field if it has this name and a value.
	take := func(wanted string) string {
		name, value, more := rest.Cut()
		if string(name) != wanted || len(value) == 0 {
			return ""
		}
		rest = more
		return string(value)
	}
	c := SetChange{Action: SetAction(take(fieldSetAction)), Name: take(fieldSetName)}
	if id, ok := SetIDOf(c.Name); !ok || id.Numbers() != edit.Name.Range {
		return SetChange{}, false
	}
	if rest, ok = bytes.CutPrefix(rest, entry.Fields{}.With(hashedField(c.Name), "")); !ok {
		return SetChange{}, false
	}
	if c.Action == SetPage {
		c.For, ok = parseHash(take(fieldFor))
	}
	var lines []string
	for i := range memberFields {
		line := take(fieldMembers + strconv.Itoa(i))
		if line == "" {
			break
		}
		lines = append(lines, line)
	}
	c.Text = strings.Join(lines, "\n")
	if pages := take(fieldPages); pages != "" {
		for line := range strings.SplitSeq(pages, "\n") {
			hash, isHash := parseHash(line)
			ok = ok && isHash && !slices.Contains(c.Pages, hash)
			c.Pages = append(c.Pages, hash)
		}
	}
	if !ok || len(rest) > 0 || !c.fitsItsAction() {
		return SetChange{}, false
	}
	return c, true
}

func (c SetChange) fitsItsAction() bool {
	hasText, hasPages := c.Text != "", len(c.Pages) > 0
	switch c.Action {
	case SetReplace:
		return !hasText || !hasPages
	case SetAdd, SetRemove:
		return hasText != hasPages
	case SetEnd:
		return !hasText && !hasPages
	case SetPage:
		return hasText && !hasPages
	}
	return false
}

func parseHash(text string) (hash entry.Hash, ok bool) {
	if !isLowerHex(text, 2*len(hash)) {
		return hash, false
	}
	_, err := hex.Decode(hash[:], []byte(text))
	return hash, err == nil
}

// Op encodes c as a change for the holder of its AS number.
func (c SetChange) Op(holder entry.HolderID) (*entry.RecordOp, error) {
	id, ok := SetIDOf(c.Name)
	if !ok {
		return nil, fmt.Errorf("%.40q is not a set's name of at most %d bytes that begins with its AS number, such as AS64496:AS-CUSTOMERS", c.Name, MaxSetName)
	}
	fields := map[string]string{fieldSetAction: string(c.Action), fieldSetName: c.Name, hashedField(c.Name): ""}
	if c.Action == SetPage {
		fields[fieldFor] = hex.EncodeToString(c.For[:])
	}
	if c.Text != "" {
		for i, value := range joinUpTo(strings.Split(c.Text, "\n"), "\n", entry.MaxFieldValue) {
			fields[fieldMembers+strconv.Itoa(i)] = value
		}
	}
	if len(c.Pages) > 0 {
		lines := make([]string, len(c.Pages))
		for i, hash := range c.Pages {
			lines[i] = hex.EncodeToString(hash[:])
		}
		fields[fieldPages] = strings.Join(lines, "\n")
	}
	op := &entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: holder, Name: entry.Name{Kind: entry.KindHolding, Range: id.Numbers()},
		Addresses: id.Numbers(), Fields: entry.NewFields(fields),
	}
	if _, ok := SetChangeOf(SetsVersion, op); !ok || op.Fields.Check() != nil {
		return nil, fmt.Errorf("a change %q to %s cannot have these %d bytes of members and %d pages: put some members in another set, and make that a member",
			c.Action, c.Name, len(c.Text), len(c.Pages))
	}
	return op, nil
}

// SetTexts packs members into the fewest texts, in order, of which each fits one change.
func SetTexts(members []string) (texts []string) {
	for lines := range slices.Chunk(joinUpTo(members, " ", entry.MaxFieldValue), memberFields) {
		texts = append(texts, strings.Join(lines, "\n"))
	}
	return texts
}

// joinUpTo joins words into texts, of which each takes as many as fit its room, and at least one.
func joinUpTo(words []string, separator string, room int) (texts []string) {
	for len(words) > 0 {
		count, size := 1, len(words[0])
		for ; count < len(words) && size+len(separator)+len(words[count]) <= room; count++ {
			size += len(separator) + len(words[count])
		}
		texts, words = append(texts, strings.Join(words[:count], separator)), words[count:]
	}
	return texts
}

// A SetID is a set's place in the state: its AS number, and the SHA-256 of its name.
type SetID struct {
	AS   uint32
	Name entry.Hash
}

// SetIDOf reports false unless a set change can have this name.
func SetIDOf(name string) (SetID, bool) {
	owner, _, nested := strings.Cut(name, ":")
	if !nested || len(name) > MaxSetName {
		return SetID{}, false
	}
	as, err := strconv.ParseUint(strings.TrimPrefix(owner, "AS"), 10, 32)
	if err != nil || owner != "AS"+strconv.FormatUint(as, 10) {
		return SetID{}, false
	}
	return SetID{uint32(as), sha256.Sum256([]byte(name))}, true
}

// Numbers is the set's one AS number.
func (id SetID) Numbers() number.Range {
	return number.Single(number.ASN, number.Number{Lo: uint64(id.AS)})
}
