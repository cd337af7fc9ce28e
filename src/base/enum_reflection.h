// Finds the enumerators of an enumeration, whose values must be below max_enumerator_count.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace tabletdb {

inline constexpr std::size_t max_enumerator_count = 64;

// By value. The name is empty if no enumerator has the value.
using EnumeratorNames = std::array<std::string_view, max_enumerator_count>;

// GCC and Clang print each value in the signature as "Enum::name", or as "(Enum)7" if it has no name.
template <auto... Values>
consteval std::string_view get_signature_with_values() {
  return __PRETTY_FUNCTION__;
}

template <typename Enum>
inline constexpr std::string_view enum_signature = []<std::size_t... Values>(std::index_sequence<Values...>) {
  return get_signature_with_values<static_cast<Enum>(Values)...>();
}(std::make_index_sequence<max_enumerator_count>());

[[nodiscard]] constexpr EnumeratorNames parse_enumerator_names(std::string_view signature) {
  signature.remove_prefix(signature.find("Values = "));
  signature = signature.substr(0, signature.find(';'));
  signature = signature.substr(0, signature.find_last_of("}>"));
  EnumeratorNames names;
  for (std::string_view& name : names) {
    const std::string_view value = signature.substr(0, signature.find(','));
    signature.remove_prefix(std::min(value.size() + 1, signature.size()));
    if (const std::size_t index = value.find_last_of(":)"); value[index] == ':') {
      name = value.substr(index + 1);
    }
  }
  return names;
}

// Bit N is set if an enumerator has the value N.
template <typename Enum>
inline constexpr std::uint64_t enumerator_mask = [] {
  std::uint64_t mask = 0;
  for (std::size_t value = 0; const std::string_view name : parse_enumerator_names(enum_signature<Enum>)) {
    mask |= std::uint64_t{!name.empty()} << value++;
  }
  return mask;
}();

// An enumeration without enumerators is a distinct integer type, and has every value.
template <typename Enum>
[[nodiscard]] constexpr bool is_enum_value(std::uint64_t value) {
  return enumerator_mask<Enum> == 0 ||
         (value < max_enumerator_count && ((enumerator_mask<Enum> >> value) & 1) != 0);
}

}  // namespace tabletdb
