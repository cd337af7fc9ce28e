# Two equal network delays passed for a slow clock

**Found by** an independent check of the fix in [second-delayed-statement](second-delayed-statement.md), which caused it.

**Symptom.** A client's packets to one node were dropped twice for 2.5 s. The second late `TRUNCATE` committed, and deleted 50 of 50 new rows.

**Cause.** `ClientClock` kept the lag of a refused statement as a possible clock offset, also after later requests had disproved it.

**Fix.** A request with a clearly lower lag discards it. For two equal delays with no other request between them, see [second-retransmitted-truncate](second-retransmitted-truncate.md).

**Test.** `AbandonedStatement.IsRefusedAfterEqualDelaysWithAPromptRequestBetweenThem`.
