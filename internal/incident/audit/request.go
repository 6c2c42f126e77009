package audit

import (
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Setup is the registry, the evidence and the machines that one command's audits have in common.
type Setup struct {
	Chain   *trust.Chain
	Sources provenlog.Sources
	// CutAt, if set, is the head that the trustees name where the answers settle none.
	CutAt *checkpoint.Tree
	// RulingFile is where the command's draft ruling was read, if it has one.
	RulingFile string
	// TakeBack names the decisions that were tried in Dir, and that the ruling is to go without.
	TakeBack []string
	// Irregular, if set, overrides a draft's decision on irregular changes.
	Irregular findings.Decision
	// Scan checks every byte of every source, and not just one good copy.
	Scan bool

	// Dir holds the progress and the findings.
	Dir    string
	Client *cosign.Client
	Log    *progress.Log
	// Workers is as in replay.Machine. Pool, if set, lends other machines' cores.
	Workers int
	Pool    *worker.Pool
	// Memory, unless 0, replaces the limit in bytes at which an audit refuses or stops.
	Memory uint64
	// Allowance, unless nil, replaces that of a replay without the ruling.
	Allowance *replay.Cost
	// StopsEvery, unless 0, replaces the time between a first audit's stopovers.
	StopsEvery time.Duration
}

// Search returns what settles the head of Chain as it is now.
func (s *Setup) Search() *settle.Search {
	return &settle.Search{Chain: s.Chain, Sources: s.Sources, CutAt: s.CutAt, Dir: s.Dir, Client: s.Client, Log: s.Log}
}

func (s *Setup) machine() replay.Machine { return replay.Machine{Scratch: s.Dir, Workers: s.Workers} }

// A Request is what one audit is for, and what its caller knows already.
type Request struct {
	Purpose Purpose
	// Draft is a ruling whose effect to show.
	Draft ruling.Draft
	// Unreported says that the findings will not be written. No node is then compared with the head, which a liar can drag out.
	Unreported bool

	// Bases, if set, lets the replay start from a base that trustees vouched for. Only a trustee may set it:
	// everybody else believes nothing but the founding record.
	Bases *coldstart.Finder
	// Passes are sizes that the replay must pass on its way, if they lie after its base. No progress is used that has reached one.
	Passes []uint64
	// Taker, if set, is given the base at each of those.
	Taker BaseTaker

	// FencedHere is the epoch that the recovery in Dir has fenced, or 0. See cosigners.LearnAfterFence.
	FencedHere uint64
	// IsPrompt has Learn wait out no silent node of a fenced epoch, since stopped writes wait for the caller. See cosigners.LearnPromptly.
	IsPrompt bool
	// Closed says that Learn found the chain's newest epoch fenced at any cosigner, so that it may have a successor.
	// Only Writes says whether that has stopped anything.
	Closed bool
	Writes cosigners.Writes
	// From, if set, is an earlier audit by this process, which takes the place of the progress in Dir. It is not modified.
	From *Result
	// Progress, if set, is a saved.Prefetch of Dir. An audit uses it up.
	Progress func() (*saved.Progress, error)
	// Fingerprints, if set, speed up the second proof of a chunk that an audit with the same has read.
	Fingerprints *stored.Fingerprints
	// Building is as in replay.Observers.
	Building func(*state.Preview)
	// Report, if set, writes the final findings in another form, while Run writes its own files.
	Report func(dir string, f *findings.Findings) error
}

// A Purpose is why an audit is made. It decides what the audit may leave out, or take from an earlier one.
type Purpose int

// The purposes.
const (
	// InFull hashes every entry again, looks again for every document, and checks every seal.
	InFull Purpose = iota
	// ForOperator is InFull, but only a trial (trial.go) if the ruling has changed since the last audit in Dir.
	ForOperator
	// ForQuestion shows what a ruling would do. It may be a trial, and checks no seals.
	ForQuestion
	// BeforeFence tries a recovery's ruling while the registry still runs. It checks no seals.
	BeforeFence
	// ForRecovery examines the head of a fenced registry. It leaves out only the seals.
	ForRecovery
	// ForTrustee examines the head of a record, or gets ready to. It vouches for roots and
	// not for copies, so it hashes no entry again that an earlier audit has read.
	ForTrustee
	// ForSitting is ForTrustee, for the head of a sitting. It always asks which bases are vouched.
	ForSitting
	// ForMonitor is one of a monitor's turns. It only probes the entries that an earlier turn has read.
	ForMonitor
	// ForOldSeals runs beside a monitor, as its turns do, and checks the seals however many there are.
	ForOldSeals
)

func (p Purpose) mayBeTrial() bool { return p == ForOperator || p == ForQuestion }

// isQuick reports whether somebody waits to hear only what a ruling does.
func (p Purpose) isQuick() bool { return p == ForQuestion || p == BeforeFence }

func (p Purpose) isTrustees() bool { return p == ForTrustee || p == ForSitting }

func (p Purpose) isMonitors() bool { return p == ForMonitor || p == ForOldSeals }

// isForReading reports whether somebody has asked for the findings themselves, and not for what follows from them.
func (p Purpose) isForReading() bool { return p == InFull || p == ForOperator }
