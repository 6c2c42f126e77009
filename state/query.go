package state

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// QueryKind says what a Query asks.
type QueryKind uint8

// The kinds of query, with their text forms.
const (
	// QueryNumbers asks who holds Range, and which records cover it: 192.0.2.0/24
	QueryNumbers QueryKind = iota + 1
	// QueryInside asks for the records more specific than Range: inside:192.0.2.0/24
	QueryInside
	// QueryHolder asks for a holder and its contacts: holder:EXAMPLE
	QueryHolder
	// QueryHoldings asks for all that a holder holds: holdings:EXAMPLE
	QueryHoldings
	// QueryMeta asks for the registry's own facts: meta:
	QueryMeta
	// QueryRemoved asks for the keys that were a holder's contacts and are not now: removed:EXAMPLE
	QueryRemoved
	// QuerySets asks for the AS sets of the AS numbers in Range: sets:AS64496
	QuerySets
	// QuerySet asks for the lists of one AS set: set:AS64496:AS-CUSTOMERS
	QuerySet
)

var kindNames = []string{
	QueryInside: "inside", QueryHolder: "holder", QueryHoldings: "holdings", QueryMeta: "meta", QueryRemoved: "removed", QuerySets: "sets", QuerySet: "set",
}

// The sizes of a page.
const (
	DefaultLimit = 100
	MaxLimit     = 1000
)

const maxQueryText = 512

// A Query is one question about a state. Queries can be compared with ==.
type Query struct {
	Kind  QueryKind
	Range number.Range
	// The holder is the one with Handle, in any case, or if that is empty Holder.
	Holder entry.HolderID
	Handle string
	// Set is the name of an AS set, in its one spelling.
	Set string
	// After is where the previous page ended. It comes from Answer.Next.
	After string
	// Limit is the most items on a page. Zero means DefaultLimit, but for the lists of a set any number.
	Limit int
}

// looksNumeric matches text that was surely meant as numbers, so that a mistyped
// address is an error and not a handle that nobody has.
var looksNumeric = regexp.MustCompile(`^(?i:[0-9. -]*|.*[:/].*|ASN? ?[0-9.]+( ?- ?(AS)?[0-9.]+)?)$`)

// Text is taken for a handle without "holder:" only if it looks like one. Anything
// else is more likely numbers with a slip, quotes or an unseen character, and to prove
// that nobody has it as a handle would answer another question.
var (
	looksLikeHandle = regexp.MustCompile(`^[\pL0-9._-]+$`)
	startsAsAddress = regexp.MustCompile(`^\pL?[0-9]+\.[0-9]+\.|^[0-9\pL]{1,3}(\.[0-9\pL]{1,3}){3}$`)
)

// ParseQuery reads a query: numbers as people write them, a handle or holder id,
// or one of the forms above, and then perhaps " after=HEX" and " limit=N". A bare
// integer is an AS number, so a numeric handle needs "holder:".
func ParseQuery(s string) (Query, error) { return parseQuery(s, kindNames) }

// ParseWithoutSets is ParseQuery as it was before sets: and set:. WHOIS takes neither, and its saved answers quote the errors.
func ParseWithoutSets(s string) (Query, error) { return parseQuery(s, kindNames[:QuerySets]) }

func parseQuery(s string, kinds []string) (Query, error) {
	if len(s) > maxQueryText {
		return Query{}, fmt.Errorf("the query has %d bytes, and the limit is %d", len(s), maxQueryText)
	}
	var q Query
	// The first line of a list that Windows saved starts with a byte-order mark.
	text, err := q.cutPaging(strings.TrimSpace(strings.TrimPrefix(s, "\ufeff")))
	if err != nil {
		return Query{}, fmt.Errorf("query %q: %w", s, err)
	}
	if i := strings.IndexAny(text, ": "); i > 0 {
		if kind := slices.IndexFunc(kinds, func(name string) bool { return strings.EqualFold(name, text[:i]) }); kind > 0 {
			q.Kind = QueryKind(kind)
			text = strings.TrimSpace(text[i+1:])
		}
	}
	if q.Kind == 0 && readID(&q.Holder, text) { // first, since the pool's id also spells AS0
		q.Kind = QueryHolder
	}
	if q.Kind == QuerySet {
		if q.Set, _, err = routes.ParseSetName(text); err != nil {
			return Query{}, err
		}
	}
	if q.Kind == 0 || q.Kind == QueryInside || q.Kind == QuerySets {
		if q.Range, err = number.ParseQuery(text); err == nil {
			q.Kind = max(q.Kind, QueryNumbers)
		} else if q.Kind != 0 || looksNumeric.MatchString(text) {
			return Query{}, err
		} else if !looksLikeHandle.MatchString(text) || startsAsAddress.MatchString(text) {
			return Query{}, fmt.Errorf("query %+q is neither numbers nor an ordinary handle; correct it, or put holder: before a handle", text)
		} else {
			q.Kind = QueryHolder
		}
	}
	if q.Kind == QueryHolder || q.Kind == QueryHoldings || q.Kind == QueryRemoved {
		if text == "" {
			return Query{}, fmt.Errorf("query %q names no holder: add a handle or an id", s)
		}
		if !readID(&q.Holder, text) {
			q.Handle = text
		}
	}
	if q.Kind == QueryMeta && text != "" {
		return Query{}, fmt.Errorf("query %q: nothing follows meta", s)
	}
	return q, q.Check()
}

