// Checks checkpoints against a c2sp.org/tlog-policy file, and Merkle proofs.
import { createPublicKey, verify } from 'node:crypto';
import { join, need, sha256 } from './change.mjs';

export const base64 = (text) => Buffer.from(text, 'base64');

function parseKey(vkey) {
  const [, name, id, data] = vkey.match(/^([^+]+)\+([0-9a-f]{8})\+(.+)$/);
  const x = base64(data).subarray(1).toString('base64url');
  return { name, id, key: createPublicKey({ key: { kty: 'OKP', crv: 'Ed25519', x }, format: 'jwk' }) };
}

// checkCheckpoint returns the number, the root and the epoch record's digest of a note that satisfies policy.
export function checkCheckpoint(policy, note) {
  const split = note.lastIndexOf('\n\n') + 1;
  const text = note.slice(0, split);
  const lines = note.slice(split).trim().split('\n').map((line) => line.split(' '));
  const signatureBy = ({ name, id }) =>
    lines.filter((line) => line[1] === name).map((line) => base64(line[2])).find((s) => s.toString('hex', 0, 4) === id)?.subarray(4);
  const [, origin, size, root] = text.match(/^(.+)\n([1-9]\d{0,14})\n([A-Za-z0-9+/]{43}=)\n$/) ?? [];
  need(origin, 'the checkpoint is malformed');

  const met = new Map();
  let logged = false;
  let quorum;
  for (const [keyword, name, ...rest] of policy.split('\n').map((line) => line.trim().split(/\s+/))) {
    if (keyword === 'log') {
      const log = parseKey(name);
      const s = signatureBy(log);
      logged ||= log.name === origin && s?.length === 64 && verify(null, Buffer.from(text), log.key, s);
    } else if (keyword === 'witness') {
      const witness = parseKey(rest[0]);
      const s = signatureBy(witness);
      met.set(name, s?.length === 72 && verify(null, Buffer.from(`cosignature/v1\ntime ${s.readBigUInt64BE()}\n${text}`), witness.key, s.subarray(8)));
      need(!s || met.get(name), `the cosignature of ${name} is bad`);
    } else if (keyword === 'group') {
      const [count, ...members] = rest;
      met.set(name, members.filter((member) => met.get(member)).length >= ({ all: members.length, any: 1 }[count] ?? Number(count)));
    } else if (keyword === 'quorum') {
      quorum = name;
    }
  }
  need(logged, "the checkpoint is not signed by the policy's log");
  need(met.get(quorum), 'the checkpoint is not fully cosigned');
  const [epoch, digest] = origin.split('/').slice(-2);
  return { epoch: Number(epoch), digest, size: Number(size), root: base64(root) };
}

// climb hashes from node `index` of a level to the root, where `last` is that
// level's last node. It returns that root, and the root of the tree that ends
// with the starting node (RFC 9162, sections 2.1.3.2 and 2.1.4.2).
function climb(index, last, hash, proof) {
  let [root, prefix] = [hash, hash];
  for (const sibling of (proof ?? []).map(base64)) {
    need(last > 0n && sibling.length === 32, 'the proof is malformed');
    if (index % 2n === 1n || index === last) {
      [root, prefix] = [sha256(1, sibling, root), sha256(1, sibling, prefix)];
      while (index % 2n === 0n && index > 0n) [index, last] = [index / 2n, last / 2n];
    } else {
      root = sha256(1, root, sibling);
    }
    [index, last] = [index / 2n, last / 2n];
  }
  need(last === 0n, 'the proof is too short');
  return { root, prefix };
}

export function checkInclusion(tree, index, entry, proof) {
  need([index, tree.size].every(Number.isSafeInteger) && index >= 0 && index < tree.size, 'the index of a proof is outside the tree');
  need(climb(BigInt(index), BigInt(tree.size - 1), sha256(0, entry), proof).root.equals(tree.root), 'a proof does not lead to its root');
}

// checkConsistency checks that tree extends the smaller tree old.
export function checkConsistency(old, tree, proof) {
  let [index, last] = [BigInt(old.size - 1), BigInt(tree.size - 1)];
  while (index % 2n === 1n) [index, last] = [index / 2n, last / 2n];
  const [start, rest] = index === 0n ? [old.root, proof] : [base64(proof[0]), proof.slice(1)];
  const { root, prefix } = climb(index, last, start, rest);
  need(join(root, prefix).equals(join(tree.root, old.root)), 'the checkpoints are not one history');
}
