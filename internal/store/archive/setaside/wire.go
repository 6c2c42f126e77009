package setaside

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict/verdictindex"
)

const (
	// Path is where a node answers. The recovery's epoch follows it.
	Path = "/archive/set-aside/"

	// The most ranges, matches and entries that one request may ask for.
	MaxRanges  = 64
	MaxMatches = 1 << 16
	MaxEntries = 32
)

// A Question asks which changes were set aside, of those that touch Numbers, or else of those that name Holder.
type Question struct {
	Holder  entry.HolderID
	Numbers []number.Range
	From    uint64
	Limit   int
}

// Query is the question as the index takes it.
func (q Question) Query() verdictindex.Query {
	if len(q.Numbers) > 0 {
		return verdictindex.ByNumbers(q.Numbers, q.From, q.Limit)
	}
	return verdictindex.ByHolder(q.Holder, q.From, q.Limit)
}

// Target is the path and query that ask a node about a recovery. The reply is for verdictindex.Verify.
func (q Question) Target(epoch uint64) string {
	subject := "holder=" + q.Holder.String()
	if len(q.Numbers) > 0 {
		subject = "numbers=" + join(q.Numbers)
	}
	return fmt.Sprintf("%s%d/index?%s&from=%d&limit=%d", Path, epoch, subject, q.From, q.Limit)
}

// EntriesTarget asks a node for some entries and their standing. The reply is a JSON list of
// history.Logged: at least the first that was asked for, and more in that order while they fit.
func EntriesTarget(epoch uint64, indexes []uint64) string {
	return fmt.Sprintf("%s%d/entries?indexes=%s", Path, epoch, join(indexes))
}

func join[T any](values []T) string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = fmt.Sprint(value)
	}
	return strings.Join(texts, ",")
}

func split[T any](text string, most int, parse func(string) (T, error)) (values []T, err error) {
	for part := range strings.SplitSeq(text, ",") {
		value, err := parse(part)
		if err != nil {
			return nil, err
		}
		if values = append(values, value); len(values) > most {
			return nil, fmt.Errorf("ask for at most %d at a time", most)
		}
	}
	return values, nil
}

func parseIndex(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

func parseQuestion(values url.Values) (q Question, err error) {
	if values.Has("numbers") {
		q.Numbers, err = split(values.Get("numbers"), MaxRanges, number.Parse)
	} else {
		q.Holder, err = entry.ParseHash(values.Get("holder"))
	}
	from, fromErr := parseIndex(values.Get("from"))
	limit, limitErr := parseIndex(values.Get("limit"))
	if fromErr != nil || limitErr != nil || limit > MaxMatches {
		err = errors.Join(err, fmt.Errorf("give an entry as from, and a limit of at most %d", MaxMatches))
	}
	q.From, q.Limit = from, int(limit)
	return q, err
}
