// Encodes and signs changes, as docs/spec/entries.md specifies them.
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
  need((typeof value === 'bigint' || Number.isSafeInteger(value)) && value >= 0 && value < 2 ** 64, `${value} is not a whole number from 0 up`);
  const out = [];
  for (var n = BigInt(value); n > 127n; n >>= 7n) out.push(Number(n & 127n) | 128);
  return join(out, Number(n));
}

// A slip in an operation must be an error. Whatever is signed in its place may well be saved.
function object(value, names) {
  need(value?.constructor === Object, `${value} is not a plain object`);
  for (const name of Object.keys(value)) need(!names || names.includes(name), `"${name}" is not one of: ${names?.join(', ')}`);
  return value;
}

function flag(on, name) {
  need(typeof on === 'boolean', `${name} must be true or false`);
  return on ? 1 : 0;
}

function threshold(n) {
  need(Number.isInteger(n) && n >= 1 && n <= 255, `a threshold of ${n} is not 1 to 255`);
  return n;
}

function place(name, names) {
  need(names.includes(name), `"${name}" is not one of: ${names.join(', ')}`);
  return names.indexOf(name);
}

// roles reads a list as the Go client does: in any case, with commas or spaces.
function roles(names) {
  const listed = names.toLowerCase().split(/[, ]/).filter((name) => name !== '' && name !== 'none');
  return listed.reduce((set, name) => set | (1 << place(name, ['edit', 'transfer', 'manage'])), 0);
}

function text(value) {
  need(typeof value === 'string' && value.isWellFormed(), `${value} is not text`);
  return bytes(value);
}

function contact(c) {
  object(c, ['key', 'roles', 'details']);
  return join(key(c.key), roles(c.roles), optional(c.details));
}

function binding(b) {
  object(b, ['holder', 'key']);
  return join(hex(b.holder), key(b.key));
}

const bytes = (b) => join(uint(Buffer.byteLength(b)), b);
export const list = (items, encode) => join(uint(items.length), items.map(encode));
const key = (digits) => join(1, hex(digits));
const optional = (hash) => (hash === undefined || hash === null ? 0 : join(1, hex(hash)));
const fields = (values = {}) => bytes(join(Object.keys(object(values)).sort().flatMap((name) => [text(name), text(values[name])])));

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
  need(Array.isArray(ends) && ends.length === 2, `${ends} is not [first, last]`);
  const [[family, first], [other, last]] = ends.map(number);
  need(family === other && first.compare(last) <= 0, `${ends.join('-')} is not a range`);
  return join(family, first, last);
}

function record(op) {
  const part = op.addresses !== undefined && !range(op.addresses).equals(range(op.range));
  return [hex(op.holder), place(op.kind, ['holding', 'assignment']), range(op.range), part ? join(1, range(op.addresses)) : 0, fields(op.fields)];
}

const RECORD = 'holder kind range addresses fields';

// Each operation has its code, the members that it takes, and its encoding.
const operations = {
  enrol: [1, 'fields transfer_threshold manage_threshold contacts last_resort', (op) => [
    fields(op.fields), threshold(op.transfer_threshold), threshold(op.manage_threshold), list(op.contacts, contact), flag(op.last_resort, 'last_resort'),
  ]],
  'set-fields': [2, 'holder fields', (op) => [hex(op.holder), fields(op.fields)]],
  'set-threshold': [3, 'holder role need', (op) => [hex(op.holder), roles(op.role), threshold(op.need)]],
  'add-contact': [4, 'holder contact', (op) => [hex(op.holder), contact(op.contact)]],
  'remove-contact': [5, 'holder key', (op) => [hex(op.holder), key(op.key)]],
  'set-role': [6, 'holder key role grant', (op) => [hex(op.holder), key(op.key), roles(op.role), flag(op.grant, 'grant')]],
  'set-details': [7, 'holder key details', (op) => [hex(op.holder), key(op.key), optional(op.details)]],
  'bind-keys': [8, 'bindings', (op) => [list(op.bindings, binding)]],
  erase: [9, 'holder index document', (op) => [hex(op.holder), uint(op.index), hex(op.document)]],
  'put-contact': [10, 'holder contact range', (op) => [hex(op.holder), contact(op.contact), op.range === undefined ? 0 : join(1, range(op.range))]],
  'add-numbers': [16, 'range', (op) => [range(op.range)]],
  transfer: [17, 'from to range keep_assignments expires evidence', (op) => [
    hex(op.from), hex(op.to), range(op.range), flag(op.keep_assignments ?? false, 'keep_assignments'), uint(op.expires ?? 0), list(op.evidence ?? [], hex),
  ]],
  'add-evidence': [18, 'holder range document', (op) => [hex(op.holder), range(op.range), hex(op.document)]],
  withdraw: [19, 'holder transfer', (op) => [hex(op.holder), hex(op.transfer)]],
  'create-record': [32, RECORD, record],
  'edit-record': [33, RECORD, record],
  'delete-record': [34, RECORD, record],
};

// The DER wrapping in which node:crypto takes an Ed25519 seed (RFC 8410).
const PKCS8 = Buffer.from('302e020100300506032b657004220420', 'hex');

// signChange returns a change's body, ID and log entry. Seeds are hexadecimal.
export function signChange({ context, seen, seq, op }, seeds) {
  need(Object.hasOwn(operations, op.type), `there is no operation "${op.type}"`);
  const [code, members, encode] = operations[op.type];
  object(op, ['type', ...members.split(' ')]);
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
