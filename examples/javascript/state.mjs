// Reads state proofs, as docs/spec/state.md specifies them: enough to learn who
// holds one number, and the context that changes are signed for.
import { join, need, number, sha256 } from './change.mjs';

class Reader {
  constructor(bytes) {
    this.rest = bytes;
  }
  take(n) {
    need(n <= this.rest.length, 'the proof is cut short');
    const taken = this.rest.subarray(0, n);
    this.rest = this.rest.subarray(n);
    return taken;
  }
  uint() {
    const byte = this.take(1)[0];
    if (byte < 128) return byte;
    const high = this.uint();
    need(high > 0, 'a number is not in its shortest form');
    return byte - 128 + 128 * high;
  }
}

// Keys are strings of "0" and "1".
const toBits = (bytes) => [...bytes].map((byte) => byte.toString(2).padStart(8, '0')).join('');
const toBytes = (bits) => Buffer.from((bits.match(/.{1,8}/g) ?? []).map((byte) => parseInt(byte.padEnd(8, '0'), 2)));
const [ABSENT, HASHED, SHOWN] = [0, 1, 2];
const HOLDING = 2;

function readNode(reader, known) {
  const form = reader.take(1)[0];
  const [own, ...below] = [0, 2, 4].map((shift) => (form >> shift) & 3);
  need(form < 128 && Math.max(own, ...below) <= SHOWN && (own !== ABSENT || !below.includes(ABSENT)), 'a node has an impossible form');
  let key = known;
  if (form & 64) {
    const [length, start] = [reader.uint(), known.length >> 3];
    need(length > known.length, 'an edge is too short');
    const padded = known.slice(0, 8 * start) + toBits(reader.take(Math.ceil(length / 8) - start));
    key = padded.slice(0, length);
    need(key.startsWith(known) && !padded.includes('1', length), 'a key does not belong where it is');
  }
  need(key.length <= 768, 'a key is too long');
  const part = (shape, show) => (shape === ABSENT ? null : shape === HASHED ? { hash: reader.take(32), hidden: true } : show());
  const value = part(own, () => ((bytes) => ({ bytes, hash: sha256(bytes) }))(reader.take(reader.uint())));
  const children = below.map((shape, bit) => part(shape, () => readNode(reader, key + bit)));
  const parts = [value, ...children];
  const present = parts.reduce((set, p, i) => set | (p ? 1 << i : 0), 0);
  return { key, value, children, hash: sha256(present, key.length >> 8, key.length & 255, toBytes(key), parts.filter(Boolean).map((p) => p.hash)) };
}

// open returns the top node of a proof.
function open(root, proof) {
  need(proof[0] === 1, 'the proof has an unknown version');
  const reader = new Reader(proof.subarray(1));
  const top = readNode(reader, '');
  need(reader.rest.length === 0, 'the proof is padded: bytes follow its end');
  need(top.hash.equals(root), 'the proof does not hash to the state root');
  return top;
}

// along returns the nodes whose key is a prefix of key.
function along(node, key) {
  const found = [];
  for (; node && key.startsWith(node.key); node = node.children[key[node.key.length]]) {
    need(!node.children[key[node.key.length]]?.hidden, 'the proof hides part of the path');
    found.push(node);
  }
  return found;
}

function valueOf(node) {
  need(!node?.value?.hidden, 'the proof hides a value');
  return node?.value?.bytes;
}

const get = (top, key) => valueOf(along(top, toBits(key)).find((node) => node.key === toBits(key)));

// holdingsAt checks a node's bucket, if it has one, and returns the holdings in it.
function holdingsAt(node, width) {
  if (!valueOf(node)) return [];
  const [bucket, holdings] = [new Reader(valueOf(node)), []];
  let previous = Buffer.of();
  do {
    const [kind, family] = bucket.take(2);
    const [first, last, body] = [bucket.take(width), bucket.take(width), bucket.take(bucket.uint())];
    const name = join(first, last.map((byte) => ~byte), kind); // sorts in name order
    need(kind <= HOLDING && body.length > 0 && first.compare(last) <= 0 && previous.compare(name) < 0, 'a bucket is malformed');
    const [low, high] = [first, last].map((end) => toBits(join(family, end)));
    const longest = low === node.key || low[node.key.length] !== high[node.key.length];
    need(low.startsWith(node.key) && high.startsWith(node.key) && longest, 'an item is filed under another prefix than its own');
    if (kind === HOLDING) holdings.push({ first, last, holder: new Reader(body).take(32) });
    previous = name;
  } while (bucket.rest.length > 0);
  return holdings;
}

const overlap = (a, b) => a.first.compare(b.last) <= 0 && b.first.compare(a.last) <= 0;

// holderOf returns the id of whoever holds one number, or null.
export function holderOf(root, proof, text) {
  const [top, [family, wanted]] = [open(root, proof), number(text)];
  const key = toBits(join(family, wanted));
  const path = along(top, key);
  const holdings = path.flatMap((node) => holdingsAt(node, wanted.length));
  need(holdings.every((a) => holdings.every((b) => a === b || !overlap(a, b))), 'the state has holdings that overlap');
  const holder = holdings.find((holding) => overlap(holding, { first: wanted, last: wanted }))?.holder;
  // That nobody holds the number also rests on the first node that leaves its path.
  const beyond = path.length === 0 ? top : path.at(-1).children[key[path.at(-1).key.length]];
  need(holder || !beyond?.key.startsWith(key.slice(0, 8)) || beyond.key.length <= key.length, 'a key is too long for its family');
  need(!holder || get(top, join(0x80, holder)), 'a holding names a missing holder');
  return holder?.toString('hex') ?? null;
}

// contextOf reads the answer to the query "meta:".
export function contextOf(root, proof) {
  const meta = new Reader(get(open(root, proof), [0xe0]) ?? Buffer.of());
  meta.uint(); // the version of the rules
  return meta.take(32).toString('hex');
}
