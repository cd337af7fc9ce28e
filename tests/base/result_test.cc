#include "base/result.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tabletdb {
namespace {

TEST(Error, OutcomeIsUnknownWhateverTheCode) {
  EXPECT_TRUE(make_error(ErrorCode::unavailable, "cause").error().may_be_applied());
}

TEST(Error, ContextAndEncodingKeepTheOutcome) {
  for (const RequestOutcome outcome : {RequestOutcome::unknown, RequestOutcome::not_applied}) {
    const Error error = add_context({ErrorCode::conflict, "cause", outcome}, "step {}", 2).error();
    const Error decoded = decode<Error>(encode(error)).value();
    EXPECT_EQ(decoded.code, ErrorCode::conflict);
    EXPECT_EQ(decoded.message, "step 2: cause");
    EXPECT_EQ(decoded.outcome, outcome);
  }
}

}  // namespace
}  // namespace tabletdb
