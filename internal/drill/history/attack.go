package history

import (
	"context"
	"fmt"
	"strings"

	"meridian.example/cadastre/rules"
)

// An attack is a plot, a shape of everyday traffic, and what is done to the copies.
type attack struct {
	name, about string
	script      func(*plot)
	shape       func(*random) shape
	tamper      func(context.Context, *scene) error
	// ending, if set, says what the witnesses and mirrors have of the last rounds.
	ending func(*ending) error
	// needsEscrow is set if the old kind of epoch has no such step to stop at.
	needsEscrow bool
	// needsWholeLog is set if tamper or ending cannot work on one part.
	needsWholeLog bool
	// leastRules is the first version of the rules that has the script's changes.
	leastRules uint32
}

// A shape bends the everyday traffic to defeat batching, caching or sharding.
type shape struct {
	oneHolder, oneRecord bool
	// imported has ten times the records from the founding, and one edit in each batch.
	imported bool
	// resale has a transfer and a key change in every ten changes.
	resale  bool
	keyLife int // changes that a key signs, on average
	bunch   int // bad signatures in a row
}

// editsPerBadSignature makes 0.3% of all changes bad.
const editsPerBadSignature = 300

// The attacks that a recovery's caller has to treat specially.
const (
	Standard       = "standard"
	StolenKeys     = "stolen-keys"
	LyingWitnesses = "lying-witnesses"
	SecondRecovery = "second-recovery"
	Board          = "board"
)

const everyChunkDamaged = "every-chunk-damaged"

func attacks() []attack {
	return []attack{
		{name: Standard, about: "one forged contact, 5,000 transfers, a rewritten backup and an unwitnessed tail"},
		{name: "takeover", about: "the stolen blocks are resold, split, bought back and reallocated", script: takeover},
		{name: "rewrite", about: "every replica and backup is rewritten months back", tamper: rewriteAll},
		{name: "no-good-copy", about: "every copy is damaged somewhere else", script: withJunk, tamper: damageAll},
		{name: StolenKeys, about: "valid signatures by stolen keys, a ruling, and a second intrusion", script: stolenKeys},
		{name: LyingWitnesses, about: "9 witnesses lie, and a few honest ones saw the tail"},
		{name: "one-holder", about: "slow: all traffic on one block of one holder", shape: func(*random) shape {
			return shape{oneHolder: true}
		}},
		{name: "one-record", about: "slow: every edit on one record", shape: func(*random) shape { return shape{oneRecord: true} }},
		{name: "short-lived-keys", about: "slow: a key is replaced after 8 to 16 changes", shape: func(r *random) shape {
			return shape{keyLife: r.between(8, 16)}
		}},
		{name: "long-chains", about: "slow: 2% of the changes each depend on the one before", script: longChains},
		{name: "bad-signatures-thin", about: "slow: 0.3% bad signatures, one at a time", shape: func(*random) shape {
			return shape{bunch: 1}
		}},
		{name: "bad-signatures-bunched", about: "slow: 0.3% bad signatures, 50 to 500 in a row", shape: func(r *random) shape {
			return shape{bunch: r.between(50, 500)}
		}},
		{name: "imported", about: "slow: a large imported registry, edited one change a batch", shape: func(*random) shape {
			return shape{imported: true}
		}},
		{name: "resale", about: "slow: a tenth of the changes are sales, and a tenth key changes", shape: func(*random) shape {
			return shape{resale: true}
		}},
		{name: SecondRecovery, about: "slow: a second recovery, after one with a dependent verdict in 150 changes", script: shorterChains},
		{name: everyChunkDamaged, about: "slow: no copy has any chunk whole", tamper: damageEveryChunk},
		{name: "fence-in-vote", about: "the tail is at every mirror, and one vote short", ending: fenceInVote, needsEscrow: true},
		{name: "fence-in-escrow", about: "the tail has every vote, and one mirror's cosignature", ending: fenceInEscrow, needsEscrow: true},
		{name: "fence-in-cosign", about: "the last round is escrowed, and 16 witnesses have cosigned it", ending: fenceInCosign, needsEscrow: true},
		{name: "hidden-note", about: "9 liars deny the last saved round, and no copy has its note", ending: hiddenNote},
		{name: "split-votes", about: "the witnesses are led down two branches that nobody holds", ending: splitVotes},
		{name: "checkpoint-flood", about: "each witness is left at another of many checkpoints that nobody holds", ending: checkpointFlood},
		{name: "lying-mirror", about: "one of the two mirrors that saved the last round answers with a rival", ending: lyingMirror},
		{name: "stolen-custodian", about: "the custodian's key edits, sells and claims custodial holders, and a ruling undoes that", script: stolenCustodian},
		{name: "as-sets", about: "the forged contact replaces AS sets, and sells their AS numbers", script: forgedSets, leastRules: rules.SetsVersion},
		{name: Board, about: "as stolen-keys, with one more key that was stolen 150 days ago, and no second intrusion", script: boardsIncident},
	}
}

// Attacks returns the attacks' names.
func Attacks() []string {
	var names []string
	for _, a := range attacks() {
		names = append(names, a.name)
	}
	return names
}

// DescribeAttacks returns a line about each attack.
func DescribeAttacks() string {
	var b strings.Builder
	for _, a := range attacks() {
		fmt.Fprintf(&b, "  %-24s%s\n", a.name, a.about)
	}
	return b.String()
}

func findAttack(name string) (attack, error) {
	for _, a := range attacks() {
		if a.name != name {
			continue
		}
		if a.script == nil {
			a.script = standard
		}
		if a.shape == nil {
			a.shape = func(*random) shape { return shape{} }
		}
		a.needsWholeLog = a.tamper != nil || a.ending != nil
		if a.tamper == nil {
			a.tamper = rewriteAndDamage
		}
		return a, nil
	}
	return attack{}, fmt.Errorf("there is no attack %.40q: use one of %s", name, strings.Join(Attacks(), ", "))
}
