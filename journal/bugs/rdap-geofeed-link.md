# RDAP had no geofeed link

**Found by** a model that used release 0.7.0 from outside.

**How it showed.** `geofeed=URL` showed only as a remark, which no consumer of geofeeds reads.

**Cause.** RFC 9877 was not implemented.

**Fix.** Wording 5 links to it, from the field or from RFC 9632's remark. It does not claim `geofeed1`, which promises the link wherever a network is shown: a holder's lists show holdings without their records.

**Test.** `TestANetworkLinksToItsGeofeed`.
