"""A small registry of real processes, founded with `cadastre init` on a loopback address of its own, and an
intruder who has its log key. Needs `cadastre` on PATH, and Python 3.9 with `cryptography`. KEEP=1 keeps the temp dir."""
import base64, hashlib, http.client, http.server, ipaddress, json, os, random, re, shutil, signal, socket
import struct, subprocess, sys, tempfile, threading, time, traceback
try: from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
except ImportError: print('ERROR: needs the Python package cryptography'); sys.exit(2)
from cryptography.hazmat.primitives import serialization as S
CONTROL = bool(os.environ.get('CONTROL')); T0 = time.time(); POOL = bytes(32)
sha = lambda b: hashlib.sha256(b).digest()
b64 = lambda b: base64.b64encode(b).decode()
lines = lambda *a: ''.join(f'{x}\n' for x in a).encode()
def say(*a): print(f'{time.time()-T0:6.1f}s', *a, flush=True)
def read(p):
    with open(p, 'rb') as f: return f.read()
def write(p, b):
    os.makedirs(os.path.dirname(p) or '.', exist_ok=True)
    with open(p + '.new', 'wb') as f: f.write(b if isinstance(b, bytes) else b.encode())
    os.replace(p + '.new', p)
def until(f, seconds, step=.05):
    end = time.time() + seconds
    while True:
        r = f()
        if r or time.time() > end: return r
        time.sleep(step)
def need(ok, what):
    """A step of the set-up, which is not what the script is about."""
    if not ok: raise RuntimeError(f'set-up failed: {what}')
    return ok

# ---- entries, as in docs/entries.md
def uv(n):
    o = bytearray()
    while n > 127: o.append(n & 127 | 128); n >>= 7
    return bytes(o + bytes([n]))
def blob(b): return uv(len(b)) + b
def fields(**f): return blob(b''.join(blob(k.encode()) + blob(v.encode()) for k, v in sorted(f.items())))
def rng(text): n = ipaddress.ip_network(text); return b'\4' + n[0].packed + n[-1].packed
def contact(k, roles=7): return b'\1' + k.pub + bytes([roles, 0])
def enrol(handle, *keys): return 1, fields(handle=handle) + b'\1\1' + uv(len(keys)) + b''.join(map(contact, keys)) + b'\1'
def set_fields(h, **f): return 2, h + fields(**f)
def add_contact(h, k, roles=7): return 4, h + contact(k, roles)
def remove_contact(h, k): return 5, h + b'\1' + k.pub
def add_numbers(r): return 16, rng(r)
def transfer(a, b, r, expires=0): return 17, a + b + rng(r) + b'\0' + uv(expires) + b'\0'
def create(h, r, **f): return 32, h + b'\1' + rng(r) + b'\0' + fields(**f)
def edit(h, r, **f): return 33, h + b'\1' + rng(r) + b'\0' + fields(**f)
def seal(root=None): return b'\2' + (root or os.urandom(32))
class Change(bytes): id = None
class Key:
    def __init__(s, file):
        s.file = file; seed = bytes.fromhex(read(file).split()[-1].decode()) if os.path.exists(file) else os.urandom(32)
        k = Ed25519PrivateKey.from_private_bytes(seed); s.sign = k.sign
        s.pub = k.public_key().public_bytes(S.Encoding.Raw, S.PublicFormat.Raw); s.hex = s.pub.hex()
        if not os.path.exists(file): write(file, lines('cadastre-private-key v1', 'public ' + s.hex, 'seed ' + seed.hex())); os.chmod(file, 0o600)

