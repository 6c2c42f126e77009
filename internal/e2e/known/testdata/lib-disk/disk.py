"""lib-ops's cluster, with recoveries and changes of cosigners. PORT_BASE moves its ports."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'lib-ops'))
from lib import *
import lib
def case(f):
    def ported(c): c.port = int(os.environ.get('PORT_BASE', 23000)); f(c)
    lib.case(ported)
def use(c, trust): c.trust = c.env['CADASTRE_TRUST'] = trust
def completes(c, n): return c.logged(n).count('the archive is complete')
def files(top): return sorted(os.path.relpath(os.path.join(d, f), top) for d, _, fs in os.walk(top) for f in fs)
def recovery(c, dir, *more):
    """Recovers, and starts the replicas from the seed on new disks, as docs/recovery.md says."""
    c.operator = 'operator-' + dir
    pool = [] if '--roster' in more else ['--pool-key', c.key('pool-' + dir).hex]
    r = c.must('recover', '--dir', c.p(dir), '--log-key', c.key('log-' + dir).file, *pool, *c.trustees('--trustee-key'), '--json', '--operator', c.key(c.operator).hex, *more)
    use(c, c.p(dir, 'public.trust')); c.wipe(c.R); c.logkeys = ['log-' + dir, 'spare-' + dir]; c.seed = c.p(dir, 'seed')
    c.start(c.R); return r
