package whois

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/state"
)

// A query is a parsed line.
type query struct {
	state.Query
	key   string
	fault fault

	alone, unfiltered, brief, keep, inverse, help bool
	// scope is 0, or one of the flags x, l, L, m and M.
	scope   byte
	classes []string
	// typed has the classes as they were given, and named is the domain or as-set that was asked for.
	typed []string
	named string
	// importedSet is the key, if that can be the name of an imported as-set. It may be a handle too.
	importedSet string
	// done is where the page before ended, if that was among the pieces of one record.
	done reading.Piece
}

// A fault is an error with its RIPE code, and what to do about it.
type fault struct{ code, advice string }

var errNoKey = fault{"106: no search key specified", `Give an address, a prefix, a range, an AS number or a holder. For more, ask for "help".`}

const pieceOption = "piece="

var longFlags = map[string]byte{
	"no-referenced":         'r',
	"no-filtering":          'B',
	"select-types":          'T',
	"exact":                 'x',
	"one-less":              'l',
	"all-less":              'L',
	"one-more":              'm',
	"all-more":              'M',
	"abuse-contact":         'b',
	"persistent-connection": 'k',
	"inverse":               'i',
	"no-grouping":           'G',
	"all-sources":           'a',
	"client":                'V',
}

// classNames has the classes that -T takes. Those that are not
// records or holders are here too, so that a list meant for any registry still works.
var classNames = map[string]string{
	"inetnum": "inetnum", "in": "inetnum", "inet6num": "inet6num", "i6": "inet6num", "aut-num": "aut-num", "an": "aut-num",
	"as-block": "as-block", "ak": "as-block", "organisation": "organisation", "oa": "organisation",
	"route": "", "route6": "", "domain": "", "person": "", "role": "", "mntner": "", "irt": "", "as-set": "", "route-set": "",
}

func parse(line string) (q query) {
	words := strings.Fields(line)
	key := words[:0]
	for i := 0; i < len(words); i++ {
		word := words[i]
		if len(word) < 2 || word[0] != '-' || word[1] >= '0' && word[1] <= '9' { // the dash of a range
			key = append(key, word)
			continue
		}
		letters := word[1:]
		if name, long := strings.CutPrefix(letters, "-"); long {
			name, value, _ := strings.Cut(name, "=")
			if longFlags[name] == 0 {
				q.fail("111: invalid option supplied", "%.40q is not an option of this service.", word)
				continue
			}
			letters = string(longFlags[name]) + value
		}
		for letters != "" {
			flag, value := letters[0], ""
			letters = letters[1:]
			if strings.IndexByte("TiVs", flag) >= 0 {
				value, letters = letters, ""
				if value == "" && i+1 < len(words) {
					i++
					value = words[i]
				}
			}
			q.set(flag, strings.ToLower(value))
		}
	}
	if resumed, ok := q.withPiece(key); ok {
		return resumed
	}
	q.key = strings.Join(key, " ")
	if q.inverse {
		q.key = state.HolderName(q.key)
	}
	if !q.readRoutingKey() {
		q.readKey()
	}
	return q
}

// withPiece reads a key that has a piece in it, and reports whether that makes a good query for a list.
func (q query) withPiece(key []string) (_ query, ok bool) {
	i := slices.IndexFunc(key, func(word string) bool { return strings.HasPrefix(word, pieceOption) })
	if i < 0 {
		return q, false
	}
	q.done, ok = reading.ParsePiece(key[i][len(pieceOption):])
	q.key = strings.Join(slices.Concat(key[:i], key[i+1:]), " ")
	q.readKey()
	return q, ok && q.fault.code == "" && q.Kind == state.QueryInside
}

func (q *query) fail(code, format string, args ...any) {
	if q.fault.code == "" {
		q.fault = fault{code, fmt.Sprintf(format, args...)}
	}
}

func (q *query) set(flag byte, value string) {
	switch flag {
	case 'r':
		q.alone = true
	case 'B':
		q.unfiltered = true
	case 'b':
		q.brief = true
	case 'k':
		q.keep = true
	case 'x', 'l', 'L', 'm', 'M':
		if q.scope != 0 && q.scope != flag {
			q.fail("901: duplicate IP flags passed", "Give only one of -x, -l, -L, -m and -M.")
		}
		q.scope = flag
	case 'T':
		for name := range strings.SplitSeq(value, ",") {
			class, known := classNames[name]
			q.classes, q.typed = append(q.classes, class), append(q.typed, name)
			if !known {
				q.fail("103: unknown object type", "%.40q is not inetnum, inet6num, aut-num, as-block, organisation, route, route6, domain or as-set.", name)
			}
		}
	case 'i':
		q.inverse = true
		if value != "org" && value != "og" {
			q.fail("105: attribute is not searchable", "The only inverse query is -i org HANDLE.")
		}
	case 'G', 'a', 'R', 'V', 's': // clients send these by habit, and there is one source
	default:
		q.fail("111: invalid option supplied", "%q is not a flag of this service.", []byte{'-', flag})
	}
}

func (q *query) readKey() {
	if q.key == "" && q.fault.code == "" {
		q.fault = errNoKey
	}
	q.help = !q.inverse && strings.EqualFold(q.key, "help")
	if q.fault.code != "" || q.help {
		return
	}
	text := q.key
	if q.inverse {
		text = "holdings:" + text
	} else if q.scope == 'm' || q.scope == 'M' {
		text = "inside:" + text
	} else if slices.Equal(q.classes, []string{"organisation"}) && !strings.Contains(text, ":") {
		text = "holder:" + text // so that a numeric handle is not an AS number
	}
	var err error
	q.Query, err = state.ParseWithoutSets(text)
	switch {
	case err != nil:
		q.fail("115: invalid search key", "%v", err)
	case text == q.key && q.Kind != state.QueryNumbers && q.Kind != state.QueryHolder:
		q.fail("115: invalid search key", "Use -M for what is inside a range, and -i org for a holder's holdings.")
	}
}

// long reports whether the answer is a page.
func (q *query) long() bool { return q.Kind == state.QueryInside || q.Kind == state.QueryHoldings }

func (q *query) wants(class string) bool {
	return q.classes == nil || slices.Contains(q.classes, class)
}
