# nginx spooled excerpts to its disk, and held back their keep-alives

**Found by** a model that [attacked the mirrors' excerpts](../attack-excerpts-0.18.md). Replicas of 0.17.0 answer in the same way.

**How it showed.** Eight readers who took nothing had nginx store about 320 MB in 18 s. Where it asked in HTTP/1.0, a waiting reader heard nothing for 15 s.

**Cause.** nginx buffers a reply unless it is told not to. The sweep took it for a quick reader.

**Fix.** The reply has `X-Accel-Buffering: no`.

**Test.** `TestNginxIsToldNotToSpoolAnExcerpt`, which checks the header. Its effect was measured by hand.
