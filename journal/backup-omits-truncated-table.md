# A backup that began during a TRUNCATE lacked that table

**Found by** an independent test of schema statements, with etcd's responses to one node delayed by 50 ms. The backup was `complete`, and its restore did not create the table.

**Cause.** The node's view had the drop of the truncated table, but [not yet its successor](slow-etcd-link-voids-drop.md).

**Fix.** The admission lists the schema again if a selected name has lost its table during the listing.

**Test.** `Backup.IncludesATableThatIsTruncatedDuringItsAdmission` fails without the fix.

**Cost.** `backup create` fails if that happens 16 times in a row.
