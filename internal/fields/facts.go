package fields

import (
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/rpsl"
)

// The registry's facts are the fields that its statistics and answers give as its own word.
var (
	// holdingFacts are those of a holding's own record.
	holdingFacts = []string{"status", "country", "created", rpsl.FieldRegistry, rpsl.FieldCountry, rpsl.FieldDate, rpsl.FieldStatus, rpsl.FieldTail}
	// holderFacts are a holder's legal name.
	holderFacts = []string{"name", "org-name"}
)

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
