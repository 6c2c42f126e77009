// Keeps a log's newest checkpoint across restarts, as the name of an empty file.
// A name appears whole, and only smaller ones are removed, so neither a crash nor
// a second process can take the memory back.
import { closeSync, fsyncSync, mkdirSync, openSync, readdirSync, rmSync, writeFileSync } from 'node:fs';
import { homedir } from 'node:os';
import { join } from 'node:path';
import { sha256 } from './change.mjs';

export class Memory {
  // It lies beside the Go client's. Each epoch has its own, since the policy's log line names the epoch.
  constructor(policy) {
    const { CADASTRE_MEMORY, XDG_STATE_HOME } = process.env;
    const home = CADASTRE_MEMORY || join(XDG_STATE_HOME || join(homedir(), '.local', 'state'), 'cadastre');
    this.dir = join(home, 'javascript', sha256(policy.match(/^\s*log\s+(\S+)/m)?.[1] ?? '').toString('hex'));
    mkdirSync(this.dir, { recursive: true });
  }

  checkpoints() {
    const names = readdirSync(this.dir).map((name) => name.match(/^(\d+)-(\d+)-([0-9a-f]{64})$/)).filter(Boolean);
    return names.map(([name, epoch, size, root]) => ({ name, epoch: Number(epoch), size: Number(size), root: Buffer.from(root, 'hex') }));
  }

  newest() {
    return this.checkpoints().sort((a, b) => b.size - a.size)[0] ?? null;
  }

  keep({ epoch, size, root }) {
    writeFileSync(join(this.dir, `${epoch}-${size}-${root.toString('hex')}`), '');
    const dir = openSync(this.dir);
    try {
      fsyncSync(dir);
    } finally {
      closeSync(dir);
    }
    for (const older of this.checkpoints().filter((c) => c.size < size)) rmSync(join(this.dir, older.name), { force: true });
  }
}
