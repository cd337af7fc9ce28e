/*
 * Changes of one versioned object (src/backup/objects/versioned_object.h). Each writer has one ballot, and can start,
 * pause or crash at any step, which also covers a request that arrives late. One writer's change is tracked.
 * A listing is not atomic: it is only certain to have the keys that exist throughout it. It can read them
 * in any order, and the store can apply the PUT of a deleted promise again, so a writer's own promise proves nothing.
 * The last ballot is of a later epoch than the others. A set of ballots is a bit mask.
 * Each listing starts with the writer's previous step, because a longer listing can miss more.
 *
 * Invariant: once that change has succeeded, every version from its ballot on has it, and one of them exists.
 *
 * Mutants:
 *   1 a writer does not check its ballot after it has written its version
 *   2 a writer does not check its ballot before it writes its version
 *   3 the check does not look for the marker of the next epoch
 *   4 a writer deletes promises of its own epoch
 *   5 a writer deletes the version that it has read
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define BALLOT_COUNT 4
#define BIT(ballot) (1 << (ballot))
#define BELOW(ballot) (BIT(ballot) - 1)
#define ABOVE(ballot) (~BELOW((ballot) + 1))
#define LOWEST(mask) ((mask) & -(mask))
#define EPOCH(ballot) ((ballot) / (BALLOT_COUNT - 1))
#define IS_HIGHEST (!higher_promises[self] && (marked_epoch <= EPOCH(self) || MUTANT == 3))

bool has_succeeded;
byte marked_epoch;
byte tracked_ballot, promises, sent_promises;
/* A version that is written but not retained can be deleted, and written again, at any time. */
byte written_versions, condemned_versions, versions_with_change;
#define RETAINED_VERSIONS (written_versions & ~condemned_versions)
byte condemned_promises[BALLOT_COUNT]; /* Those that a writer has yet to delete. */
/* Of a writer's running listing: the keys that it cannot miss. */
byte higher_promises[BALLOT_COUNT], listed_versions[BALLOT_COUNT];
hidden byte writer_index, key;

inline check_invariant() {
  assert(!has_succeeded || !(written_versions & ~BELOW(tracked_ballot) & ~versions_with_change));
  assert(!has_succeeded || RETAINED_VERSIONS >= BIT(tracked_ballot))
}

inline delete_promise() {
  condemned_promises[self] = condemned_promises[self] & ~key;
  promises = promises & ~key;
  for (writer_index : 0 .. BALLOT_COUNT - 1) {
    higher_promises[writer_index] = higher_promises[writer_index] & ~key
  }
  skip
}

proctype run_writer(byte self) {
  byte source, earlier_promises; /* `source` is the ballot of the highest listed version plus 1, or 0. */
  bool has_change;
  d_step {
    marked_epoch = marked_epoch | EPOCH(self);
    earlier_promises = promises & BELOW(self); listed_versions[self] = RETAINED_VERSIONS;
    promises = promises | BIT(self); sent_promises = sent_promises | BIT(self)
  }
  atomic {
    do
    :: written_versions >= BIT(source) -> source++
    :: listed_versions[self] < BIT(source) && (source == 0 || (written_versions & BIT(source - 1))) -> break
    od;
    has_change = self == tracked_ballot || (source > 0 && (versions_with_change & BIT(source - 1)));
    /* The listing can have any of the other promises too. */
    if :: key = 0 :: key = 1 :: key = 2 :: key = 3 :: key = 4 :: key = 5 :: key = 6 :: key = 7 fi;
    earlier_promises = earlier_promises | (key & sent_promises & BELOW(self));
    listed_versions[self] = 0; higher_promises[self] = (MUTANT == 2 -> 0 : promises & ABOVE(self))
  }
  d_step { IS_HIGHEST || MUTANT == 2 ->
    condemned_promises[self] = (EPOCH(self) > 0 || MUTANT == 4 -> earlier_promises : 0);
    condemned_versions = condemned_versions | (MUTANT == 5 -> BELOW(source) : BELOW(source) >> 1);
    for (writer_index : 0 .. BALLOT_COUNT - 1) {
      listed_versions[writer_index] = listed_versions[writer_index] & ~condemned_versions
    }
    earlier_promises = 0; source = 0; check_invariant()
  }
  d_step {
    written_versions = written_versions | BIT(self); versions_with_change = versions_with_change | (has_change << self);
    higher_promises[self] = (self == tracked_ballot -> promises & ABOVE(self) : 0);
    has_change = false; check_invariant()
  }
  d_step { self == tracked_ballot && (IS_HIGHEST || MUTANT == 1) -> has_succeeded = true; check_invariant() }
}

/* A writer goes on after a failed DELETE, so its deletions can be later than its next steps. */
proctype delete_promises(byte self) {
  do
  :: d_step { condemned_promises[self] -> key = LOWEST(condemned_promises[self]); delete_promise() }
  :: d_step { condemned_promises[self] != LOWEST(condemned_promises[self]) ->
       key = condemned_promises[self] - LOWEST(condemned_promises[self]); key = LOWEST(key); delete_promise() }
  od
}

init {
  byte ballot;
  atomic {
    select (tracked_ballot : 0 .. BALLOT_COUNT - 1);
    for (ballot : 0 .. BALLOT_COUNT - 1) { run run_writer(ballot); run delete_promises(ballot) }
  }
}
