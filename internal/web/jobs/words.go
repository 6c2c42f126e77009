package jobs

import (
	"cmp"
	"context"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// holders looks each holder up once, and keeps its first error.
type holders struct {
	ctx    context.Context
	client *client.Client
	known  map[entry.HolderID]*state.Holder
	err    error
	// isOffline has it ask nothing, and so give ids for names.
	isOffline bool
}

func (d *Desk) holders(ctx context.Context) *holders {
	return &holders{ctx: ctx, client: d.client, known: map[entry.HolderID]*state.Holder{}}
}

// get returns an empty holder if there is none, or after a failure.
func (h *holders) get(id entry.HolderID) *state.Holder {
	if h.known[id] == nil && h.err == nil && !h.isOffline {
		answer, err := h.client.LookupAll(h.ctx, state.Query{Kind: state.QueryHolder, Holder: id})
		if h.err = err; err == nil {
			h.known[id] = answer.Holder
		}
	}
	return cmp.Or(h.known[id], &state.Holder{ID: id})
}

func (h *holders) holdsAll(id entry.HolderID, numbers number.Range) bool {
	holder, err := h.client.HolderOf(h.ctx, numbers)
	if err != nil && isFailure(err) {
		h.err = cmp.Or(h.err, err)
	}
	return err == nil && holder == id
}

func (h *holders) name(id entry.HolderID) string { return headline.Name(id, h.handle(id)) }

func (h *holders) handle(id entry.HolderID) string {
	if id == entry.Pool { // whose name needs no lookup
		return ""
	}
	return h.get(id).Handle
}

// says is what a change does, with names for its parties.
func (h *holders) says(change *entry.Change) string { return h.naming(change, change.Op.String()) }

// headline is the gist of says.
func (h *holders) headline(change *entry.Change) string {
	return h.naming(change, headline.Of(change.Op))
}

func (h *holders) naming(change *entry.Change, text string) string {
	return headline.WithNames(text, change.Op.Parties(), h.handle)
}

// visible spells out each character that would draw nothing, or reorder the text around it.
func visible(text string) string {
	var out strings.Builder
	for _, r := range text {
		if r == '\n' || unicode.IsGraphic(r) && !unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		}
	}
	return out.String()
}

var firstWord = regexp.MustCompile(`^[a-z']+[ ,:]`)

// capital begins text with a capital, unless it begins with a key, a range or the like.
func capital(text string) string {
	if firstWord.MatchString(text) {
		text = strings.ToUpper(text[:1]) + text[1:]
	}
	return visible(text)
}

// sentence makes a message of the command line's style ready to show.
func sentence(text string) string { return strings.TrimSuffix(capital(text), ".") + "." }

var counted = regexp.MustCompile(`\b(\d+) (assignment|record)\(s\)`)

// plain takes a terminal's habits out of words that quote nobody's text.
func plain(text string) string {
	return counted.ReplaceAllStringFunc(strings.Replace(text, "DROPPED", "deleted", 1), func(some string) string {
		if some = strings.TrimSuffix(some, "(s)"); !strings.HasPrefix(some, "1 ") {
			some += "s"
		}
		return some
	})
}

func each(texts []string, reword func(string) string) []string {
	out := make([]string, len(texts))
	for i, text := range texts {
		out[i] = reword(text)
	}
	return out
}