class Log:
    def __init__(s, entries, memo=None): s.e, s.memo = entries, memo or {}
    def __len__(s): return len(s.e)
    def cut(s, n): return Log(s.e[:n], {k: v for k, v in s.memo.items() if k[1] <= n})
    def plus(s, *more): return Log(s.e + list(more), dict(s.memo))
    def node(s, a, b):
        if b - a == 1: return sha(b'\0' + s.e[a])
        if (a, b) not in s.memo:
            k = a + (1 << (b-a-1).bit_length() - 1); h = sha(b'\1' + s.node(a, k) + s.node(k, b))
            if b - a < 64: return h
            s.memo[a, b] = h
        return s.memo[a, b]
    def root(s): return s.node(0, len(s))
    def proof(s, start, end):
        def sub(a, b, start, whole):
            if (a, b) == (start, end): return [] if whole else [s.node(a, b)]
            k = a + (1 << (b-a-1).bit_length() - 1)
            if end <= k: return sub(a, k, start, whole) + [s.node(k, b)]
            if k <= start: return sub(k, b, start, whole) + [s.node(a, k)]
            return sub(k, b, k, False) + [s.node(a, k)]
        return sub(0, len(s), start, True) if end else []

def call(url, path, body=None, timeout=15, headers={}):
    c = http.client.HTTPConnection(url[7:], timeout=timeout)
    try: c.request('GET' if body is None else 'POST', path, body, headers); r = c.getresponse(); return r.status, r.read()
    except (OSError, http.client.HTTPException) as e: return 0, str(e).encode()
    finally: c.close()
class Link:
    """A TCP relay that delays each direction by `delay` seconds."""
    def __init__(s, url, to, delay=0):
        s.delay, s.to = delay, to; h, p = url[7:].split(':'); s.sock = socket.create_server((h, int(p)), backlog=256)
        threading.Thread(target=s.accept, daemon=True).start()
    def accept(s):
        while True:
            try: a = s.sock.accept()[0]
            except OSError: return
            try: h, p = s.to[7:].split(':'); b = socket.create_connection((h, int(p)))
            except OSError: a.close(); continue
            for x, y in ((a, b), (b, a)): x.setsockopt(6, socket.TCP_NODELAY, 1); s.pump(x, y)
    def pump(s, a, b):
        import queue; q = queue.Queue()
        def take():
            while True:
                try: d = a.recv(1 << 16)
                except OSError: d = b''
                q.put((time.time() + s.delay, d))
                if not d: return
        def give():
            while True:
                at, d = q.get(); time.sleep(max(0, at - time.time()))
                try:
                    if not d: return b.shutdown(socket.SHUT_RDWR)
                    b.sendall(d)
                except OSError: return
        for f in (take, give): threading.Thread(target=f, daemon=True).start()

class Run:
    def __init__(s, rc, out, err):
        s.rc, s.out, s.err = rc, out, err
        try: s.j = json.loads(out)
        except ValueError: s.j = {}
        s.cause = (s.j.get('refusal') or {}).get('cause'); s.error = s.j.get('error') or (err.strip().splitlines() or [''])[-1]
    def __str__(s): return f'exit {s.rc}' + (f' [{s.cause}]' if s.cause else '') + (f': {s.error[:600]}' if s.rc else '')

