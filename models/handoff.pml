/*
 * One replica of one tablet moves from a source to a destination (docs/internals/migration.md).
 * Data is a bit set with one bit per write. Forwards, confirmations and the commit request can be
 * delayed, reordered or lost; the source can crash; a move can be aborted and retried under a new id.
 *
 * Invariant: a read contains every write that this replica acknowledged, or returned from
 * another read, before the read started, whichever node answers.
 *
 * Run: spin -search -E -DCOLLAPSE handoff.pml
 * Each "spin -DMUTANT=n -search ..." removes one rule and must fail:
 *   1 decide whether to forward at log append, not at memtable apply
 *   2 keep reading during the handoff
 *   3 serve after a restart without first settling the move in metadata
 *   4 request the commit before the destination has confirmed everything
 *   5 resume serving after a timeout, without the decision from metadata
 *   6 apply a write that was logged before the handoff began
 *   7 accept a confirmation from an earlier move id
 *   8 no rule removed: asserts that a retried move cannot commit, to show that it can
 */
#ifndef MUTANT
#define MUTANT 0
#endif
#define MOVE_COUNT 2
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))

mtype = { pending, committed, aborted, serving, streaming, handoff, booting, cleaned };

byte move_id;                       /* metadata record, changed by compare-and-swap */
mtype decision = aborted;
bool commit_requested[MOVE_COUNT + 1];

mtype source_stage = serving;
byte source_data;                   /* durable */
byte source_move_id;
byte source_boot_count;
byte sent[MOVE_COUNT + 1];          /* pinned files and forwards, deliverable at any later time */
byte confirmed[MOVE_COUNT + 1];     /* confirmations that reached the source */

byte destination_data;              /* durable */
byte destination_move_id;
bool destination_serving;

byte promised;                      /* ghost: acknowledged or observed writes */

#define IS_SERVING (source_stage == serving || source_stage == streaming)

proctype writer(byte bit_mask) {
  byte boot_count;
  mtype stage_at_append;
  if
  :: atomic { destination_serving -> destination_data = destination_data | bit_mask }
  :: atomic { IS_SERVING -> boot_count = source_boot_count; stage_at_append = source_stage };
     /* The log append is durable here. The stage check, apply and forward are one step. */
     atomic {
       boot_count == source_boot_count && (IS_SERVING || (MUTANT == 6 && source_stage == handoff));
       source_data = source_data | bit_mask;
       if
       :: (MUTANT == 1 -> stage_at_append : source_stage) == streaming ->
          sent[source_move_id] = sent[source_move_id] | bit_mask
       :: else -> skip
       fi
     }
  fi;
  promised = promised | bit_mask
}

proctype reader() {
  byte expected, result;
  expected = promised;
  if
  :: atomic { destination_serving -> result = destination_data }
  :: atomic { IS_SERVING || (MUTANT == 2 && source_stage == handoff) -> result = source_data }
  fi;
  atomic { assert(CONTAINS(result, expected)); promised = promised | result }
}

active proctype source() {
  do
  :: atomic { source_stage == serving && decision == pending && source_move_id < move_id ->
       source_move_id = move_id; source_stage = streaming; sent[move_id] = source_data }
  :: atomic { source_stage == streaming -> source_stage = handoff }
  :: atomic { source_stage == handoff &&
       (CONTAINS(confirmed[source_move_id], sent[source_move_id]) || MUTANT == 4 ||
        (MUTANT == 7 && CONTAINS(confirmed[source_move_id - 1], sent[source_move_id]))) ->
       commit_requested[source_move_id] = true }
  /* Until it requests the commit, the source may abandon the move on its own. */
  :: atomic { (source_stage == streaming || source_stage == handoff) &&
       (!commit_requested[source_move_id] || MUTANT == 5) -> source_stage = serving }
  :: atomic { source_stage == handoff && (decision == aborted || source_move_id < move_id) ->
       source_stage = serving }
  :: atomic { (source_stage == handoff || source_stage == booting) && decision == committed ->
       source_stage = cleaned; source_data = 0 }
  :: atomic { source_boot_count < 2 && source_stage != cleaned -> source_boot_count++; source_stage = booting }
  :: atomic { source_stage == booting && (decision == aborted || (MUTANT == 3 && decision == pending)) ->
       source_stage = serving }
  od
}

/* The destination confirms only durable data, so its crash is a delay or a lost message. */
active proctype destination() {
  do
  :: atomic { destination_move_id < move_id -> destination_move_id = move_id; destination_data = 0 }
  :: atomic { !destination_serving && (sent[destination_move_id] & 1) -> destination_data = destination_data | 1 }
  :: atomic { !destination_serving && (sent[destination_move_id] & 2) -> destination_data = destination_data | 2 }
  :: atomic { !destination_serving -> confirmed[destination_move_id] = destination_data }
  :: atomic { decision == committed && destination_move_id == move_id -> destination_serving = true }
  od
}

active proctype metadata() {
  do
  :: atomic { decision == aborted && move_id < MOVE_COUNT -> move_id++; decision = pending }
  :: atomic { decision == pending -> decision = aborted }
  :: atomic { decision == pending && commit_requested[move_id] ->
       decision = committed; assert(MUTANT != 8 || move_id < MOVE_COUNT || promised == 0) }
  od
}

init {
  atomic { run writer(1); run writer(2); run reader(); run reader() }
}
