/*
 * Changes of the metadata while etcd is restored (docs/internals/metadata.md). Two coordinators each commit one
 * change, and three nodes save records. At any time etcd can return to any earlier state, twice, and no node notices
 * that by itself. A state is the set of its changes. Any node can be silent, so each round reaches any two nodes.
 *
 * Invariant: of two acknowledged changes, one was committed on top of the other.
 *
 * Mutants:
 *   1 a change is acknowledged once one node has saved it
 *   2 the nodes' other records are not compared with etcd after the commit
 *   3 a node answers before it has saved the change, and then restarts
 *   4 that comparison omits the records of the coordinator
 *   5 that comparison is skipped if no node has other records
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define NODE_COUNT 3
#define includes(set, subset) (((set) & (subset)) == (subset))

byte etcd;
byte earlier_states = 1; /* Bit s is set if etcd has had the state s. */
byte saved[NODE_COUNT];
byte base[2];            /* The state on which each change was committed. */
bool is_acknowledged[2];

inline exchange(records, is_after_commit) {
  select(first : 0 .. NODE_COUNT - 1);
  others = 0;
  count = 0;
  do
  :: count < (MUTANT == 1 && is_after_commit -> 1 : 2) ->
     atomic {
       node = (first + count) % NODE_COUNT;
       others = others | (saved[node] & ~records);
       if
       :: saved[node] = saved[node] | records
       :: MUTANT == 3
       fi;
       count++
     }
  :: else -> break
  od;
  if
  :: (others == 0 && (!is_after_commit || MUTANT == 5)) || (MUTANT == 2 && is_after_commit)
  :: else ->
     if
     :: includes(etcd, others | (MUTANT == 4 -> 0 : records))
     :: else -> goto refused
     fi
  fi
}

proctype commit_change(byte index) {
  byte known, others, first, count, node;
  known = etcd;
  exchange(known, false);
  atomic { /* The changes can be to different records, so no condition orders them. */
    base[index] = etcd;
    etcd = etcd | (1 << index);
    earlier_states = earlier_states | (1 << etcd);
    known = known | (1 << index)
  }
  exchange(known, true);
  atomic {
    is_acknowledged[index] = true;
    assert(!is_acknowledged[1 - index] || includes(base[0], 2) || includes(base[1], 1))
  }
refused:
  skip
}

proctype restore_etcd() {
  byte state;
  atomic {
    select(state : 0 .. 3);
    if
    :: earlier_states & (1 << state) -> etcd = state
    :: else
    fi
  }
}

init {
  atomic {
    run commit_change(0);
    run commit_change(1);
    run restore_etcd();
    run restore_etcd()
  }
}
