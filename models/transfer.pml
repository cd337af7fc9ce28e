/*
 * The destination of a move gets the data of one tablet, from the leaving replica or from another voter
 * (docs/internals/migration.md). handoff.pml covers the commit. A rebuild takes the path of the other voter, with the
 * second voter in the role of the leaving replica, and its fence in that of the forward queue.
 *
 * Data is a bit set: a value, the tombstone that deletes it, and a write that only the leaving replica has
 * acknowledged. Each replica has files and a memtable, flushes, and purges the value with its tombstone once a
 * repair has put the tombstone on every voter. Every step of the destination can fail, and the destination can
 * restart. Received files outlive attempts and incarnations.
 *
 * Invariant: at the commit the destination has the leaving replica's write, and the value is not live there
 * if it is deleted at the leaving replica.
 *
 * Run: spin -search -E -DCOLLAPSE transfer.pml
 * Each "spin -DMUTANT=n -search ..." removes one rule and must fail:
 *   1 take the other voter's snapshot before the leaving replica has frozen its purges
 *   2 go on with an incarnation that has only a part of the other voter's snapshot
 *   3 attach received files that the snapshot does not list
 *   4 do not pull what the other voter's snapshot lacks
 *   5 begin to queue writes only after that pull
 *   6 hand off after the source has discarded its queue
 *   7 leave out of the pull the tombstones behind the newest horizon, not behind that before the snapshot
 *   8 change to the other voter after attaching files of the leaving replica
 *   9 no rule removed: asserts that a second incarnation cannot commit with the other voter's data, to show that it can
 */
#ifndef MUTANT
#define MUTANT 0
#endif
#define VALUE 1
#define TOMBSTONE 2
#define WRITE 4
#define LEAVING 0
#define OTHER 1
#define DATA(voter) (files[voter] | memtable[voter])
#define IS_LIVE(data) (((data) & (VALUE | TOMBSTONE)) == VALUE)

mtype = { empty_base, leaving_base, other_base, unusable_base };

byte files[2] = VALUE;              /* each bit is a file of its own */
byte memtable[2];
bool is_deleted, is_written;
bool is_behind_horizon;             /* the tombstone, in the record */
bool is_frozen;                     /* the leaving replica's purges */
bool is_queueing;
byte queue;
bool is_committed;

active proctype voters() {
  do
  :: atomic { !is_deleted -> is_deleted = true; memtable[OTHER] = memtable[OTHER] | TOMBSTONE }
  :: atomic { !is_deleted -> is_deleted = true; memtable[LEAVING] = memtable[LEAVING] | TOMBSTONE;
       queue = (is_queueing -> queue | TOMBSTONE : 0) }
  :: atomic { !is_written && !is_committed -> is_written = true; memtable[LEAVING] = memtable[LEAVING] | WRITE;
       queue = (is_queueing -> queue | WRITE : 0) }
  /* A repair. */
  :: atomic { is_deleted && !is_behind_horizon -> is_behind_horizon = true;
       queue = (is_queueing -> queue | (TOMBSTONE & ~DATA(LEAVING)) : 0);
       memtable[LEAVING] = memtable[LEAVING] | (TOMBSTONE & ~files[LEAVING]);
       memtable[OTHER] = memtable[OTHER] | (TOMBSTONE & ~files[OTHER]) }
  :: atomic { files[LEAVING] = DATA(LEAVING); memtable[LEAVING] = 0 }
  :: atomic { files[OTHER] = DATA(OTHER); memtable[OTHER] = 0 }
  :: atomic { is_behind_horizon && !is_frozen && (files[LEAVING] & TOMBSTONE) -> files[LEAVING] = files[LEAVING] & WRITE }
  :: atomic { is_behind_horizon && (files[OTHER] & TOMBSTONE) -> files[OTHER] = files[OTHER] & WRITE }
  :: is_frozen = true
  :: atomic { is_queueing = false; queue = 0 }
  od
}

byte received_files;
byte snapshot_files, snapshot_memtable;
byte data;                          /* of the incoming replica */
mtype base = empty_base;
bool was_behind_horizon;            /* in the record that preceded the snapshot */
bool is_second_incarnation;

#define MAY_FAIL if :: goto attempt :: skip fi

inline take_snapshot(voter) {
  snapshot_files = files[voter]; snapshot_memtable = memtable[voter]
}

inline adopt_snapshot() {
  data = data | (MUTANT == 3 -> received_files : 0) | snapshot_files;
  MAY_FAIL;
  data = data | snapshot_memtable
}

active proctype destination() {
attempt:
  do
  /* A round of files, which may also belong to an aborted move. */
  :: received_files = received_files | files[LEAVING]
  :: received_files = received_files | files[OTHER]
  /* A restart of either side, or an abort and a new move. */
  :: atomic { is_second_incarnation = true; base = empty_base; data = 0;
       if :: is_frozen = false :: skip fi }
  :: atomic { is_frozen && (base == empty_base || base == leaving_base) ->
       base = leaving_base; take_snapshot(LEAVING); is_queueing = true; queue = 0 };
     adopt_snapshot();
     break
  :: atomic { (is_frozen || MUTANT == 1) && (base == empty_base || (MUTANT == 8 && base == leaving_base)) ->
       was_behind_horizon = is_behind_horizon };
     atomic { take_snapshot(OTHER); base = (MUTANT == 2 -> other_base : unusable_base) };
     adopt_snapshot();
     base = other_base
  :: atomic { is_frozen && base == other_base -> is_queueing = (MUTANT != 5); queue = 0 };
     /* The pull reads one partition after the other. */
     data = data | (MUTANT == 4 -> 0 : DATA(LEAVING) & WRITE);
     MAY_FAIL;
     atomic {
       if
       :: IS_LIVE(DATA(LEAVING)) -> data = data | VALUE
       :: else -> data = data | ((MUTANT == 7 -> is_behind_horizon : was_behind_horizon) -> 0 : DATA(LEAVING) & TOMBSTONE)
       fi
     };
     is_queueing = is_queueing || MUTANT == 5;
     break
  od;
  do
  :: atomic { data = data | queue; queue = 0 }
  :: goto attempt
  :: atomic { is_queueing || MUTANT == 6 ->
       is_committed = true; data = data | queue;
       assert((data & WRITE) == (DATA(LEAVING) & WRITE));
       assert(IS_LIVE(DATA(LEAVING)) || !IS_LIVE(data));
       assert(is_deleted || IS_LIVE(data));
       assert(MUTANT != 9 || !is_second_incarnation || base != other_base) };
     break
  od
}
