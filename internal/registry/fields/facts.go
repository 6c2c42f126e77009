package fields

import (
	"math/bits"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// The registry's facts are the fields that its statistics and answers give as its own word.
var (
	// holdingFacts are those of a holding's own record.
	holdingFacts = []string{"status", "country", "created", rpsl.FieldRegistry, rpsl.FieldCountry, rpsl.FieldDate, rpsl.FieldStatus, rpsl.FieldTail}
	// holderFacts are a holder's legal name, and the country that the statistics give the numbers which it receives.
	holderFacts = []string{"name", "org-name", "country"}
)

// Facts is a set of a holding's facts. Its bits, in the order of holdingFacts, are part of a saved replay's format.
type Facts uint8

const (
	statusFact Facts = 1 << iota
	// CountryFact is a holding's country, which is its holder's unless its own record has one.
	CountryFact
	createdFact
	rowFacts = ^(statusFact | CountryFact | createdFact)
)

// FactNamed returns the fact of that name, or none. A replay asks this of every field that a record change writes.
func FactNamed(name []byte) Facts {
	switch string(name) {
	case "status":
		return statusFact
	case "country":
		return CountryFact
	case "created", rpsl.FieldRegistry, rpsl.FieldCountry, rpsl.FieldDate, rpsl.FieldStatus, rpsl.FieldTail:
		return 1 << slices.Index(holdingFacts, string(name))
	}
	return 0
}

// NamesAFact reports whether any of the fields is one of a holding's facts.
func NamesAFact(written entry.Fields) bool {
	for name, _, rest := written.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if FactNamed(name) != 0 {
			return true
		}
	}
	return false
}

// NamesAHoldersFact reports whether any of the fields is one of a holder's facts.
func NamesAHoldersFact(written entry.Fields) bool {
	for name := range written.All() {
		if slices.Contains(holderFacts, name) {
			return true
		}
	}
	return false
}

func factsWhere(holds func(name string) bool) (facts Facts) {
	for i, name := range holdingFacts {
		if holds(name) {
			facts |= 1 << i
		}
	}
	return facts
}

func (f Facts) first() string { return holdingFacts[bits.TrailingZeros8(uint8(f))] }

// statusIsGiven has givenByRegistry of everyday statuses as they are usually spelt, which spares parsing them.
var statusIsGiven = func() map[string]bool {
	known := map[string]bool{}
	for _, word := range append([]string{"", "ASSIGNED"}, otherStatuses...) {
		known[word], known[strings.ToLower(word)] = givenByRegistry(word), givenByRegistry(word)
	}
	return known
}()

// givenByRegistry reports whether a status says that the registry itself gave the numbers out.
// Plain ASSIGNED does not, since it is also the status of every IPv6 assignment.
func givenByRegistry(value string) bool {
	word := status(rpsl.Word(value))
	return rpsl.Direct(word) && word != "ASSIGNED" || word == "DIRECT ALLOCATION" || word == "DIRECT ASSIGNMENT"
}

// A sequence number outside these years is a counter, and no time.
var (
	firstDraft = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	lastDraft  = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
)

// Drafted returns when a change was drafted, if its stamp tells: clients count microseconds.
// The log has no clock, so for a transfer this is the one date that the parties and the registrar signed.
func Drafted(stamp entry.Stamp) (time.Time, bool) {
	if stamp.Seq < uint64(firstDraft.UnixMicro()) || stamp.Seq >= uint64(lastDraft.UnixMicro()) {
		return time.Time{}, false
	}
	return time.UnixMicro(int64(stamp.Seq)).UTC(), true
}
