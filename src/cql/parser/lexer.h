// Splits statement text into lexemes, on demand. Throws CqlException.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tabletdb::cql {

enum class LexemeKind : std::uint8_t {
  end,
  word,  // A keyword or an unquoted identifier.
  quoted_identifier,
  symbol,
  string,
  integer,
  floating_point,
  uuid,
  blob,
  duration,
};

struct Lexeme {
  LexemeKind kind = LexemeKind::end;
  std::string text;  // A word is in lower case; quotes are removed.
  std::size_t offset = 0;
};

class Lexer {
 public:
  explicit Lexer(std::string_view input) : input_(input) {}

  // Returns `end` repeatedly after the last lexeme.
  [[nodiscard]] Lexeme read_lexeme();
  // The message starts with the line and column of `offset`.
  [[noreturn]] void throw_syntax_error(std::size_t offset, std::string_view message) const;

 private:
  // Returns '\0' past the end.
  [[nodiscard]] char peek_character(std::size_t distance = 0) const;
  [[nodiscard]] bool matches_pattern(std::string_view pattern) const;
  void skip_while(bool (*is_match)(char));
  void skip_past(std::string_view terminator, std::string_view construct);
  void skip_whitespace_and_comments();
  std::string read_quoted();
  LexemeKind skip_number();
  LexemeKind skip_unquoted();

  std::string_view input_;
  std::size_t offset_ = 0;
};

}  // namespace tabletdb::cql
