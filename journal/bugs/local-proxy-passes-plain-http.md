# A proxy on the node's machine could forward documents in plain HTTP

**Found by** a model that read the manual's caveats.

**Cause.** A node allowed every connection from loopback, even if the proxy said that its caller had used plain HTTP.

**Fix.** `X-Forwarded-Proto: http` now denies, unless the caller was itself on loopback or a named proxy. The header never allows.

## Why no whole fix exists

A TCP forwarder, or nginx with a bare `proxy_pass`, adds nothing. The node then gets the same bytes from the same address, whether the caller used TLS to the proxy, used plain HTTP, or is on the node's own machine. One of the three must be refused and two served.
Demanding `--tls-proxy 127.0.0.1` only has the operator assert what the node still cannot see, since one proxy serves both schemes. Demanding TLS on loopback does close the gap for TCP forwarders, but not for a proxy that takes plain HTTP and speaks TLS to the node.
Only the caller knows. Cadastre's own clients and nodes refuse to send or ask for a document over `http://` to another machine, so it takes another program to meet this.

**Test.** `TestAProxyThatReportsPlainHTTPPassesNoDocument`.

**Still open.** A second look found no way round the argument above. `TestKnownIssueALocalProxyThatReportsNoSchemePassesDocumentsInPlainHTTP` shows it.
