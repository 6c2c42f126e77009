// A small verifying client for one replica and one epoch, using only Node's
// standard library. It starts from the newest checkpoint that it has kept on
// disk, it does not tell how old that is, and it makes one call at a time.
// The comment of the Go package client lists what a full client adds.
import { need, sha256, signChange } from './change.mjs';
import { base64, checkCheckpoint, checkConsistency, checkInclusion } from './log.mjs';
import { Memory } from './memory.mjs';
import { readRecords, verdictOn } from './recovery.mjs';
import { contextOf, holderOf } from './state.mjs';

export class Client {
  // policy is the output of "cadastre trust policy".
  constructor(url, policy) {
    const memory = new Memory(policy);
    Object.assign(this, { url, policy, memory, head: memory.newest(), records: null, seq: 0, doubtful: new Set() });
  }

  async request(path, query, body) {
    if (this.head) query = { ...query, min: `${this.head.epoch}:${this.head.size}` };
    const options = { method: body ? 'POST' : 'GET', body, redirect: 'error', signal: AbortSignal.timeout(15000) };
    const response = await fetch(`${this.url}${path}?${new URLSearchParams(query)}`, options);
    if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
    return response;
  }

  // advance moves to the head that a reply names, and never backwards.
  async advance({ epoch, size }) {
    const old = this.head;
    if (old?.stateRoot && old.epoch === epoch && old.size === size) return old; // the disk keeps no state root
    const wire = await (await this.request('/v1/head', { at: `${epoch}:${size}` })).json();
    const head = checkCheckpoint(this.policy, wire.checkpoint);
    need(head.epoch === epoch && head.size === size && (!old || size >= old.size), 'the replica went back, or sent another checkpoint');
    this.records ??= readRecords(head, await (await this.request('/v1/epochs', { after: 1 })).text());
    need(this.records.every((record) => size > record.head), 'the checkpoint ends before its epoch starts');
    const seal = base64(wire.seal);
    need(seal.length === 33 && seal[0] === 2, 'the last entry is not a seal');
    checkInclusion(head, size - 1, seal, wire.seal_proof);
    if (old?.size === size) need(old.root.equals(head.root), 'the checkpoints are not one history');
    else if (old) checkConsistency(old, head, (await (await this.request('/v1/consistency', { from: old.size, to: size })).json()).proof);
    this.memory.keep(head);
    return (this.head = { ...head, stateRoot: seal.subarray(1) });
  }

  async prove(q) {
    const answer = Buffer.from(await (await this.request('/v1/lookup', { q })).arrayBuffer());
    need(answer[0] === 1, 'the answer has an unknown version');
    const head = await this.advance({ epoch: Number(answer.readBigUInt64BE(1)), size: Number(answer.readBigUInt64BE(9)) });
    return [head.stateRoot, answer.subarray(29, 29 + answer.readUInt32BE(25))];
  }

  // holderOf returns the id of whoever holds one address or AS number, or null.
  async holderOf(text) {
    return holderOf(...(await this.prove(text)), text);
  }

  // draft stamps and signs an operation, and returns its log entry.
  async draft(op, seeds) {
    const context = contextOf(...(await this.prove('meta:')));
    this.seq = Math.max(this.seq + 1, Date.now() * 1000);
    return signChange({ context, seen: this.head.size, seq: this.seq, op }, seeds).entry;
  }

  // submit returns an outcome: "saved", which is proven, "refused" or "unknown".
  // Heed set_aside, also proven, which marks a saved change that a recovery undid.
  // If it throws, the outcome is unknown: submit the same entry again.
  async submit(entry, documents = []) {
    const name = sha256(entry).toString('hex');
    const inDoubt = this.doubtful.has(name);
    this.doubtful.add(name);
    const change = { entry: entry.toString('base64'), documents: documents.map((d) => d.toString('base64')) };
    const reply = await (await this.request('/v1/submit', {}, JSON.stringify({ changes: [change] }))).json();
    const [{ outcome, reason, retry, busy, index, proof, quarantine, entry: logged }] = reply.results;
    if (outcome === 'refused' && !inDoubt) { // else an earlier attempt may have landed
      this.doubtful.delete(name);
      return { outcome, reason, retry, busy };
    }
    if (outcome !== 'saved') return { outcome: 'unknown', reason };
    need(!logged, 'the replica says that the change is logged with other signatures, which only a full client can check');
    checkInclusion(await this.advance(reply.checkpoint), index, entry, proof);
    const verdict = verdictOn(this.records, index, quarantine);
    this.doubtful.delete(name);
    if (!verdict) return { outcome, index, proof, set_aside: false };
    return { outcome, index, proof, set_aside: true, reason: `a recovery set it aside ${verdict.skipped?.length ? 'in part' : 'wholly'} (${verdict.class})` };
  }
}
