#pragma once

#include "model/token.h"

namespace tabletdb::storage {

// Inclusive.
struct TokenInterval {
  Token first = min_token;
  Token last = max_token;
};

}  // namespace tabletdb::storage
