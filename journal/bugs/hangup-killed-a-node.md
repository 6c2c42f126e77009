# SIGHUP killed a node, and a renewed certificate needed a restart

Up to 0.16.0 no server handled SIGHUP, which renewal hooks and log rotation send. A replica, witness or mirror died without a line in its log. Each also read its certificate only at its start.

Every server and the monitor now handle the signal, and a TLS listener asks for the current certificate at each handshake. A pair that does not load, as when the hook fires between the two files, leaves the old one in use and is logged.

`TestAHangupBringsInARenewedCertificateAndNeverABrokenOne` and `TestServersSurviveAHangupAndHaveEveryMetricOfTheAlerts` cover it. No test had sent any signal but those that are meant to stop a node.
