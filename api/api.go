// Package api is the wire format of the public HTTP interface, shared by the
// server and the client. docs/api.md describes it for other languages.
//
// A replica's word counts for nothing, so every reply is either a proof or a
// hint about where to find one. The costly part of a proof, a checkpoint with
// its cosignatures, is a [Head]. Lookups and receipts only name their head by
// its number, and a client fetches and checks each head once.
package api

import "time"

// The paths that a replica serves.
const (
	PathLookup      = "/v1/lookup"      // GET ?q=&min=&step=: an Answer
	PathLookups     = "/v1/lookups"     // POST ?min=, a query a line: an Answer with many proofs
	PathNames       = "/v1/names"       // POST ?min=, a name a line: the ids of the holders that have some as other names, unproven
	PathHead        = "/v1/head"        // GET ?at=: a Head
	PathConsistency = "/v1/consistency" // GET ?from=&to=: a Consistency
	PathEpochs      = "/v1/epochs"      // GET ?after=: a trust.Bundle
	PathFence       = "/v1/fence"       // GET ?epoch=: a trust.Fence
	PathEntry       = "/v1/entry"       // GET ?index=&min=: an Entry
	PathHistory     = "/v1/history"     // GET ?q=&before=&limit=&min=: a history.Page
	PathExcerpt     = "/v1/excerpt"     // POST ?min=: all that concerns some holders or numbers, as docs/spec/answers.md specifies
	PathSubmit      = "/v1/submit"      // POST a SubmitRequest: a SubmitReply
	PathNextEpoch   = "/v1/next-epoch"  // POST a record that the replica lacks, or nothing: the newest epoch that it has heard of
	PathEnquire     = "/v1/enquire"     // POST a SubmitRequest: a SubmitReply, and nothing is logged
	PathDocument    = "/v1/document"    // POST a DocumentRequest: the document
	PathStatus      = "/v1/status"      // GET: a Status
	PathHealth      = "/healthz"
)

// HealthStalled is the reply to PathHealth with the query HealthWrites, from a replica that would set [SubmitReply.Stalled].
const HealthWrites, HealthStalled = "writes", "stalled\n"

// StatusBrief, as the query of PathStatus, leaves the cosigners out. A new leader takes up to 500 ms to report on those.
const StatusBrief = "brief"

// HeaderFenced is on the reply to a lookup or a history whose epoch the trustees have closed. Its
// value is the epoch's number, and PathFence gives the order that proves it.
const HeaderFenced = "Cadastre-Fenced"

// Limits that are part of the protocol, because clients must know them.
const (
	MaxQuery       = 512      // bytes in one query
	MaxBulkLookups = 1000     // queries in one request
	MaxBulkChanges = 2000     // changes in one request
	MaxRequest     = 32 << 20 // bytes in a request's body
	// MaxGroupReads is how many holdings and records the changes of a group may cover, before one that covers many.
	MaxGroupReads = 1 << 20
)

// MaxStep is the longest step that a lookup can ask for: the time for which a server keeps its reader at one checkpoint.
const MaxStep = 2 * time.Second

// An Error is the JSON body of every reply whose status is not 200. Unless
// its code is CodeInternal, the request has changed nothing.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// The codes of an Error.
const (
	CodeBadRequest = "bad_request" // 400: no replica will accept this request
	CodeForbidden  = "forbidden"   // 403: the key may not read the document
	CodeNotFound   = "not_found"   // 404: this replica lacks it; another may not
	CodeTooLarge   = "too_large"   // 413
	CodeBusy       = "busy"        // 429: past a limit; wait, or ask another replica
	CodeInternal   = "internal"    // 500
	CodeBehind     = "behind"      // 503: this replica has no checkpoint that new
)

var statusOf = map[string]int{
	CodeBadRequest: 400, CodeForbidden: 403, CodeNotFound: 404, CodeTooLarge: 413, CodeBusy: 429, CodeInternal: 500, CodeBehind: 503,
}

// Status returns the HTTP status that goes with e's code, or 0 if no replica has that code.
func (e *Error) Status() int { return statusOf[e.Code] }
