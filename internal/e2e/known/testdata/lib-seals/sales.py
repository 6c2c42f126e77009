from lib import *
def audit(w, *a):
    """The audit under test, or that in the directory UNDER."""
    p = subprocess.run([os.path.join(os.environ.get('UNDER', ''), 'cadastre'), *map(str, a)], capture_output=True, env=w.env, text=True); return Run(p.returncode, p.stdout, p.stderr)
def history(w, sales):
    """Honest replicas save one small change, to be voided, and then sales of /24s from a /8 that has an ordinary record.
    An intruder then logs a false seal, a member's change that relies on it, and a true seal. Returns the ruling and the false seal's index."""
    w.found(mirrors=1); a = w.member('A', '10.0.0.0/8'); b = w.member('B'); c = w.member('C'); A, B, C = map(w.key, 'ABC')
    w.do((32, a + b'\0' + rng('10.0.0.0/8') + b'\0' + fields(netname='LEGACY-NET', descr='Example University, 77 College Avenue, Springfield', country='US', remarks='Abuse reports to abuse@example.edu, peering to noc@example.edu')), A)
    v = w.do(set_fields(c, remarks='by a thief'), C); blocks = random.Random(1).sample(range(65536), sales)
    for i in range(0, sales, 20):
        s = w.size(); rs = w.submit([w.change(transfer(a, b, f'10.{x >> 8}.{x & 255}.0/24'), s, A, B, w.registrar) for x in blocks[i:i+20]])
        need(all(r['outcome'] == 'saved' for r in rs), rs)
    log = w.seize(); true, at = log.e[-1], len(log); log = w.cosign(log.plus(seal()))
    w.cosign(log.plus(w.change(create(b, '11.0.0.0/24', netname='x'), len(log), B), true)); w.b = b; say('false seal at', at)
    return w.ruling(void=[{'index': v.index}]), at