class Registry:
    """Paths are relative to its temp dir, which is the working directory."""
    def __init__(w):
        w.dir = tempfile.mkdtemp(prefix='recovery-'); os.chdir(w.dir); os.mkdir('logs'); r = random.SystemRandom()
        w.host, w.port = f'127.{r.randrange(2, 250)}.{r.randrange(250)}.1', 5100
        w.urls, w.keys, w.procs, w.faults, w.count, w.seq = {}, {}, {}, [], 0, 0
        w.env = {**os.environ, 'CADASTRE_TRUST': 'trust', 'CADASTRE_MEMORY': w.dir + '/memory', 'XDG_STATE_HOME': w.dir + '/memory'}
    def url(w, name):
        if name not in w.urls: w.port += 1; w.urls[name] = f'http://{w.host}:{w.port}'
        return w.urls[name]
    def key(w, name): return w.keys.get(name) or w.keys.setdefault(name, Key(name if '/' in name else f'keys/{name}.key'))
    def expect(w, ok, what):
        say('ok  ' if ok else 'BAD ', what)
        if not ok: w.faults.append(what)
        return ok
    def found(w, witnesses=7, replicas=1, mirrors=3, serve=True):
        w.W, w.M, w.R = ([f'{k}{i}' for i in range(n)] for k, n in (('witness', witnesses), ('mirror', mirrors), ('replica', replicas)))
        write('roster', lines('registry registry.example', 'log-key ' + w.key('log').hex, 'registrar ' + w.key('registrar').hex,
            *[f'trustee trustee{i} {w.key(f"trustee{i}").hex}' for i in range(5)], *[f'replica {w.url(n)}' for n in w.R],
            *[f'{n.rstrip("0123456789")} {n} {w.key(n).hex} {w.url(n)}' for n in w.W + w.M]))
        w.run('init', 'roster', '--dir', 'out')
        for i in range(3): w.run('trustee', 'sign', 'out/founding', '--trust=', '--key', w.key(f'trustee{i}').file, '--yes')
        r = w.run('init', 'roster', '--dir', 'out'); need(r.rc == 0, r); shutil.copy('out/trust', 'trust')
        w.enter('trust', 'log', 'registrar'); w.start(*w.W, *w.M)
        if serve: w.serve('out/seed')
        return w
    def enter(w, record, logkey, registrar):
        """Signs for the epoch of this record from now on."""
        text = read(record).decode(); body = text[:text.index('\nsignature ') + 1]
        get = lambda k: (re.search(f'^{k} (.*)$', body, re.M) or [0, '0'*64])[1]
        w.epoch = int(get('epoch')); w.origin = f"{get('registry')}/{w.epoch}/{sha(body.encode()).hex()}"
        if get('kind') != 'upkeep': w.context = sha(lines('cadastre context v1', get('registry'), w.epoch, get('previous'), *get('head').split(), get('log-key')))
        w.logkey, w.registrar = w.key(logkey), w.key(registrar)

    # processes
    def begin(w, *args, name=None):
        w.count += 1; name = name or f'run{w.count}'
        with open(f'logs/{name}.out', 'wb') as o, open(f'logs/{name}', 'wb') as e:
            p = subprocess.Popen(['cadastre', *map(str, args)], stdout=o, stderr=e, stdin=subprocess.DEVNULL, env=w.env)
        p.name = name; w.procs[name] = p; return p
    def logged(w, name): return read(f'logs/{name}').decode(errors='replace')
    def end(w, p, timeout=90):
        try: rc = p.wait(timeout)
        except subprocess.TimeoutExpired: rc = 'still running'
        w.kill(p.name); return Run(rc, w.logged(p.name + '.out'), w.logged(p.name))
    def run(w, *args, timeout=90): return w.end(w.begin(*args), timeout)
    def kill(w, *names, sig=signal.SIGKILL):
        names = [n for n in names if n in w.procs]
        for n in names: w.procs[n].send_signal(sig)
        for n in names: w.procs.pop(n).wait()
    def healthy(w, *names, seconds=30): return until(lambda: all(call(w.url(n), '/healthz', timeout=2)[0] == 200 for n in names), seconds)
    def start(w, *names, wait=True, more=()):
        for n in names:
            kind = n.rstrip('0123456789'); extra = ['--seed', 'out/seed', '--operator', w.key('operator').hex] if kind == 'mirror' else []
            w.begin(kind, '--trust', 'trust', '--dir', f'data/{n}', '--key', w.key(n).file, '--listen', w.url(n)[7:], *extra, *more, name=n)
        if wait: need(w.healthy(*names), f'{names} did not start')
    def peer(w, n): return f"{w.key(n).hex}@{w.url('peer-' + n)[7:]}"
    def replica(w, n, seed, *more):
        w.begin('replica', '--trust', 'trust', '--dir', f'data/{n}-{w.served}', '--seed', seed, '--key', w.key(n).file, '--log-key', w.logkey.file,
            '--listen', w.url(n)[7:], '--peer-listen', w.url('peer-' + n)[7:], '--operator', w.key('operator').hex,
            *[x for p in w.R for x in ('--peer', w.peer(p))], *more, name=n)
    def serve(w, seed, *more):
        """Starts this epoch's replicas on fresh directories, in place of any others."""
        w.kill(*w.R); w.served = w.epoch
        for n in w.R: w.replica(n, seed, *more)
        need(w.healthy(*w.R), 'the replicas did not start: ' + w.logged(w.R[0])[-500:])
    def close(w):
        w.kill(*list(w.procs)); os.chdir('/')
        if os.environ.get('KEEP'): say('kept', w.dir)
        else: shutil.rmtree(w.dir, ignore_errors=True)

    # members
    def size(w, node=None): return struct.unpack('>Q', call(w.url(node or w.R[0]), '/log/extent')[1][18:26])[0]
    def change(w, op, seen, *signers):
        """A signer is a Key, or (Key, bytes) for a signature that is not the key's."""
        w.seq += 1; body = bytes([1, op[0]]) + w.context + uv(seen) + uv(w.seq) + op[1]; id = sha(b'cadastre/change/v1\n' + body)
        c = Change(body + uv(len(signers)) + b''.join(b'\1' + (k[0].pub + k[1] if isinstance(k, tuple) else k.pub + k.sign(id)) for k in signers))
        c.id = id; return c
    def submit(w, changes, node=None):
        s, b = call(w.url(node or w.R[0]), '/v1/submit', json.dumps({'changes': [{'entry': b64(c)} for c in changes]}).encode(), headers={'Content-Type': 'application/json'})
        return json.loads(b)['results'] if s == 200 else [{'outcome': 'failed', 'why': b}] * len(changes)
    def do(w, op, *signers):
        """Has the honest replicas save a change. It gains .index."""
        for _ in range(40):
            c = w.change(op, w.size(), *signers); r = w.submit([c])[0]
            if r['outcome'] == 'saved': c.index = r['index']; return c
            if not r.get('retry'): break
            time.sleep(.25)
        need(False, r)
    def member(w, handle, *blocks):
        """Enrols a holder, with the key of that name, and allocates it some blocks. Returns its identity."""
        k = w.key(handle); id = w.do(enrol(handle, k), k, w.registrar).id
        for b in blocks: w.do(add_numbers(b), w.registrar); w.do(transfer(POOL, id, b), w.registrar, k)
        return id
    def lookup(w, q): return w.run('lookup', q, '--json')

    # the intruder, with the log key
    def fetch(w, node='mirror0'):
        n, es = w.size(node), []
        for t in range((n + 255) // 256):
            s, b = call(w.url(node), f'/log/tile/entries/{t:03}' + (f'.p/{n % 256}' if (t+1)*256 > n else '')); at = 0; need(s == 200, b)
            while at < len(b): k = b[at] << 8 | b[at+1]; es.append(b[at+2:at+2+k]); at += 2 + k
        return Log(es)
    def seize(w):
        """Stops the replicas, and returns the log."""
        time.sleep(.2); note = call(w.url(w.R[0]), '/log/checkpoint')[1]; w.kill(*w.R, sig=signal.SIGTERM)
        for m in w.M: call(w.url(m), '/add-cosigned', note)
        return w.fetch(max((m for m in w.M if m in w.procs), key=w.size))
    def note(w, log, cosignatures=()):
        body, k = lines(w.origin, len(log), b64(log.root())), w.logkey
        return body + f'\n\u2014 {w.origin} {b64(sha(w.origin.encode() + bytes([10, 1]) + k.pub)[:4] + k.sign(body))}\n'.encode() + b''.join(cosignatures)
    def ask(w, name, log):
        old = 0
        for _ in range(4):
            s, b = call(w.url(name), '/add-checkpoint', lines(f'old {old}', *map(b64, log.proof(0, old)), '') + w.note(log))
            if s != 409: break
            old = int(b)
        need(s == 200, f'{name}: {s} {b}'); return b
    def feed(w, name, log, cosignatures):
        u, at = w.url(name), w.size(name); w.ask(name, log); s = 202
        for _ in range(len(log) // 8192 + 4):
            if s not in (202, 428): break
            call(u, '/add-cosigned', w.note(log, cosignatures)); at = w.size(name)
            out = [struct.pack('>H', len(w.origin)) + w.origin.encode() + struct.pack('>QQH', at, len(log), 0)]
            for _ in range(32):
                if at >= len(log): break
                end = min(len(log), at - at % 256 + 256); p = log.proof(at - at % 256, end)
                out += [struct.pack('>H', len(e)) + e for e in log.e[at:end]] + [bytes([len(p)])] + p; at = end
            s, b = call(u, '/add-entries', b''.join(out), 30)
            if s == 200 and at < len(log): s = 202
        need(s == 200, f'{name}: {s} {b}'); return b
    def cosign(w, log, witnesses=None, mirrors=None):
        """One round, by default with all that are up."""
        up = lambda given, all: [n for n in all if n in w.procs] if given is None else given
        c = [w.ask(n, log) for n in up(witnesses, w.W)]; c += [w.feed(m, log, c) for m in up(mirrors, w.M)]
        for m in up(mirrors, w.M): call(w.url(m), '/add-cosigned', w.note(log, c))
        return log

    # the incident team
    def trustees(w, n=3): return [x for i in range(n) for x in ('--trustee-key', w.key(f'trustee{i}').file)]
    def audit(w, dir, *more): return w.run('audit', '--dir', dir, '--json', *more)
    def recover(w, dir, *more): return w.run('recover', '--dir', dir, '--json', '--new-keys', f'keys-{w.epoch + 1}', *more)
    def opened(w, dir): e = w.epoch + 1; w.enter(f'{dir}/record', f'keys-{e}/log.key', f'keys-{e}/registrar-1.key')
    def sign(w, file, *trustees, how='sign', more=()):
        """Each signs a copy, and sends it back to the directory's inbox."""
        for i in trustees:
            out = f'{os.path.dirname(file)}/signed/{os.path.basename(file)}-{w.epoch}-{i}'
            r = w.run('trustee', how, file, '--trust', f'{os.path.dirname(file)}/fenced.trust', '--key', w.key(f'trustee{i}').file, '--yes', '--out', out, *more); need(r.rc == 0, r)
        return r
    def findings(w, dir): return json.loads(read(f'{dir}/findings.json'))
    def ruling(w, name='ruling.json', **r): write(name, json.dumps(r)); return '--ruling', name

def case(f):
    """Runs f(registry), cleans up, and prints the result last. Exit 0: right; 1: wrong; 2: could not run."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2)); w, broke = Registry(), None
    try: f(w)
    except Exception as e: traceback.print_exc(); broke = repr(e)
    finally: w.close()
    print('FAIL: ' + ' | '.join(w.faults) if w.faults else f'ERROR: {broke}' if broke else 'PASS', flush=True)
    sys.exit(1 if w.faults else 2 if broke else 0)

def brief(w, d):
    f = w.findings(d); return {k: [(c['index'], c.get('class'), c.get('fault')) for c in f.get(k) or []] for k in ('quarantine', 'revived')}
def certify(w, *ruling):
    """Recovers with trustees who check apart, and serves the result. Returns False if anyone refuses."""
    w.recover('a', *ruling); w.sign('a/fence', 0, 1, 2); r = w.recover('a', *ruling); say('recover:', r, brief(w, 'a'))
    if r.rc == 2: return False
    r = w.sign('a/record', 0, 1, 2, how='check'); say('trustee check: exit 0\n' + r.out + r.err if os.environ.get('V') else 'trustee check: exit 0')
    r = w.recover('a', *ruling); need(r.rc == 0, r); w.opened('a'); w.serve('a/seed'); return True
def holder(w, q): r = w.run('lookup', q); need(r.rc == 0, r); return r.out
