// A small value in a directory of a store, which any clusters change atomically. It needs neither a timeout
// nor a conditional request, only the listings of ObjectStore. Single shard.
//
// This is Paxos with the store as its only acceptor. A writer creates BALLOT.promise above all ballots that
// it has seen, reads the version with the highest ballot, and writes BALLOT.version. If there is still no
// higher promise then, every writer with a higher ballot will read this version or one that derives from it.
//
// A listing can miss a promise that is deleted meanwhile. So the ballots are grouped into epochs, each with a
// permanent marker in DIRECTORY-epochs, and only a writer of a later epoch deletes a promise. A writer that
// finds no marker of the next epoch after its listing has missed no higher promise.
#pragma once

#include <optional>

#include "backup/store/object_store.h"
#include "runtime/random.h"

namespace tabletdb::backup {

// Receives nothing if the directory has no version.
using VersionChange = std::function<Task<Result<Bytes>>(std::optional<Bytes> contents)>;

// The result has every change that has succeeded, and may have others that will never take effect.
// Both functions fail with `corruption` if the newest version does not match its checksum.
Task<Result<std::optional<Bytes>>> read_newest_version(ObjectStore& store, std::string directory,
                                                       std::stop_token stop);
// Calls `change` again after a conflict, possibly with contents that already have its effect. After an error
// of the store, the change can still take effect until the next one succeeds.
Task<Result<>> write_next_version(ObjectStore& store, std::string directory, Random& random,
                                  VersionChange change, std::stop_token stop);

}  // namespace tabletdb::backup
