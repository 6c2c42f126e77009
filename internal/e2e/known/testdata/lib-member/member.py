"""lib-reader, with a link between a member and a replica that can lose or hold up a submission."""
import os, sys; sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'lib-reader'))
import lib
from lib import *
def case(f):
    def start(w): w.port = 22000; f(w)
    lib.case(start)
class Wire:
    """mode: 'pass'; 'lose' delivers a submission and drops its reply; 'hold' keeps it until deliver(); a function is called before one is passed on. down() refuses connections."""
    def __init__(s, w, name='wire', to=None):
        s.mode, s.held, s.url, s.to = 'pass', [], w.url(name), w.url(to or w.R[0]); s.flags = ['--replica', s.url, '--timeout', '2s']
        class H(http.server.BaseHTTPRequestHandler):
            protocol_version = 'HTTP/1.1'
            def log_message(h, *a): pass
            def do_GET(h):
                body = h.rfile.read(int(h.headers.get('Content-Length', 0))) if h.command == 'POST' else None
                mode = s.mode if h.path.startswith('/v1/submit') else 'pass'
                if callable(mode): mode()
                if mode == 'hold':
                    if body not in s.held: s.held.append(body)
                    h.close_connection = True; return
                status, reply = call(s.to, h.path, body)
                if not status or mode == 'lose': h.close_connection = True; return
                h.wfile.write(b'HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n' % (status, len(reply)) + reply)
            do_POST = do_GET
        class S(http.server.ThreadingHTTPServer):
            def handle_error(*a): pass
        host, port = s.url[7:].split(':'); s.server = S((host, int(port)), H); threading.Thread(target=s.server.serve_forever, daemon=True).start()
    def deliver(s):
        held, s.held = s.held, []
        return [r for body in held for r in json.loads(call(s.to, '/v1/submit', body)[1]).get('results', [])]
    def down(s): s.server.shutdown(); s.server.server_close()
def records(w, numbers):
    return {r['range']: r.get('fields') or {} for r in w.must('lookup', 'inside:' + numbers, '--all', '--json').j['answer'].get('records') or []}
def contacts(w, holder): return {c['key']: c['roles'] for c in w.must('lookup', 'holder:' + holder, '--json').j['answer']['holder'].get('contacts') or []}
def upkeep(w, dir='upkeep', *more):
    return w.run('operator', 'upkeep', '--dir', dir, '--key', w.key('operator').file, '--replica', w.peer(w.R[0]), *w.trustees(), *more)
