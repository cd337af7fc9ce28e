# `execute()` of the Node.js driver returned a part of a small result

**Found by** an independent test of the drivers. With 2,000 requests in flight and no fault, 60,301 of 61,095 reads of ten keys lacked rows. A pause of 1.2 s shortened scans of 100 rows.

**Cause.** A page ended after 1 s, or when the shard was short of memory. It had a paging state, but `execute()` returns one page, and applications do not page a result below `fetchSize`.

**Fix.** For that driver, a read waits for memory, and a page ends after 8 s.

**Test.** `DriverKinds.NodeJsGetsNoShortPageAfterAPause` and `NodeJsGetsNoShortPageWhileMemoryIsShort` failed without the fix.

**Cost.** A slow scan times out if the client's `readTimeout` is below 8 s; the default is 12 s. A read that waits for memory until its timeout gets `Overloaded` instead of a short page. An independent check measured that for clients that do page (node-long-pages-fail-reads): 5,233 of 7,335 reads of 200 KB failed with 2,000 in flight, and none with 500; before, none failed. In rolling restarts, 21 of 59 scans longer than 1 s failed, and 6 of 47 before. That is kept, because a short page in either case would be a wrong answer again. It has no test.

**Still open.** A page still ends at 1 MiB, which bounds the memory of a read, and after 8 s. Without those limits, clients that do page could not read large rows or sparse results. `DISABLED_NodeJsGetsNoShortPageOfLargeRows` shows the first. Callbacks of other drivers that see one page were not examined.

**Later.** [full-pages.md](full-pages.md) replaces this.
