// Checks this client. The Go tests run all three forms:
//
//   node check.mjs vectors VECTORS.json
//   node check.mjs malformed
//   node check.mjs live URL POLICY_FILE REGISTRAR_KEY_FILE
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { documentHash, join, sha256, signChange } from './change.mjs';
import { Client } from './client.mjs';
import { checkConsistency } from './log.mjs';
import { holderOf } from './state.mjs';

const read = (path) => readFileSync(path, 'utf8');

function vectors(path) {
  const { document, changes } = JSON.parse(read(path));
  assert.equal(documentHash(Buffer.from(document.bytes, 'hex')).toString('hex'), document.hash);
  for (const vector of changes) {
    for (const [name, value] of Object.entries(signChange(vector, vector.seeds))) {
      assert.equal(value.toString('hex'), vector[name], `${name} of ${vector.op.type}`);
    }
  }
  console.log(`${changes.length} vectors match`);
}

function malformed() {
  const id = '11'.repeat(32);
  const range = ['192.0.2.0', '192.0.2.255'];
  const body = (op) => signChange({ context: id, seen: 1, seq: 1, op }, []).body;
  const contact = (roles) => ({ type: 'add-contact', holder: id, contact: { key: id, roles } });
  assert.deepEqual(body(contact('Edit, transfer manage')), body(contact('edit,transfer,manage')));
  for (const [op, problem] of [
    [contact('edit,tranfser'), /tranfser/],
    [{ type: 'set-threshold', holder: id, role: 'transfer', need: 257 }, /threshold/],
    [{ type: 'create-record', holder: id, kind: 'Assignment', range }, /Assignment/],
    [{ type: 'create-record', holder: id, kind: 'holding', range, fields: new Map([['a', 'b']]) }, /plain object/],
    [{ type: 'delete-record', holder: id, kind: 'holding', range, adresses: range }, /adresses/],
    [{ type: 'enrol', transfer_threshold: 1, manage_threshold: 1, contacts: [] }, /last_resort/],
    [{ type: 'set-role', holder: id, key: id, role: 'edit' }, /grant/],
    [{ type: 'transfer', from: id, to: id, range, keep_assignments: 'false' }, /keep_assignments/],
    [{ type: 'transfer', from: id, to: id, range, keepAssignments: true }, /keepAssignments/],
    [{ type: 'transfer', from: id, to: id, range, expires: '' }, /whole number/],
  ]) {
    assert.throws(() => body(op), problem);
  }

  // A state whose one key is a byte longer than an IPv4 address.
  const [key, value] = [Buffer.of(4, 192, 0, 2, 1, 0), Buffer.alloc(32)];
  assert.throws(() => holderOf(sha256(1, 0, 48, key, value), join(1, 65, 48, key, value), '192.0.2.1'), /too long/);
  console.log('malformed input is refused');
}

async function live(url, policyFile, keyFile) {
  const policy = read(policyFile);
  const registrar = read(keyFile).match(/^seed (\w+)/m)[1];
  const client = new Client(url, policy);
  const pool = '00'.repeat(32);
  const range = ['3fff::', '3fff::ffff'];

  assert.equal(await client.holderOf('3fff::1'), null);
  const before = client.head;
  const addition = await client.draft({ type: 'add-numbers', range }, [registrar]);
  const saved = await client.submit(addition);
  assert.equal(saved.outcome, 'saved', saved.reason);
  assert.equal((await client.submit(addition)).index, saved.index);
  assert.equal(await client.holderOf('3fff::1'), pool);

  const deed = join(randomBytes(16), 'a deed');
  const evidence = { type: 'add-evidence', holder: pool, range, document: documentHash(deed).toString('hex') };
  assert.equal((await client.submit(await client.draft(evidence, [registrar]), [deed])).outcome, 'saved');
  const stranger = randomBytes(32).toString('hex');
  assert.equal((await client.submit(await client.draft({ type: 'add-numbers', range: ['AS1', 'AS1'] }, [stranger]))).outcome, 'refused');

  // The checks must be able to fail.
  const [root, proof] = await client.prove('3fff::1');
  assert.throws(() => holderOf(root, proof, '10.1.0.1'), /hides/);
  assert.throws(() => holderOf(before.stateRoot, proof, '3fff::1'), /does not hash/);
  const link = await (await client.request('/v1/consistency', { from: before.size, to: client.head.size })).json();
  assert.throws(() => checkConsistency({ ...before, root: client.head.root }, client.head, link.proof), /not one history/);
  await assert.rejects(new Client(url, policy.replace(/group witnesses \w+/, 'group witnesses 9999')).holderOf('AS1'), /not fully cosigned/);
  console.log('the live registry checks out');
}

const [mode, ...args] = process.argv.slice(2);
await { vectors, malformed, live }[mode](...args);
