# The Node.js driver took an empty page for the end of the result (node-iterator-ends-at-empty-page)

**Found by** an independent test of the drivers. `for await` over a filtered scan returned 1 of 11 rows, without an error.

**Cause, fix and cost** are those of [the Java driver](java-stops-at-empty-page.md).

**Test.** `DriverKinds.NodeJsGetsNoEmptyPageBeforeTheLast`.

**Later.** [full-pages.md](full-pages.md) replaces this.
