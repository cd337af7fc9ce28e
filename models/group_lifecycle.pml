/*
 * The removal of one replica against its background work (docs/internals/storage.md): a split that adds two child groups,
 * a split compaction from the parent into the children, a flush, and a major compaction of several steps. A
 * compaction can be throttled for any time, so only its cancellation is certain to end it.
 *
 * Invariants: no task uses a group that has been freed; nothing is published into a group that is not open; the
 * removal ends; and then no file and no group is left.
 *
 * Mutants:
 *   1 publish without checking that the target groups are open
 *   2 a leaving replica gains child groups
 *   3 a flush holds no gate
 *   4 cancellation reaches only the running step of a compaction
 *   5 the removal waits for compactions without cancelling them
 *   6 discarded output is not deleted
 *   7 close the children before the parent is marked as closing, and trust the parent's state
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define PARENT 0
#define CHILDREN 1 /* Both children change state in one step, so one element stands for them. */

mtype = { absent, open, closing, freed };

mtype state[2];
byte holder_count[2];
byte live_file_count[2];
byte disk_file_count = 1;
bool is_leaving, is_cancelled, is_removed;

inline publish(target, checked_target) {
  if
  :: state[checked_target] == open || MUTANT == 1 -> assert(state[target] == open); live_file_count[target]++
  :: else -> disk_file_count = disk_file_count - (MUTANT != 6)
  fi
}

/* A throttled step can also end normally; the other branch stands for a throttle that never lets it go on. */
inline run_throttled_step() {
  if
  :: skip
  :: true -> is_cancelled
  fi
}

proctype split() {
  atomic { state[CHILDREN] = (!is_leaving || MUTANT == 2 -> open : absent) };
  atomic { state[PARENT] == open && state[CHILDREN] == open -> holder_count[PARENT]++; disk_file_count++ };
  run_throttled_step();
  atomic {
    assert(state[PARENT] != freed);
    publish(CHILDREN, (MUTANT == 7 -> PARENT : CHILDREN));
    holder_count[PARENT]--
  }
}

proctype flush(byte group) {
  atomic { state[group] == open -> holder_count[group] = holder_count[group] + (MUTANT != 3); disk_file_count++ };
  atomic {
    assert(state[group] != freed);
    publish(group, group);
    holder_count[group] = holder_count[group] - (MUTANT != 3)
  }
}

proctype major_compaction() {
  byte step_count;
  atomic { state[PARENT] == open -> holder_count[PARENT]++ };
  do
  :: atomic { step_count < 2 && (!is_cancelled || MUTANT == 4) -> step_count++; disk_file_count++; is_cancelled = is_cancelled && MUTANT != 4 };
     run_throttled_step();
     atomic { assert(state[PARENT] != freed); publish(PARENT, PARENT) }
  :: else -> break
  od;
  holder_count[PARENT]--
}

proctype removal() {
  bool has_children;
  atomic {
    is_leaving = true;
    has_children = state[CHILDREN] == open;
    state[CHILDREN] = (has_children -> closing : absent);
    state[PARENT] = (MUTANT == 7 -> open : closing)
  };
  atomic { state[PARENT] = closing; is_cancelled = MUTANT != 5 };
  holder_count[PARENT] == 0;
  holder_count[CHILDREN] == 0;
  atomic {
    disk_file_count = disk_file_count - live_file_count[PARENT] - (has_children -> live_file_count[CHILDREN] : 0);
    state[PARENT] = freed;
    state[CHILDREN] = (has_children -> freed : state[CHILDREN]);
    is_removed = true
  }
}

init {
  atomic {
    state[PARENT] = open;
    state[CHILDREN] = absent;
    live_file_count[PARENT] = 1;
    run split(); run flush(PARENT); run flush(CHILDREN); run major_compaction(); run removal()
  };
  timeout -> assert(is_removed && disk_file_count == 0 && state[CHILDREN] != open)
}
