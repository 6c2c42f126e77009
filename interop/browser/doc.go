// Package browser does each job of the members' page in Chromium, against a cluster of real processes.
//
// The tests find controls by the names that a screen reader would say, and work them with the keyboard.
// They wait for what the page shows, never for a time. Any error in the browser's console fails them,
// and so does a breach of the content policy.
//
// To see every screen, light at a desk and dark on a phone, and to renew the manual's picture:
//
//	make lint-page && go test -C interop ./browser -screenshots /tmp/screens && cp /tmp/screens/page.png docs/
package browser
