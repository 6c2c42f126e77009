package reading

import (
	"cmp"
	"encoding/hex"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A List asks for a page of the objects that are more specific than a range.
type List struct {
	state.Query
	// Outermost leaves out the objects that lie within another.
	Outermost bool
	// Mailboxes gives each object only the abuse mailbox that answers for it.
	Mailboxes bool
	// Done is set if an earlier page ended among the pieces of one name. It is the last piece that
	// was dealt with. The state's cursor knows only names, and so is still before that name.
	Done Piece
}

// A Piece is an object's place in the order of pages.
type Piece struct {
	name    entry.Name
	numbers number.Range
}

func (o Object) piece() Piece { return Piece{o.Name, o.Range} }

func (p Piece) compare(q Piece) int {
	return cmp.Or(p.name.Compare(q.name), p.numbers.Compare(q.numbers))
}

func byPiece(a, b Object) int { return a.piece().compare(b.piece()) }

// String writes what ParsePiece reads.
func (p Piece) String() string { return hex.EncodeToString(p.numbers.Append(p.name.Append(nil))) }

// ParsePiece reads a piece, and reports whether text is one.
func ParsePiece(text string) (p Piece, ok bool) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) == 0 {
		return Piece{}, false
	}
	p.name = cursor(string(b))
	p.numbers, _ = number.Decode(b[1+len(b)/2:]) // a kind, and two ranges of one length
	return p, p.numbers.Valid() && p.name.Range.Contains(p.numbers) && p.String() == text
}

// isDone reports whether an earlier page has dealt with o, though its name is after the cursor.
func (l List) isDone(o Object) bool { return l.Done != Piece{} && o.piece().compare(l.Done) <= 0 }

// at is l for the page that the state gives for q, or nil if q is.
func (l List) at(q *state.Query) *List {
	if q == nil {
		return nil
	}
	l.Query = *q
	if l.Done.name.Compare(cursor(q.After)) <= 0 {
		l.Done = Piece{}
	}
	return &l
}

// from is l for the page that starts with objects[i]. They are sorted by piece, and i is not 0.
func (l List) from(objects []Object, i int) *List {
	first := slices.IndexFunc(objects, func(o Object) bool { return o.Name == objects[i].Name })
	if first > 0 {
		l.Query = *continued(l.Query, objects[first-1].Name)
	}
	l.Done = objects[i-1].piece()
	return l.at(&l.Query)
}

// withMailboxes applies l.Mailboxes to a page. Each object may take a proof, so the page may end sooner.
func (r *Reading) withMailboxes(l List, objects []Object, next *List) ([]Object, *List) {
	slices.SortStableFunc(objects, byPiece)
	start := len(r.proof)
	for i, o := range objects {
		if len(r.proof)-start > pageBytes {
			objects, next = objects[:i], l.from(objects, i)
			break
		}
		objects[i].SetMailbox(r.MailboxOf(o))
	}
	slices.SortStableFunc(objects, byRange)
	return objects, next
}
