// The functions of json.h that produce JSON text.
#include <algorithm>
#include <array>

#include "cql/cql_error.h"
#include "cql/limits.h"
#include "cql/values/composite.h"
#include "cql/values/json.h"
#include "cql/values/json_scalar.h"

namespace tabletdb::cql {

namespace {

void append_string(std::string& output, std::string_view text) {
  constexpr std::string_view escaped = "\"\\\b\f\n\r\t";
  constexpr std::string_view escapes = "\"\\bfnrt";
  output += '"';
  for (const char character : text) {
    if (static_cast<unsigned char>(character) >= ' ' && character != '"' && character != '\\') {
      output += character;
    } else if (const std::size_t index = escaped.find(character); index != std::string_view::npos) {
      output += {'\\', escapes[index]};
    } else {
      output += fmt::format("\\u{:04X}", static_cast<int>(character));
    }
  }
  output += '"';
}

// The key of a name with an upper-case letter includes CQL's quotes.
void append_name(std::string& output, std::string_view name) {
  const bool is_case_sensitive =
      std::ranges::any_of(name, [](char character) { return character >= 'A' && character <= 'Z'; });
  append_string(output, is_case_sensitive ? fmt::format("\"{}\"", name) : name);
  output += ": ";
}

void append_scalar(std::string& output, TypeKind kind, BytesView value) {
  using enum TypeKind;
  constexpr std::array unquoted_kinds{boolean, tinyint, smallint, int32,   bigint,
                                      counter, varint,  decimal,  float32, float64};
  const std::string formatted = format_scalar_text(kind, value);
  if (value.empty() || !std::ranges::contains(unquoted_kinds, kind)) {
    append_string(output, formatted);
  } else {
    output += formatted == "NaN" || formatted.ends_with("Infinity") ? "null" : formatted;
  }
}

void append_value(std::string& output, const DataType& type, ValueView value);

void append_map_key(std::string& output, const DataType& type, ValueView key) {
  std::string text;
  append_value(text, type, key);
  if (text.starts_with('"')) {
    output += text;
  } else {
    append_string(output, text);
  }
  output += ": ";
}

void append_composite(std::string& output, const DataType& type, BytesView value) {
  const bool is_object = type.kind == TypeKind::map || type.kind == TypeKind::user_defined;
  const std::vector<ValueView> elements = split_elements(type, value);
  output += is_object ? '{' : '[';
  for (std::size_t index = 0; index < elements.size(); ++index) {
    output += index > 0 ? ", " : "";
    if (type.kind == TypeKind::map) {
      append_map_key(output, type.parameters.front(), elements[index++]);
    } else if (is_object) {
      append_name(output, type.field_names[index]);
    }
    append_value(output, get_element_type(type, index), elements[index]);
  }
  output += is_object ? '}' : ']';
}

void append_value(std::string& output, const DataType& type, ValueView value) {
  if (!value.is_present()) {
    output += "null";
  } else if (!type.parameters.empty()) {
    append_composite(output, type, value.bytes);
  } else {
    append_scalar(output, type.kind, value.bytes);
  }
  // Each level of nested map keys doubles the escapes, so the text can be far larger than the value.
  if (output.size() > max_result_bytes) {
    throw_invalid("The JSON text exceeds the limit of {} bytes", max_result_bytes);
  }
}

}  // namespace

std::string format_json(const DataType& type, ValueView value) {
  using enum TypeKind;
  // As in Cassandra, an empty number or the like is null here, but "" in a row or a collection.
  if (value.bytes.empty() && type.parameters.empty() &&
      !std::ranges::contains(std::array{ascii, text, blob}, type.kind)) {
    return "null";
  }
  std::string output;
  append_value(output, type, value);
  return output;
}

void JsonRowWriter::add_column(std::string_view name, const DataType& type, ValueView value) {
  text_ += text_.size() > 1 ? ", " : "";
  append_name(text_, name);
  append_value(text_, type, value);
}

std::string JsonRowWriter::finish() && { return std::move(text_) + '}'; }

}  // namespace tabletdb::cql
