# Behind the manual's nginx, one frozen follower failed most reads

**Found by** a model acting as tester with the outside recorder, as 22 failed reads. A second model traced them.

**How it showed.** With one of three followers frozen, 39 of 60 lookups of a Go client failed. With two frozen all 100 did, and so did the commands `lookup` and `history`. The third follower answered throughout.

**Cause.** A frozen server's kernel still accepts connections, and nginx waits 60 s for a reply. Until then it deals that server every third request.
A client keeps at most two attempts open at one URL, and a lookup at a new checkpoint takes three requests, so both attempts soon hang.

**Fix.** The example has `least_conn`. nginx keeps a request that it may cache open after its client has left, so a server that hangs keeps the most, and is dealt no more. `zone` shares those counts among the workers.
With two frozen, none of 172 reads then failed, and the slowest took 4.3 s. But one did in a longer run, probably since both its attempts hung.
So the example also has `proxy_read_timeout 12s`, which moves a request on before the client gives up. Two such runs then passed. No program changed.

**Not chosen.** A timeout of 2 to 6 s alone also passed, with reads of up to 8.8 s. But an honest server may take 5 s over `/v1/rounds`, and 10 s to give a turn, and nginx would then repeat that work at every server.

**Cost.** A reply that takes over 12 s to begin is asked for again elsewhere. A server that fails quickly may get more than its share in a crowd. That was not measured, and nor were several workers.

**Test.** `TestNginxDealsNoMoreRequestsToAServerThatHangs`, seen failing. It does not cover the timeout. On the real programs: the recorder's `-nginx -faults frozen-behind-nginx`.
