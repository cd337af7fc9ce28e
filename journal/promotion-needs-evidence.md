# B24, O4: a promotion needs the evidence of the primary

**Found by** an independent test of the standby. A planned switchover succeeded without up to 500 of 500 acknowledged rows: right after `standby`, after the primary's leader hung, with the standby's clock behind,
in a second promotion, with a [slow listing](stream-listings.md), and after an outage of the store.

**Cause.** Silence for 20 s, a gap, and a watermark beyond the standby's own clock all counted as completeness. The leader also kept the start and the silence of one promotion for the next.

## Options

| Evidence | Verdict |
|---|---|
| A longer silence | A live primary can stand still for 5 minutes |
| The end of the second checkpoint that appears after the command | That end is about 10 s old, and minutes after an outage |
| **The creation time of a checkpoint whose predecessor appeared after the command** | Chosen. It is in the key, which earlier releases parse as before, so it needs no finalized upgrade |
| A request in the store, which the primary answers or takes as a fence | The standby may have read access only, and a drill with a second standby would stop the primary |

A clean shutdown is [evidence too](last-checkpoint-of-a-shutdown.md). Without evidence the promotion is refused and the record returns to `following`: a promotion that stayed armed would fire whenever the primary came back.
The node that serves the command remembers that it has answered `promoting`, and so tells the next poll from a new command.

**O4.** The promotion also fails while the stream still gets writes. The deletions in the batch log, which an idle cluster makes and a replay ignores, are therefore no longer archived.
A client that writes to the old primary only after the promotion is not noticed; the later [fence](fence-of-the-old-primary.md) refuses it.

**Tests:** `Promotion.*`, `PromotionAfterNodeLoss.*` and `test_standby.py`. The earlier tests that promoted a standby of a frozen primary now keep it running, or accept the loss.
**Cost:** a planned switchover takes about 20 s instead of 10. A failover needs `--accept-data-loss`, and takes as long as before.

## What a test of the fix found

| Id | How it showed | Fix | Test |
|---|---|---|---|
| CB6 | On a half-upgraded standby, a node of the previous release took each poll for a new command, so `promote` never returned | Such a node leaves the refusal in the message. The leader then keeps it, and the command ends at it | `Promotion.StaysRefusedIfAPollStartsItAgain` |
| CB9 | A client that wrote every 8 s was not noticed | The stream must be without a write for 10 s instead of 5. No interval excludes a slower client; only a fence would | `Promotion.IsRefusedWhileThePrimaryTakesAWriteEveryEightSeconds` |
| None | A primary without clients, but with a pending batch, counted as taking writes, because each attempt archives the batch again | A segment without a client's write says so in its key, and does not count | `Promotion.DoesNotTakeRepairsForClients` |
