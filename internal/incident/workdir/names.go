// Package workdir names the files in an audit's directory, and reads and writes the small ones.
// What only a recovery adds there, such as its record and its certificate, is named in package recovery.
package workdir

import (
	"fmt"
	"path/filepath"
)

// FindingsFile is the name of the findings in an audit's directory.
const FindingsFile = "findings.json"

// VerdictsFile, in an audit's directory, has every verdict if there are
// many, or the findings leave some out. Its header ends with the quarantine root.
const VerdictsFile = "verdicts"

// ReviewFile, in an audit's directory, has every change to review if the findings leave
// some out. Each line is the JSON of a change, in order of index.
const ReviewFile = "review.jsonl"

// AlarmsFile, in an audit's directory, lists every alarm raised there, as JSON.
const AlarmsFile = "alarms.json"

// IrregularFile, in an audit's directory, has the index of the last irregular change
// that an audit there found, and those that were shown. A recovery reads it sooner than it could the findings.
const IrregularFile = "irregular.json"

// TriedRulingFile, in an audit's directory, identifies the last ruling that was given there.
const TriedRulingFile = "tried-ruling.json"

// SealsFile, in an audit's directory, holds what is known of the seals, as JSON.
const SealsFile = "seals.json"

// AdoptedPagesFile lists the AS sets that fallen changes had cost a page, or given one, when version 7 of the rules was adopted.
const AdoptedPagesFile = "adopted-pages.json"

// ProgressFile, in an audit's directory, is a header line, a line of JSON with its
// checksum, and a saved replay. It is believed, so an audit's directory must be on a clean machine.
const ProgressFile = "progress"

// UnruledFile has the form of ProgressFile, and the replay without the ruling, with its count.
const UnruledFile = "unruled"

// StopoverFile, with a size, has the form of ProgressFile, and is how far a trustee's unfinished replay had got.
const StopoverFile = "stopover"

// NamedFile, in an audit's directory, lists the documents that the entries of the progress name.
const NamedFile = "documents.list"

// ProgressBeforeLoss is the folder of dir that keeps an epoch's progress, before one is saved that lacks some entries.
func ProgressBeforeLoss(dir string, epoch uint64) string {
	return filepath.Join(dir, fmt.Sprint("before-loss-", epoch))
}

// AnswersFile has the cosigners' answers to a fence. Only a recovery writes it, so it marks an operator's directory.
const AnswersFile = "answers"

// DatesDir is where, in its directory, an audit keeps the witnesses' snapshots and the dates of rulings.
const DatesDir = "dates"

// RepairsDir is where, in its directory, an audit keeps the chunks that it had to stitch.
const RepairsDir = "stitched"

// CopyDir is where an audit keeps what it has fetched of the log, so that no later command fetches it again.
// Beside it, copy.unkept has a challenge for the nodes about each chunk for which there was no room,
// and preludes/ is the folder of a densewire.Client.
const CopyDir = "copy"

// BasesDir is a basestore.Folder: in an audit's directory, with what a trustee has fetched or made, and in a mirror's.
const BasesDir = "bases"

// ComparedBasesFile has the bases that replays in this directory gave, from the first entry.
const ComparedBasesFile = "compared-bases.json"

// FromBaseDir has, in a folder named by the base's digest, the progress of a trustee's replay that began at a base.
const FromBaseDir = "from-base"

// AskedFile says when the sources were last asked whether they hold all of CopyDir, and which chunks they did not.
const AskedFile = "copy.asked"

// SeedDir is where a recovery leaves its seed, within its directory.
const SeedDir = "seed"

// OpenRoundDir is where a recovery of a release up to 0.7.0 kept the entries that only replicas had.
const OpenRoundDir = "open-round"
