// Merges the answers of several replicas to one read. A pure function.
#pragma once

#include <vector>

#include "model/read_command.h"

namespace tabletdb::coordinator {

struct ReconciledAnswers {
  ReadResult merged;
  std::vector<std::vector<Partition>> differences;  // For each answer, what its replica lacks.
};

// The merged result ends where the shortest answer ends. Beyond that point one replica's rows and tombstones
// are unknown, so using the longer answers would skip rows or return deleted ones.
[[nodiscard]] ReconciledAnswers reconcile_answers(std::vector<ReadResult> answers, bool is_reversed,
                                                  WallSeconds now);

}  // namespace tabletdb::coordinator
