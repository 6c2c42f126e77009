package findings

import (
	"cmp"
	"io"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Version is that of the findings which this release writes and reads.
const Version = 1

// Findings are all that an audit learned. The package comment describes each key.
type Findings struct {
	Summary

	// Ruling is the draft ruling that was applied, with Dates resolved.
	Ruling rules.Ruling `json:"ruling"`
	// UnexceptedPages has, by stolen key, the entries that the ruling must also except for the set changes that it excepts to stand.
	UnexceptedPages map[sig.PublicKey][]uint64 `json:"unexcepted_pages,omitempty"`

	// Quarantine is the verdicts in order of index, but for any Unlisted. It is for printers: see Judged.
	Quarantine []Change `json:"quarantine"`
	// Unwitnessed is the changes that some source holds and the head does not.
	// Each has the index that it has in the first of its Sources.
	Unwitnessed []Change `json:"unwitnessed"`
	// Review is the changes that stand on the registrar's word or with a stolen key's approval, but for any UnlistedReview.
	Review []Change `json:"review"`
	// Irregular is the irregular changes since the latest recovery, up to verdict.MaxListed.
	Irregular []Change `json:"irregular,omitempty"`
	// Holders names every party to the changes above.
	Holders   map[entry.HolderID]Holder `json:"holders"`
	Documents Documents                 `json:"documents"`
	// Harms are the holders that are party to any verdict, listed or not. Holders names them too.
	Harms []Harm `json:"harms,omitempty"`
	// Routing is what the new verdicts do to routes and delegations. MoreRouting is set if it was cut short.
	Routing     []inforce.Undone `json:"routing,omitempty"`
	MoreRouting bool             `json:"more_routing,omitempty"`
	// Overwritten is what AS sets have lost since holders were last told. MoreRouting covers it too.
	Overwritten []Overwritten `json:"overwritten,omitempty"`
	// PagedSets are the AS sets that lack a page of version 6, or have one back. MoreRouting covers it too.
	PagedSets []inforce.PagedSet `json:"paged_sets,omitempty"`
	// Held is what each party to a transfer in Quarantine holds at the head, of the numbers that
	// those transfers name. It is nil in the findings of releases up to 0.5.0.
	Held map[entry.HolderID][]number.Range `json:"held,omitzero"`
	// Revived is the changes that the ruling makes valid, each with its verdict without the ruling, up to verdict.MaxListed.
	// One that is untried has no verdict.
	Revived []Change `json:"revived,omitempty"`

	// Owners says whose some keys are: the registrar's, the stolen ones, and those that signed a root cause.
	Owners map[sig.PublicKey]entry.HolderID `json:"owners,omitempty"`
	// Marks and UnlistedKeys are set if some verdicts are Unlisted. The second is sorted, and is for Heeds.
	Marks        Marks           `json:"marks,omitempty"`
	UnlistedKeys []sig.PublicKey `json:"unlisted_keys,omitempty"`
	// UntoldFrom is set by a recovery that overtakes others before they took effect. Earlier
	// verdicts from that entry on may be theirs, of which no holder has been told.
	UntoldFrom *uint64 `json:"untold_from,omitempty"`
	// Calendar dates the head's entries. Trust is the trust file that the audit went by.
	Calendar dating.Calendar `json:"calendar,omitempty"`
	Trust    string          `json:"trust,omitempty"`

	// Locations are the sources again, by absolute path or URL, and Lost is what
	// earlier recoveries gave up. OpenLog needs both.
	Locations []string     `json:"locations"`
	Lost      []trust.Hole `json:"lost,omitempty"`
	// Tails are the directories with last entries that an upkeep or a recovery kept. They are no archives.
	Tails []string `json:"tails,omitempty"`
	// Inputs are the rest of what the audit was given.
	Inputs Inputs `json:"inputs,omitzero"`

	// MostListed, unless 0, takes the place of verdict.MaxListed for Quarantine and Irregular.
	MostListed int `json:"-"`

	// ledger is every verdict, to be written, and lines is the same to be read. They
	// are set only if the verdicts are many.
	ledger *replay.Ledger
	lines  replay.Lines
	// toReview is the replay whose changes ReviewFile is to get. reviewPath is that file, in findings that were read.
	toReview   *replay.Result
	reviewPath string
	// These stand for Quarantine and Review in findings that were skimmed.
	foldedQuarantine, foldedReview foldedList
}

// Told reports whether a recovery that took effect has already set a change aside.
func (f *Findings) Told(c *Change) bool {
	return c.Earlier && (f.UntoldFrom == nil || c.Index < *f.UntoldFrom)
}

// Summary is the part of the findings that a command prints.
type Summary struct {
	Version  int       `json:"version"`
	Registry string    `json:"registry"`
	Audited  uint64    `json:"audited_epoch"`
	Time     time.Time `json:"time"`
	// OutdatedRules says what the registry risks, if the head is not under the newest rules.
	OutdatedRules string `json:"outdated_rules,omitempty"`

	// Head is the history that was audited, and Basis says what vouches for it.
	Head  checkpoint.Tree `json:"head"`
	Basis Basis           `json:"basis"`
	// Saved is the size of the newest fully cosigned checkpoint in any source.
	// Entries from there to the head only may have been saved.
	Saved uint64 `json:"saved"`
	// InDoubt is how many of the head's last entries no quorum of witnesses is shown to have signed.
	InDoubt uint64 `json:"in_doubt,omitempty"`
	// Unproven is how many of the head's last entries only liars may have reported.
	Unproven  uint64    `json:"unproven,omitempty"`
	Witnesses Witnesses `json:"witnesses"`
	Sources   []Source  `json:"sources"`
	// AtRisk is set if the head is a cut. Entries at these indexes may have been saved, and may be lost.
	AtRisk *stitch.Span `json:"at_risk,omitempty"`
	// Missing is the witnessed entries that are in no source, other than those
	// that an earlier recovery gave up.
	Missing []stitch.Span `json:"missing,omitempty"`
	// FirstLost is the first entry that the replay went without, whether it is Missing or a drafted record gives it up.
	FirstLost *uint64  `json:"first_lost,omitempty"`
	Refusal   *Refusal `json:"refusal,omitempty"`

	// Closed says that the audit found its epoch fenced, and no node showed the next.
	Closed bool `json:"closed,omitempty"`

	// Replayed is false if a refusal came first. The rest is then zero.
	Replayed bool `json:"replayed"`
	// Base, in a trustee's findings, is the one from which the replay began. Its signers' word stands for the entries before it.
	Base *trust.SignedBase `json:"base,omitempty"`
	// Bases, in anybody else's, says which vouched bases are true.
	Bases Bases `json:"bases,omitzero"`
	// Resumed is how many entries an earlier run had already checked, or else the size of Base.
	Resumed uint64 `json:"resumed"`
	// ResumedRead is when the oldest of those were last read from a source. It is zero if this run read them all again.
	ResumedRead time.Time `json:"resumed_read,omitzero"`
	// Trial says that those were read again only from where the ruling begins, since only its effect was asked for.
	Trial   bool   `json:"trial,omitempty"`
	Changes uint64 `json:"changes"`
	// HeadStateRoot is the legitimate state at the head, before any new record.
	HeadStateRoot entry.Hash `json:"head_state_root"`
	// WrongSeal says that a seal since the latest recovery is known to hold some other state.
	WrongSeal bool  `json:"wrong_seal"`
	Seals     Seals `json:"seals"`
	// Unsealed says that the head is a witnessed checkpoint whose last entry is no seal.
	Unsealed bool `json:"unsealed,omitempty"`
	// LastSealSkipped says that a ruling kept the last seal from being compared. Seals may still cover it.
	LastSealSkipped bool `json:"last_seal_skipped,omitempty"`
	// Alarms are all that a monitor has raised in this directory.
	Alarms []Alarm `json:"alarms,omitempty"`

	QuarantineRoot entry.Hash `json:"quarantine_root"`
	Quarantined    int        `json:"quarantined"`
	// Unlisted counts those that are only in VerdictsFile.
	Unlisted int `json:"unlisted,omitempty"`
	// Classes counts the verdicts of each class, and the unwitnessed changes.
	Classes map[verdict.Class]int `json:"classes"`
	// Forged counts the voided changes that would be unauthorized without any ruling.
	Forged     int        `json:"forged"`
	Irregulars Irregulars `json:"irregulars"`
	// RevivedUndecided counts the forgeries that the ruling makes valid, and does not list under "revive".
	RevivedUndecided int `json:"revived_undecided,omitempty"`
	// RevivedUntried says that entries are lost, or the replay without the ruling was given up, so Revived has all that it might have shown.
	RevivedUntried bool `json:"revived_untried,omitempty"`
	// StolenApprovals counts the changes that stand although a key ruled stolen signed them.
	StolenApprovals int `json:"stolen_approvals"`
	// WithFormerCustodian counts the custodial parties to verdicts whose contact is a former custodian.
	WithFormerCustodian int `json:"with_former_custodian,omitempty"`
	// LackingKeys counts the changes to review that have LacksKeys.
	LackingKeys uint64 `json:"lacking_keys,omitempty"`
	// Reviewable counts all that Review would list if it had no limit.
	Reviewable uint64 `json:"reviewable"`
	// ReviewableBeforeBase counts those that lie before Base, which knows only their number.
	ReviewableBeforeBase uint64 `json:"reviewable_before_base,omitempty"`
	// UnlistedReview counts those that are only in ReviewFile.
	UnlistedReview uint64 `json:"unlisted_review,omitempty"`
	// MoreUnwitnessed is set if Unwitnessed was cut short.
	MoreUnwitnessed   bool   `json:"more_unwitnessed,omitempty"`
	DocumentsRestored uint64 `json:"documents_restored"`
	DocumentsMissing  int    `json:"documents_missing"`
	// DocumentsUnread counts those that are in no source whose documents could be read.
	DocumentsUnread int `json:"documents_unread"`
	// DocumentsPending says that some are not checked yet, so those counts are not final.
	DocumentsPending bool   `json:"documents_pending,omitempty"`
	Dates            []Date `json:"dates,omitempty"`
}

// BaseSize is how many entries were taken on the word of the Base's signers.
func (s *Summary) BaseSize() uint64 {
	if s.Base == nil {
		return 0
	}
	return s.Base.Size
}

// Basis is what vouches for a head.
type Basis string

// The bases of a head.
const (
	Fenced     Basis = "fence"      // a quorum's answers to a fence
	Ruled      Basis = "ruling"     // the trustees' cut, which gives up the other answers
	Live       Basis = "witnesses"  // a quorum's word, while writes may go on
	Checkpoint Basis = "checkpoint" // only what the sources and mirrors hold
)

// Witnesses says how the witnesses' and mirrors' answers bear on the head.
type Witnesses struct {
	Quorum int `json:"quorum"`
	// Within are the witnesses whose last checkpoint is in the head.
	Within []string `json:"within"`
	// Outside are the last checkpoints that are not: later ones, or other branches.
	Outside []head.Branch `json:"outside,omitempty"`
	// Silent gives the reason for each witness or mirror without a good answer.
	Silent map[string]string `json:"silent,omitempty"`
}

// A Source says how far one source can be believed.
type Source struct {
	Name string `json:"name"`
	// Error is why it could not be opened.
	Error string `json:"error,omitempty"`
	Size  uint64 `json:"size"`
	// Agreed is how many leading entries of its history are proven true. Exact
	// says that the next one, if it has one, is proven not to be in the head.
	Agreed uint64 `json:"agreed"`
	Exact  bool   `json:"exact"`
	// Rewritten says that it parts from the head before either ends.
	Rewritten bool `json:"rewritten"`
	// Foreign says that it is so from the first entry, and shows another registry's founding record.
	Foreign bool `json:"foreign,omitempty"`
	// Probes counts the hashes compared, and RoundTrips the rounds of questions
	// to the witnesses, to find all this.
	Probes     int `json:"probes"`
	RoundTrips int `json:"round_trips"`
	// Tainted is the rest of the source. Only what hashes into the head is used.
	Tainted *stitch.Span `json:"tainted,omitempty"`
	// LastAgreed is the newest checkpoint that witnesses retain and it shares.
	LastAgreed *checkpoint.Tree `json:"last_agreed,omitempty"`
	// When is when the witnesses' history passed Agreed.
	When dating.Period `json:"when,omitzero"`
	// Damaged lists the chunks, among those read, that were not as its hashes claim.
	Damaged []stitch.Span `json:"damaged,omitempty"`
	// Unread is why some of it could not be read. Nothing is said of that part.
	Unread string `json:"unread,omitempty"`
	// Unchecked says that some of the Agreed entries were not read from it, so that
	// only its stored hashes are known to be true.
	Unchecked bool `json:"unchecked,omitempty"`
	// Used counts the entries that this run took from it in whole chunks.
	Used uint64 `json:"used"`
	// BadDocuments counts those that it should hold and has lost or altered.
	BadDocuments uint64 `json:"bad_documents"`
}

// A Date is how a ruling's "since" became an index. The log reached From before
// that time and Until after it, and the witnesses retain nothing between them.
type Date struct {
	Key   sig.PublicKey `json:"key"`
	Since time.Time     `json:"since"`
	From  uint64        `json:"from"`
	Until uint64        `json:"until"`
}

// A Change is one entry as a report shows it.
type Change struct {
	Index uint64   `json:"index"`
	ID    entry.ID `json:"id"`
	// Class, Fault, Skipped and ReliedOn are as in verdict.Verdict. A change
	// listed for review has none of them.
	Class    verdict.Class  `json:"class,omitzero"`
	Fault    rules.Fault    `json:"fault,omitzero"`
	Skipped  []number.Range `json:"skipped,omitempty"`
	ReliedOn []uint64       `json:"relied_on,omitempty"`
	// Causes are the root causes that a dependent change's links lead to.
	Causes []uint64 `json:"causes,omitempty"`
	// Forged is the fault that a voided change has even without any ruling.
	Forged rules.Fault `json:"forged,omitzero"`
	// These are set in Findings.Irregular. Doubtful says that voiding it may undo what an honest leader
	// saved, and Doubt why. NoAlarm says that an ordinary fault explains it, with no intruder.
	Irregular rules.Irregularity `json:"irregular,omitzero"`
	Doubtful  bool               `json:"doubtful,omitempty"`
	Doubt     Doubt              `json:"doubt,omitempty"`
	NoAlarm   bool               `json:"no_alarm,omitempty"`
	Decision  Decision           `json:"decision,omitempty"`
	// LacksKeys says that a change under review, from before version 5 of the rules, lacks keys that leaders now ask for.
	LacksKeys bool `json:"lacks_keys,omitempty"`
	// StolenApproval says that a change under review was signed by a key ruled stolen.
	StolenApproval bool `json:"stolen_approval,omitempty"`
	// Earlier says that an earlier recovery has set it aside already.
	Earlier bool `json:"earlier,omitempty"`
	// When is given for the first and last new root causes, and those with the most dependents.
	When dating.Period `json:"when,omitzero"`
	// Sources are those that hold an unwitnessed change.
	Sources []string `json:"sources,omitempty"`

	// The rest is absent for an entry that is not a change.
	Op      string           `json:"op,omitempty"`
	Says    string           `json:"says,omitempty"`
	Parties []entry.HolderID `json:"parties,omitempty"`
	Range   *number.Range    `json:"range,omitempty"`
	// Signers are the keys whose signatures hold.
	Signers []sig.PublicKey `json:"signers,omitempty"`
	// Unsigned is the change without its signatures, for entry.ParseChange. It is
	// left out of Review.
	Unsigned []byte `json:"unsigned,omitempty"`

	// unlisted says that Judged made it of a line.
	unlisted bool
}

// A Holder is a party as the legitimate state has it. Its text is users' own.
type Holder struct {
	// Exists is false if its enrolment was skipped or never seen.
	Exists bool   `json:"exists"`
	Handle string `json:"handle,omitempty"`
	Name   string `json:"name,omitempty"`
	// LostKeys counts its keys that the ruling removes, and Keyless says that too few are
	// left to manage it. Both are given only if it loses a key or is party to a verdict.
	LostKeys int  `json:"lost_keys,omitempty"`
	Keyless  bool `json:"keyless,omitempty"`
	// Custodial says that only the custodian signs for it, so that it has no key to send. It is given with those two.
	Custodial bool `json:"custodial,omitempty"`
}

// Documents is the state of the evidence and personal data that changes name.
type Documents struct {
	Checked uint64 `json:"checked"`
	// Erased are validly erased. They are never restored or missed.
	Erased []Document `json:"erased,omitempty"`
	// ErasedLater are absent from some source, and a valid change that was saved after the head erased them.
	ErasedLater []Document `json:"erased_later,omitempty"`
	// Restored are lost or altered in some sources and whole in another.
	Restored []Document `json:"restored,omitempty"`
	// Missing are whole in no source, and every source was read.
	Missing []Document `json:"missing,omitempty"`
	// Unread gives the reason for each source whose documents could not be read.
	Unread map[string]string `json:"unread,omitempty"`
}

// A Document is named by its hash and the change that brought it.
type Document struct {
	Index uint64     `json:"index"`
	Hash  entry.Hash `json:"hash"`
	// BadIn are the sources that should hold it and do not.
	BadIn []string `json:"bad_in,omitempty"`
	// FallenErasure is set for a missing one that sources lack after an erasure which does not stand. It is that entry's index.
	FallenErasure uint64 `json:"fallen_erasure,omitempty"`
	// Unread is set, in saved progress, if a source that may hold it could not be read.
	Unread bool `json:"unread,omitempty"`
}

// Write saves the findings in an audit's directory.
func (f *Findings) Write(dir string) error {
	// The files can be long. They are written at once, but the findings appear last.
	lists := sync.OnceValue(func() error { return cmp.Or(f.writeLedger(dir), f.writeReview(dir)) })
	go lists() //nolint:errcheck // it is asked again below
	rest := struct {
		*Findings
		Quarantine any `json:"quarantine,omitempty"`
		Review     any `json:"review,omitempty"`
	}{Findings: f}
	err := durable.StreamUncached(filepath.Join(dir, workdir.FindingsFile), 0o644, func(w io.Writer) error {
		return workdir.WriteWrapped(w, func(w io.Writer) error {
			return cmp.Or(codec.WriteJSONWithLists(w, rest, codec.ListOf("review", f.Review), codec.ListOf("quarantine", f.Quarantine)), lists())
		})
	})
	return cmp.Or(lists(), err, f.noteIrregular(dir))
}

// NoteUntold sets UntoldFrom as the notices of the recovery that follows chain will have it.
// Its record needs only the epoch, the head and the answers.
func (f *Findings) NoteUntold(chain *trust.Chain, record *trust.Record) {
	if end, overtakes := notice.Overtakes(chain, record); overtakes {
		f.UntoldFrom = &end
	}
}

// Inputs are what an audit was given besides its sources, its trust file and its ruling.
// The findings keep them, so that another ruling is tried on the same evidence.
type Inputs struct {
	SkipMirrors []string `json:"skip_mirrors,omitempty"`
	// Receipts are whole, since they can change the head.
	Receipts []string `json:"receipts,omitempty"`
	// Certificates are absolute paths.
	Certificates []string `json:"certificates,omitempty"`
	Irregular    Decision `json:"irregular,omitempty"`
}

// Key names the document to a store.
func (doc Document) Key() document.Key { return document.Key{Index: doc.Index, Hash: doc.Hash} }