// ParseTyped is ParseQuery for what a user gives a client. It takes the name "pool", and the pool's id, whose digits are
// all zeros, for the pool. ParseQuery must go on reading those as a handle and as AS0, since saved answers quote their queries.
func ParseTyped(s string) (Query, error) {
	if words := strings.Fields(s); len(words) > 0 && words[0] == entry.Pool.String() {
		s = "holder:" + s
	}
	q, err := ParseQuery(s)
	if rules.NamesThePool(q.Handle) {
		q.Holder, q.Handle = entry.Pool, ""
	}
	return q, err
}

// HolderName returns the handle or id in text, which may have "holder:" before it.
func HolderName(text string) string {
	const prefix = "holder:"
	if len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix) {
		return text[len(prefix):]
	}
	return text
}

// readID sets id if text is one. Unlike entry.ParseHash, it allocates nothing.
func readID(id *entry.HolderID, text string) bool {
	var buf entry.HolderID
	if len(text) != 2*len(buf) {
		return false
	}
	var digits [2 * len(buf)]byte
	copy(digits[:], text)
	if _, err := hex.Decode(buf[:], digits[:]); err != nil {
		return false
	}
	*id = buf
	return true
}

// cutPaging reads the options at the end of text, and returns the rest.
func (q *Query) cutPaging(text string) (string, error) {
	for {
		i := strings.LastIndexByte(text, ' ')
		switch name, value, isOption := strings.Cut(text[i+1:], "="); {
		case i < 0 || !isOption:
			return text, nil
		case name == "after":
			after, err := hex.DecodeString(value)
			q.After = string(after)
			if err != nil {
				return "", errAfter
			}
		case name == "limit":
			var err error
			if q.Limit, err = strconv.Atoi(value); err != nil {
				return "", errLimit
			}
		default:
			return text, nil
		}
		text = strings.TrimSpace(text[:i])
	}
}

var (
	errAfter = errors.New("after must be copied from the previous page's next query")
	errLimit = fmt.Errorf("limit must be 1 to %d", MaxLimit)
)

// Check reports why q is not a query that can be answered.
func (q Query) Check() error {
	var buf keyBuffer
	after := buf[:copy(buf[:], q.After)]
	name, n := decodeName(after)
	fits := n == len(q.After)
	switch q.Kind {
	case QueryNumbers, QueryInside:
		if !q.Range.Valid() {
			return errors.New("the query has no valid range")
		}
		fits = fits && name.Range.Overlaps(q.Range)
	case QueryHolder, QueryRemoved:
		fits = len(after) == 32
	case QueryHoldings:
	case QuerySets:
		if !q.Range.Valid() || q.Range.Family != number.ASN {
			return errors.New("only AS numbers have sets: write one after sets:, such as AS64496")
		}
		fits = len(q.After) == setHeadCursor
	case QuerySet:
		if !(SetHead{Name: q.Set}).IsWellNamed() {
			return fmt.Errorf("%.40q is not the full name of a set, in capitals, such as AS64496:AS-CUSTOMERS", q.Set)
		}
		fits = len(q.After) == setListCursor
	case QueryMeta:
		fits = false
	default:
		return fmt.Errorf("unknown kind of query %d", q.Kind)
	}
	if q.After != "" && !fits {
		return errAfter
	}
	if q.Limit < 0 || q.Limit > MaxLimit {
		return errLimit
	}
	return nil
}

// String writes what ParseQuery reads.
func (q Query) String() string {
	var s string
	if q.Kind > QueryNumbers && q.Kind <= QuerySet {
		s = kindNames[q.Kind] + ":"
	}
	switch {
	case q.Kind == QueryNumbers || q.Kind == QueryInside || q.Kind == QuerySets:
		s += q.Range.String()
	case q.Kind == QuerySet:
		s += q.Set
	case q.Kind == QueryMeta:
	case q.Handle != "":
		s += q.Handle
	default:
		s += q.Holder.String()
	}
	if q.After != "" {
		s += " after=" + hex.EncodeToString([]byte(q.After))
	}
	if q.Limit != 0 {
		s += " limit=" + strconv.Itoa(q.Limit)
	}
	return s
}

// MarshalText is String.
func (q Query) MarshalText() ([]byte, error) { return []byte(q.String()), nil }

// UnmarshalText is ParseQuery.
func (q *Query) UnmarshalText(text []byte) (err error) {
	*q, err = ParseQuery(string(text))
	return err
}

// CheckVersion refuses a query about sets under rules that do not keep them apart. Its answer would prove every set absent.
func (q Query) CheckVersion(version uint32) error {
	if (q.Kind == QuerySet || q.Kind == QuerySets) && version < rules.SetsVersion {
		return fmt.Errorf("%q needs version %d of the rules, and the checkpoint has version %d: look up the AS number, or run `cadastre route as-set show`", q.String(), rules.SetsVersion, version)
	}
	return nil
}
