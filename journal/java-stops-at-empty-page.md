# The Java driver took an empty page for the end of the result (spark-fails-on-empty-page)

**Found by** an independent test of Spark, which failed on an empty page. The driver's code then showed a wrong answer: with a timeout above 5 s, a loop over a `ResultSet` silently missed all rows
after an empty page.

**Cause.** A scan that found no row for 5 s returned an empty page with a paging state. At the end of a page, the iterator of the Apache Java driver 4.19.4 fetches only one more, and stops if that has no row.

**Fix.** A page for a Java driver ends only once it has a row, or with the result.

**Rejected.** Ending empty pages after 1 s, within the driver's default timeout. That would turn its timeout error into the wrong answer.

**Cost.** Such a scan needs a request timeout that covers its longest gap between rows. Like an aggregate, it runs on after the driver's timeout, until its connection closes.

**Test.** `DriverKinds.JavaGetsNoEmptyPageBeforeTheLast`.

**Later.** [full-pages.md](full-pages.md) replaces this.
