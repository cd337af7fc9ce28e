# A late ALTER passed the guard if a statement named over 32 columns

**Found by** a review of the guard against late statements, and shown on a simulated cluster: a delayed `ALTER TABLE DROP` deleted a column that had been added again.

**Cause.** Each column or option has a statement record, but etcd limits the operations of a transaction, so only the first 32 were checked and written.

**Fix.** A wider statement writes the record of the whole object, which every alteration checks. It also reads the existing records of its other columns, without conditions.

**Cost.** It lists the statement records, and refuses delayed alterations of any column of its table.

**Still open.** A copy of a statement that drops nothing can commit within a second, if it was sent less than 100 ms before the wide one.

**Test.** `AbandonedStatement.GuardsEveryColumnOfAWideAlteration`.
