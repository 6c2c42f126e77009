// Encodes and signs changes, as docs/entries.md specifies them.
import { createHash, createPrivateKey, createPublicKey, sign } from 'node:crypto';
import { isIPv4, isIPv6 } from 'node:net';

export function need(condition, problem) {
  if (!condition) throw new Error(problem);
}

export const join = (...parts) => Buffer.concat(parts.flat().map((p) => (typeof p === 'number' ? Buffer.of(p) : Buffer.from(p))));
export const sha256 = (...parts) => createHash('sha256').update(join(...parts)).digest();

// hex reads a key, an id or a hash. Buffer.from alone would stop at a typo, in silence.
export function hex(text) {
  need(typeof text === 'string' && /^[0-9a-f]{64}$/i.test(text), 'a key, id or hash is not 64 hexadecimal digits');
  return Buffer.from(text, 'hex');
}

export function uint(value) {
  need(BigInt(value) >= 0n, `${value} is negative`);
  const out = [];
  for (var n = BigInt(value); n > 127n; n >>= 7n) out.push(Number(n & 127n) | 128);
  return join(out, Number(n));
}

const bytes = (b) => join(uint(Buffer.byteLength(b)), b);
export const list = (items, encode) => join(uint(items.length), items.map(encode));
const flag = (on) => (on ? 1 : 0);
const key = (text) => join(1, hex(text));
const optional = (hash) => (hash ? join(1, hex(hash)) : 0);
const roles = (text) => ['edit', 'transfer', 'manage'].reduce((set, role, i) => set | (flag(text.split(',').includes(role)) << i), 0);
const contact = (c) => join(key(c.key), roles(c.roles), optional(c.details));
const fields = (values = {}) => bytes(join(Object.keys(values).sort().flatMap((name) => [bytes(name), bytes(values[name])])));

// number returns the family and big-endian bytes of "AS64496", "192.0.2.1" or "2001:db8::1".
export function number(text) {
  const digits = (n, width) => n.toString(16).padStart(width, '0');
  if (/^AS\d+$/.test(text) && text.slice(2) < 2 ** 32) return [1, Buffer.from(digits(Number(text.slice(2)), 8), 'hex')];
  if (isIPv4(text)) return [4, Buffer.from(text.split('.').map(Number))];
  need(isIPv6(text) && !text.includes('%'), `${text} is not one address or AS number`);
  const plain = new URL(`http://[${text}]`).hostname.slice(1, -1); // with no dotted part
  const [left, right = []] = plain.split('::').map((half) => half.split(':').filter(Boolean));
  const groups = [...left, ...Array(8 - left.length - right.length).fill('0'), ...right];
  return [6, Buffer.from(groups.map((group) => digits(group, 4)).join(''), 'hex')];
}

// A range is [first, last].
export function range(ends) {
  const [[family, first], [other, last]] = ends.map(number);
  need(family === other && first.compare(last) <= 0, `${ends.join('-')} is not a range`);
  return join(family, first, last);
}

function record(op) {
  const part = op.addresses && !range(op.addresses).equals(range(op.range));
  return [hex(op.holder), flag(op.kind === 'assignment'), range(op.range), part ? join(1, range(op.addresses)) : 0, fields(op.fields)];
}

const operations = {
  enrol: [1, (op) => [fields(op.fields), op.transfer_threshold, op.manage_threshold, list(op.contacts, contact), flag(op.last_resort)]],
  'set-fields': [2, (op) => [hex(op.holder), fields(op.fields)]],
  'set-threshold': [3, (op) => [hex(op.holder), roles(op.role), op.need]],
  'add-contact': [4, (op) => [hex(op.holder), contact(op.contact)]],
  'remove-contact': [5, (op) => [hex(op.holder), key(op.key)]],
  'set-role': [6, (op) => [hex(op.holder), key(op.key), roles(op.role), flag(op.grant)]],
  'set-details': [7, (op) => [hex(op.holder), key(op.key), optional(op.details)]],
  'bind-keys': [8, (op) => [list(op.bindings, (b) => join(hex(b.holder), key(b.key)))]],
  erase: [9, (op) => [hex(op.holder), uint(op.index), hex(op.document)]],
  'add-numbers': [16, (op) => [range(op.range)]],
  transfer: [17, (op) => [hex(op.from), hex(op.to), range(op.range), flag(op.keep_assignments), uint(op.expires ?? 0), list(op.evidence ?? [], hex)]],
  'add-evidence': [18, (op) => [hex(op.holder), range(op.range), hex(op.document)]],
  withdraw: [19, (op) => [hex(op.holder), hex(op.transfer)]],
  'create-record': [32, record],
  'edit-record': [33, record],
  'delete-record': [34, record],
};

// The DER wrapping in which node:crypto takes an Ed25519 seed (RFC 8410).
const PKCS8 = Buffer.from('302e020100300506032b657004220420', 'hex');

// signChange returns a change's body, ID and log entry. Seeds are hexadecimal.
export function signChange({ context, seen, seq, op }, seeds) {
  const [code, encode] = operations[op.type];
  const body = join(1, code, hex(context), uint(seen), uint(seq), encode(op));
  const id = sha256('cadastre/change/v1\n', body);
  const signatures = list(seeds, (seed) => {
    const secret = createPrivateKey({ key: join(PKCS8, hex(seed)), format: 'der', type: 'pkcs8' });
    const { x } = createPublicKey(secret).export({ format: 'jwk' });
    return join(1, Buffer.from(x, 'base64url'), sign(null, id, secret));
  });
  return { body, id, entry: join(body, signatures) };
}

// documentHash names a document: 16 random bytes, then the content.
export const documentHash = (document) => sha256('cadastre/document/v1\n', document);
