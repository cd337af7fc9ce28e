/*
 * The purge of expired data without a repair (docs/internals/replication.md). One cell on three replicas has an older and a
 * newer write, each with any past timestamp and any TTL. A write reaches each replica at any time or never, so a
 * replica can be down throughout. Coordinators and replicas see the table's lifetime bound with any delay.
 *
 * Invariant: once the newer write is acknowledged, no quorum returns the older one. The one exception is an older
 * write that is admitted only after the newer one has expired and is a whole bound old; like a write that arrives
 * after gc_grace_seconds, that one is not hidden.
 *
 * Mutants:
 *   1 a write that exceeds the bound does not raise it
 *   2 a write is sent before the raise has committed
 *   3 a replica takes the bound from its watch, not from a linearizable read
 *   4 a replica reads the clock after the bound
 *   5 purge every expired cell, whatever its timestamp
 *   6 purge a cell that expired after the bound was read
 *   7 a read decides expiry by a time from before its replicas answered
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define OLDER 0
#define NEWER 1
#define INITIAL_BOUND 1
#define END_TIME 4

byte now = 1;                /* Cluster time. */
byte bound = INITIAL_BOUND;  /* In etcd. */
byte timestamp[2], expiry[2];
bool is_older_sent;          /* The worst case: from then on every replica has it. */
bool has_newer[3];
byte acknowledgement_count;  /* Of the newer write. */
bool is_older_in_time;       /* Ghost variable: the exception does not apply. */

proctype write_cell(byte version) {
  byte ttl, replica;
  bool is_admitted;
  bool is_sent[3];
  atomic {
    if :: ttl = 1 :: ttl = 3 fi;
    expiry[version] = now + ttl;
    ttl = 0;
    if
    :: version == OLDER && MUTANT == 2 -> is_older_in_time = expiry[NEWER] == 0
    :: else
    fi
  }
  do
  :: atomic { !is_admitted ->
       if
       :: expiry[version] - timestamp[version] > bound && MUTANT != 1 ->
          bound = expiry[version] - timestamp[version]
       :: else
       fi;
       if
       :: version == OLDER ->
          is_older_in_time = expiry[NEWER] == 0 || now < expiry[NEWER] || now < timestamp[NEWER] + INITIAL_BOUND
       :: else
       fi;
       is_admitted = true }
  :: atomic { is_admitted || MUTANT == 2 ->
       select(replica : 0 .. 2);
       if
       :: version == OLDER -> is_older_sent = true
       :: version == NEWER && !is_sent[replica] ->
          is_sent[replica] = true; has_newer[replica] = true; acknowledgement_count++
       :: else
       fi;
       replica = 0 }
  od
}

/* By symmetry, replica 2 is the one that need not purge. */
proctype purge_cell(byte replica) {
  byte read_time, read_bound;
  if
  :: MUTANT == 4 -> read_bound = bound; read_time = now
  :: else -> read_time = now; read_bound = (MUTANT == 3 -> INITIAL_BOUND : bound)
  fi;
  atomic {
    has_newer[replica] && expiry[NEWER] <= (MUTANT == 6 -> now : read_time) &&
        (timestamp[NEWER] + read_bound <= read_time || MUTANT == 5) ->
    has_newer[replica] = false;
    read_time = 0;
    read_bound = 0
  }
}

proctype read_cell() {
  byte first, second, start_time;
  bool saw_newer;
  atomic {
    acknowledgement_count >= 2;
    start_time = (MUTANT == 7 -> now : 0);
    select(first : 0 .. 2);
    saw_newer = has_newer[first]
  }
  atomic {
    if :: second = (first + 1) % 3 :: second = (first + 2) % 3 fi;
    assert(!is_older_in_time || saw_newer || has_newer[second] || !is_older_sent ||
           expiry[OLDER] <= (MUTANT == 7 -> start_time : now))
  }
}

init {
  atomic {
    /* Equal seconds stand for timestamps within one second. */
    if :: timestamp[NEWER] = 0 :: timestamp[NEWER] = 1 fi;
    if :: timestamp[OLDER] = 0 :: timestamp[OLDER] = timestamp[NEWER] fi;
    run write_cell(OLDER);
    run write_cell(NEWER);
    run purge_cell(0);
    run purge_cell(1);
    run read_cell()
  }
  do
  :: atomic { now < END_TIME -> now++ }
  od
}
