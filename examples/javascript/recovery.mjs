// Proves what the latest recovery made of a logged change, as docs/spec/answers.md
// specifies it. Being in the log is not enough: a recovery may have set it aside.
import { hex, join, list, need, number, range, sha256, uint } from './change.mjs';
import { checkInclusion } from './log.mjs';

// readRecords returns the records from a checked checkpoint's epoch back to epoch 2.
// The origin holds its record's digest, and each record that of the one before,
// so the policy vouches for them all and no trustee's signature need be read.
export function readRecords({ epoch, digest }, file) {
  const bodies = file.split(/^(?=cadastre record v[123]$)/m).map((text) => text.split(/^signature /m)[0]);
  const byDigest = new Map(bodies.map((body) => [sha256(body).toString('hex'), body]));
  const records = [];
  for (; epoch > 1; epoch--) {
    const body = byDigest.get(digest);
    need(/^cadastre record v[123]\n/.test(body ?? ''), `the record of epoch ${epoch} is missing, altered or of an unknown version`);
    const word = (keyword) => body.match(new RegExp(`^${keyword} (\\S+)`, 'm'))?.[1];
    records.push({ kind: word('kind'), head: Number(word('head')), quarantineRoot: word('quarantine-root') ?? '00'.repeat(32) });
    digest = word('previous');
  }
  return records;
}

// Each name's byte is its place, counting from 1 (docs/spec/rules.md).
const CLASSES = ['unauthorized', 'superseded', 'voided', 'dependent', Symbol('unused'), 'inapplicable'];
const FAULTS = [
  'malformed', 'unsigned', 'wrong-context', 'future-stamp', 'expired', 'no-authority', 'stolen-key',
  'withdrawn', 'superseded', 'no-contact', 'not-held', 'no-record', 'voided', 'limited-key',
];

function code(names, name) {
  need(names.includes(name), 'a verdict has an unknown class or fault');
  return names.indexOf(name) + 1;
}

// skipped encodes one number, "FIRST-LAST" or a prefix.
function skipped(text) {
  const [ends, length] = text.split('/');
  const [first, last = first] = ends.split('-');
  if (length === undefined) return range([first, last]);
  const [family, low] = number(first);
  return join(family, low, low.map((byte, i) => byte | (255 >> Math.min(8, Math.max(0, length - 8 * i)))));
}

function encode(v) {
  need(Number.isSafeInteger(v.index) && [v.skipped ?? [], v.relied_on ?? []].every(Array.isArray), 'a verdict is malformed');
  return join(uint(v.index), hex(v.id), code(CLASSES, v.class), code(FAULTS, v.fault), list(v.skipped ?? [], skipped), list(v.relied_on ?? [], uint));
}

// verdictOn returns the verdict on the entry at index, or null if it is proven to have none.
export function verdictOn(records, index, quarantine) {
  const recovery = records.find((record) => record.kind === 'recovery');
  if (!recovery || index >= recovery.head) return null;
  const root = hex(recovery.quarantineRoot);
  if (root.equals(sha256())) return null; // it set nothing aside
  const { size, from, verdicts, proofs } = quarantine ?? {};
  need(Array.isArray(verdicts) && [1, 2].includes(verdicts.length) && Number.isSafeInteger(from), 'the reply shows nothing of the quarantine');
  verdicts.forEach((verdict, i) => checkInclusion({ size, root }, from + i, encode(verdict), proofs[i]));
  // Verdicts are in order of index, so those side by side leave no room for another.
  const covered = (verdicts[0].index <= index || from === 0) && (verdicts.at(-1).index >= index || from + verdicts.length === size);
  need(covered, 'the reply shows another part of the quarantine');
  return verdicts.find((verdict) => verdict.index === index) ?? null;
}
