/*
 * One row on three replicas, with quorum writes, read repair, fences, a rebuild, a repair that advances the
 * purge horizon, the purge, a split and a merge (docs/internals/replication.md). A request can be delayed for any time or
 * lost. The replica that is rebuilt is only cut off: it keeps answering coordinators with an old record.
 * A split and a merge are seen from this row's token; the sibling tablet is arbitrary.
 *
 * Invariant: every read quorum of the current record, and every completed read, returns the row once its write
 * is acknowledged and until its deletion starts, and never after the deletion is acknowledged.
 *
 * Mutants:
 *   1 rebuild without raising the fence
 *   2 rebuild from one survivor
 *   3 a replica that has lost its vote takes the horizon of a newer record
 *   4 purge without a repair
 *   5 no fence before the repair's scan
 *   6 no fence after the repair's scan
 *   7 do not redate a tombstone to the next horizon
 *   8 a split or a merge lowers the fence
 *   9 a merge takes the sibling's later purge horizon
 */
#ifndef MUTANT
#define MUTANT 0
#endif

/* In the order of precedence. A new tombstone is dated at or after the horizon. */
#define NOTHING 0
#define ROW 1
#define OLD_TOMBSTONE 2
#define NEW_TOMBSTONE 3

#define REPLACEMENT 3 /* Replicas 0, 1 and 2 are the original ones; this one takes the slot of 0. */
#define ORIGINAL 0
#define REBUILDING 1
#define REBUILT 2

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define REPLICA(slot, state) ((slot) == 0 && (state) != ORIGINAL -> REPLACEMENT : (slot))
#define IS_VOTER(slot, state) ((slot) != 0 || (state) != REBUILDING)
#define IS_RIGHT(value, written, deleted) \
  ((deleted) -> (value) != ROW : (!(written) || is_deletion_started || (value) == ROW))

byte data[4];
byte fence[4];

byte version = 1; /* The tablet record. */
byte slot_state = ORIGINAL;
bool has_next_horizon, has_horizon;
bool had_horizon_before_rebuild; /* A replica takes the horizon only from a record in which it votes. */

bool is_write_started, is_written, is_deletion_started, is_deleted; /* Ghost variables. */

inline merge_into(replica, value) { data[replica] = MAX(data[replica], value) }

inline send_write(slot) {
  !(sent & (1 << slot)) && my_version >= fence[REPLICA(slot, my_state)] ->
  sent = sent | (1 << slot);
  merge_into(REPLICA(slot, my_state), value);
  acknowledged_count = acknowledged_count + IS_VOTER(slot, my_state);
  is_written = is_written || (value == ROW && acknowledged_count >= 2);
  is_deleted = is_deleted || (value != ROW && acknowledged_count >= 2)
}

proctype writer(bool is_deletion) {
  byte my_version, my_state, value, sent, acknowledged_count;
  atomic {
    !is_deletion || is_write_started;
    my_version = version;
    my_state = slot_state;
    is_write_started = true;
    is_deletion_started = is_deletion;
    value = (is_deletion -> (has_next_horizon && MUTANT != 7 -> NEW_TOMBSTONE : OLD_TOMBSTONE) : ROW)
  };
  do
  :: d_step { send_write(0) }
  :: d_step { send_write(1) }
  :: d_step { send_write(2) }
  od
}

proctype reader() {
  byte my_version, my_state, first, second, value;
  bool was_written, was_deleted;
  atomic {
    my_version = version;
    my_state = slot_state;
    was_written = is_written;
    was_deleted = is_deleted;
    if
    :: first = 1; second = 2
    :: slot_state != REBUILDING -> first = REPLICA(0, my_state); second = 1
    :: slot_state != REBUILDING -> first = 2; second = REPLICA(0, my_state)
    fi;
    my_state = 0
  };
  d_step { my_version >= fence[first] -> value = data[first] };
  d_step {
    my_version >= fence[second] -> value = MAX(value, data[second]);
    assert(IS_RIGHT(value, was_written, was_deleted));
    was_written = false;
    was_deleted = false
  };
  d_step { my_version >= fence[second] -> merge_into(second, value) }
}

/* Each step needs a record in which all slots vote. */
inline raise_fences() {
  d_step { slot_state != REBUILDING -> my_version = version; first = REPLICA(0, slot_state) };
  d_step { my_version >= fence[first] -> fence[first] = my_version };
  d_step { my_version >= fence[1] -> fence[1] = my_version };
  d_step { my_version >= fence[2] -> fence[2] = my_version; my_version = 0; first = 0 }
}

proctype repair() {
  byte my_version, first, value;
  d_step { slot_state != REBUILDING -> version++; has_next_horizon = true };
#if MUTANT != 5
  raise_fences();
#endif
  d_step { slot_state != REBUILDING -> my_version = version; first = REPLICA(0, slot_state) };
  d_step { my_version >= fence[first] -> value = data[first] };
  d_step { my_version >= fence[1] -> value = MAX(value, data[1]) };
  d_step { my_version >= fence[2] -> value = MAX(value, data[2]) };
  d_step { my_version >= fence[first] -> merge_into(first, value) };
  d_step { my_version >= fence[1] -> merge_into(1, value) };
  d_step { my_version >= fence[2] -> merge_into(2, value); value = 0 };
#if MUTANT != 6
  d_step { slot_state != REBUILDING -> version++ };
  raise_fences();
#endif
  d_step { slot_state != REBUILDING -> version++; has_horizon = true }
}

proctype rebuild() {
  byte my_version;
  d_step { version++; slot_state = REBUILDING; had_horizon_before_rebuild = has_horizon;
    my_version = (MUTANT == 1 -> 0 : version) };
  fence[1] = MAX(fence[1], my_version);
  fence[2] = MAX(fence[2], my_version);
  merge_into(REPLACEMENT, data[1]);
  merge_into(REPLACEMENT, (MUTANT == 2 -> NOTHING : data[2]));
  d_step { fence[REPLACEMENT] = MAX(fence[1], fence[2]); version++; slot_state = REBUILT }
}

/* The children or the parent get a higher version, and the replicas keep their data. */
proctype resize() {
  d_step {
    slot_state != REBUILDING -> version++;
    has_horizon = has_horizon || MUTANT == 9;
    if
    :: MUTANT == 8 -> fence[1] = 0; fence[2] = 0
    :: else
    fi
  }
}

#define CAN_PURGE(replica) ((has_horizon || MUTANT == 4) && data[replica] == OLD_TOMBSTONE)
#define IS_QUORUM_RIGHT(left, right) IS_RIGHT(MAX(data[left], data[right]), is_written, is_deleted)
#define IS_CORRECT \
  (IS_QUORUM_RIGHT(1, 2) && (slot_state == REBUILDING || \
    (IS_QUORUM_RIGHT(REPLICA(0, slot_state), 1) && IS_QUORUM_RIGHT(REPLICA(0, slot_state), 2))))

init {
  atomic { run writer(false); run writer(true); run reader(); run repair(); run rebuild(); run resize() };
  do
  :: d_step { (slot_state == ORIGINAL || had_horizon_before_rebuild || MUTANT == 3) && CAN_PURGE(0) -> data[0] = NOTHING }
  :: d_step { CAN_PURGE(1) -> data[1] = NOTHING }
  :: d_step { CAN_PURGE(2) -> data[2] = NOTHING }
  :: d_step { slot_state == REBUILT && CAN_PURGE(REPLACEMENT) -> data[REPLACEMENT] = NOTHING }
  :: d_step { !IS_CORRECT -> assert(false) }
  od
}
