/*
 * Backups and deletions of one file in one location (src/backup/objects/backup_catalog.h). A change of the catalog
 * is atomic, as versioned_object.pml shows. Deletions are forced, so they can remove any backups, also running ones.
 * Every job can pause or crash at any step. There are two backups, or one with two drivers, as after a change of leader.
 * An object is one bit, that of its generation. Once it is condemned, its DELETE can arrive at any time.
 * A set of manifests is a bit mask too. Manifest 0 belongs to a complete backup, such as an adopted one.
 *
 * Invariant: no complete backup has a condemned object.
 *
 * Mutants:
 *   1 a backup completes although its entry no longer has its sealed list
 *   2 a deletion condemns the objects of the current generation without raising it
 *   3 a deletion does not retain the generations of unsealed entries
 *   4 a deletion ignores the sources of running backups
 *   5 a driver seals an entry that has lost the source which it has read
 *   6 a deletion skips a manifest that it cannot find
 *   7 an entry keeps its generation when it is unsealed
 *   8 a driver seals an entry whose generation has changed
 *   9 a backup reuses an object that no source lists
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define BACKUP_COUNT 3
#define DELETION_COUNT 2
#define MANIFEST_COUNT 3
#define BIT(index) (1 << (index))

mtype = { absent, unsealed, sealed, complete };

byte generation, condemned_objects, manifest_count = 1;
mtype state[BACKUP_COUNT] = absent;
byte own_object[BACKUP_COUNT];
byte retained_manifests[BACKUP_COUNT]; /* The sources, or the manifest of a complete backup. */
byte listed_object[MANIFEST_COUNT];    /* 0 if the captures lack the file. */
hidden byte backup, manifest, read_manifests;

#define IS_RUNNING(backup) (state[backup] == unsealed || state[backup] == sealed)
#define ALL_RETAINED_MANIFESTS (retained_manifests[0] | retained_manifests[1] | retained_manifests[2])

inline check_invariant() {
  for (backup : 0 .. BACKUP_COUNT - 1) {
    for (manifest : 0 .. MANIFEST_COUNT - 1) {
      assert(state[backup] != complete || !(retained_manifests[backup] & BIT(manifest)) ||
             !(condemned_objects & listed_object[manifest]))
    }
  }
  skip
}

proctype run_driver(byte self) {
  byte seen_own_object, source, object, list;
  do
  /* Unseals the entry, adds sources, and chooses the object. */
  :: atomic { IS_RUNNING(self) && manifest_count < MANIFEST_COUNT ->
       d_step {
         own_object[self] = (state[self] == sealed && MUTANT != 7 -> BIT(generation) : own_object[self]);
         state[self] = unsealed; seen_own_object = own_object[self]
       }
       select (source : 0 .. BACKUP_COUNT - 1);
       retained_manifests[self] = retained_manifests[self] | (state[source] == complete -> retained_manifests[source] : 0);
       select (source : 0 .. MANIFEST_COUNT - 1);
       if
       :: retained_manifests[self] & BIT(source) -> object = listed_object[source]; source = BIT(source)
       :: object = seen_own_object; source = 0
       :: object = (MUTANT == 9 -> BIT(0) : 0); source = 0
       fi
     }
     atomic {
       if
       :: state[self] == unsealed && manifest_count < MANIFEST_COUNT && (own_object[self] == seen_own_object || MUTANT == 8) &&
          ((retained_manifests[self] & source) == source || MUTANT == 5) ->
          list = BIT(manifest_count); listed_object[manifest_count] = object; manifest_count++;
          state[self] = sealed; retained_manifests[self] = list
       :: else
       fi;
       seen_own_object = 0; source = 0; object = 0
     }
     if
     :: d_step { list && IS_RUNNING(self) && ((retained_manifests[self] & list) || MUTANT == 1) ->
          state[self] = complete; retained_manifests[self] = list; own_object[self] = 0; list = 0; check_invariant() }
        break
     :: list = 0 /* A capture is lost. */
     fi
  od
}

proctype run_deletion() {
  byte candidates, manifests, index;
  atomic {
    generation = generation + (MUTANT != 2);
    candidates = BIT(generation + (MUTANT == 2)) - 1;
    for (index : 0 .. BACKUP_COUNT - 1) {
      if
      :: state[index] != absent -> state[index] = absent; retained_manifests[index] = 0; own_object[index] = 0
      :: skip
      fi;
      candidates = candidates & ~(state[index] == unsealed && MUTANT != 3 -> own_object[index] : 0);
      manifests = manifests | (IS_RUNNING(index) && MUTANT == 4 -> 0 : retained_manifests[index])
    }
    index = 0
  }
  /* Reads the manifests, which never change. One that is missing ends this attempt. */
  d_step {
    read_manifests = (MUTANT == 6 -> manifests & ALL_RETAINED_MANIFESTS : manifests);
    for (manifest : 0 .. MANIFEST_COUNT - 1) {
      candidates = candidates & ~(read_manifests & BIT(manifest) -> listed_object[manifest] : 0)
    }
    condemned_objects = condemned_objects | candidates; candidates = 0; manifests = 0;
    check_invariant()
  }
}

init {
  byte count;
  atomic {
    state[0] = complete; retained_manifests[0] = BIT(0); listed_object[0] = BIT(0);
    for (count : 1 .. DELETION_COUNT) { run run_deletion() }
  }
  atomic { state[1] = unsealed; own_object[1] = BIT(generation); run run_driver(1) }
  if
  :: run run_driver(1)
  :: atomic { state[2] = unsealed; own_object[2] = BIT(generation); run run_driver(2) }
  fi
}
