// Package fields says what the registry knows of a public field by its name: which
// values fit its standard, whether it is meant for publication, and whether it is
// the registry's fact. Admission, the commands, a sync and an import all ask here.
//
// None of this is validity. A log may hold any value under any name, so whoever
// gives a stored value a meaning asks [Valid] first.
//
// # What is published
//
// `import`, `record sync`, `record create`, `record edit`, `holder set` and `enrol` publish only these fields. Any
// other stops the command until `--publish` names it. A program that builds its own operations, for `Client.Do` or
// the API, publishes whatever it signs.
//
//   - anything: `netname`, `as-name`, `descr`, `remarks`, `status`, `country`, `city`, `language`, `geofeed`,
//     `geoloc`, `origin`, `assignment-size`, `created`, `changed`, `last-modified`, `source`, `org`,
//     `sponsoring-org`, `parent`, `abuse-mailbox`, `abuse-c`, `admin-c`, `tech-c`, `mnt-by`, `mnt-lower`,
//     `mnt-routes`, `mnt-domains`, `mnt-irt`, `mnt-ref`, `member-of`, `import`, `export`, `default` (the last
//     three also with `mp-`), `import-via`, `export-via`, and those that an import fills in
//   - a prefix or an AS number: Those of routes and reverse DNS
//   - a holder: `handle`, `name`, `org-name`, `org-type`
//   - a holder, if it writes them itself: `address`, `phone`, `fax-no`, `e-mail`, `routing-threshold`, and the
//     registry's own links
//
// An e-mail address in a field that is not meant for one needs `--publish` too, and so does a name of several
// words in place of a contact's handle. So does a phone number in `descr`, `remarks`, `city`, a name or a
// contact's handle, if it follows a word such as `tel`, begins with `+` or `0`, or has the North American form.
// Nothing else in free text, such as `descr`, is examined. Personal data belongs in a document, which can be
// erased.
//
// # Values that have a standard
//
// The leader refuses any other value with `bad-value`, unless that object has it already. A line of the first
// seven rows may end in a `#` comment.
//
//   - `country`: A code of ISO 3166-1, or `EU`, `AP`, `XK` or `ZZ`
//   - `status`: One that a regional registry uses, such as `ASSIGNED PA` or `reassigned`. One line.
//   - `created`, `last-modified`, `changed`: A date that starts with the year, such as `2024-01-31`, or a time of
//     RFC 3339. Only `changed` may have several.
//   - `abuse-mailbox`, `e-mail`: A bare e-mail address
//   - `phone`, `fax-no`: Digits, with `+`, the usual separators and an `ext.`
//   - `language`, `origin`: A two-letter code of ISO 639; an AS number with its `AS`
//   - `geoloc`: A latitude and a longitude. One line.
//   - `geofeed`: One `https` URL
//   - `delegated-country`, `delegated-date`, `delegated-status`, `delegated-registry`: What fits that column of a
//     delegated file
//
// A line that breaks its standard may have been imported, or saved by an earlier release. RDAP and WHOIS then show
// it only as a remark. So does an RPSL export, except that imported values go out as they came. `lookup` shows
// every value as it is stored.
//
// # The registry's facts
//
// Setting, changing or removing one of these needs the registrar's signature beside the holder's, or an order.
//
//   - a holding's own record: `status`, `country`, `created` and the `delegated-` fields. Deleting the record
//     counts, and so does replacing one that came from a delegated file.
//   - an assignment: The `delegated-` fields, and for AS numbers `country` and `created`. If its status says that
//     the registry gave the numbers out, then `status`, `country` and `created` too. Each needs the registrar only
//     for a new value that differs from the holding's. An edit that gives such a status must name the other facts
//     too. A part of a `LEGACY` holding may have that status, and its own country and date, if the holding's
//     record has facts outside that part.
//   - a holder: `name` and `org-name`; `country`, once it holds numbers that it was not imported with
//
// These statuses say that the registry gave the numbers out, in any case and spacing: `ALLOCATED`, `ALLOCATED PA`,
// `ALLOCATED PI`, `ALLOCATED PORTABLE`, `ALLOCATED-ASSIGNED PA`, `ALLOCATED-BY-RIR`, `ASSIGNED PI`, `ASSIGNED
// ANYCAST`, `ASSIGNED PORTABLE`, `DIRECT ALLOCATION`, `DIRECT ASSIGNMENT` and `LEGACY`.
//
// Numbers that were transferred or allocated have their holder's `country`, and the day on which the transfer was
// drafted, in exports and in RDAP. WHOIS has the country, except in `-m` and `-M`. `change show` prints both for
// the registrar. A first transfer to a holder that has chosen its own `country` must be drafted again if the
// holder's fields change meanwhile. A `country` or `delegated-date` in the holding's own record takes their place.
// The day is read from the stamp's `seq`, if that counts microseconds since 1970, as the Go client's does. RDAP
// has no date for numbers that an order moved.
package fields
