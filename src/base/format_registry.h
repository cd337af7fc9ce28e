// The layout of every type that the program decodes. Instantiating a decoder registers its type before
// main(), so no message or record can be missing. tests/formats compares the layouts with those of frozen
// versions.
#pragma once

#include <chrono>
#include <optional>
#include <ranges>
#include <span>
#include <typeinfo>
#include <variant>
#include <vector>

#include <boost/pfr/core.hpp>
#include <boost/pfr/core_name.hpp>

#include "base/bytes.h"
#include "base/enum_reflection.h"
#include "base/type_traits.h"

namespace tabletdb {

template <typename T>
concept HasCustomEncoding = requires(ByteWriter& writer, const T& value) { encode_custom(writer, value); };

struct TypeLayout {
  enum class Kind : std::uint8_t { scalar, custom, enumeration, optional, variant, pair, list, structure };
  using Getter = TypeLayout (*)();

  Kind kind = Kind::scalar;
  const std::type_info* type = nullptr;
  std::span<const Getter> members;  // The fields, alternatives or element type.
  // Of a structure.
  std::span<const std::string_view> field_names;
  std::span<const int> earlier_field_counts;
  FormatVersion first_format_version = 1;
  // Of an enumeration.
  std::string_view signature;
  FormatVersion (*get_enumerator_version)(std::size_t value) = nullptr;
};

template <typename T>
TypeLayout get_type_layout();

template <typename... Members>
inline constexpr std::array<TypeLayout::Getter, sizeof...(Members)> member_layouts{
    get_type_layout<Members>...};

template <template <typename...> typename Template, typename... Members>
constexpr std::span<const TypeLayout::Getter> list_argument_layouts(const Template<Members...>* /*type*/) {
  return member_layouts<std::remove_const_t<Members>...>;
}

template <typename T, std::size_t... Indexes>
constexpr std::span<const TypeLayout::Getter> list_field_layouts(
    std::index_sequence<Indexes...> /*indexes*/) {
  return member_layouts<boost::pfr::tuple_element_t<Indexes, T>...>;
}

// Has the cases of encode_value().
template <typename T>
TypeLayout get_type_layout() {
  using Kind = TypeLayout::Kind;
  constexpr const T* type_tag = nullptr;
  if constexpr (HasCustomEncoding<T>) {
    return {Kind::custom, &typeid(T)};
  } else if constexpr (std::is_enum_v<T>) {
    TypeLayout layout{.kind = Kind::enumeration, .type = &typeid(T), .signature = enum_signature<T>};
    if constexpr (requires { get_first_format_version(T()); }) {
      layout.get_enumerator_version = [](std::size_t value) -> FormatVersion {
        return get_first_format_version(static_cast<T>(value));
      };
    }
    return layout;
  } else if constexpr (std::is_arithmetic_v<T> || std::same_as<T, Bytes> ||
                       SpecializationOf<T, std::chrono::duration>) {
    return {Kind::scalar, &typeid(T)};
  } else if constexpr (SpecializationOf<T, std::chrono::time_point>) {
    return get_type_layout<typename T::duration>();
  } else if constexpr (SpecializationOf<T, std::optional>) {
    return {Kind::optional, nullptr, list_argument_layouts(type_tag)};
  } else if constexpr (SpecializationOf<T, std::variant>) {
    return {Kind::variant, nullptr, list_argument_layouts(type_tag)};
  } else if constexpr (SpecializationOf<T, std::pair>) {
    return {Kind::pair, nullptr, list_argument_layouts(type_tag)};
  } else if constexpr (std::ranges::sized_range<T>) {
    return {Kind::list, nullptr, member_layouts<MutableElement<T>>};
  } else {
    static constexpr auto field_names = boost::pfr::names_as_array<T>();
    TypeLayout layout{Kind::structure, &typeid(T),
                      list_field_layouts<T>(std::make_index_sequence<field_names.size()>())};
    if constexpr (!field_names.empty()) {
      layout.field_names = field_names;
    }
    if constexpr (requires { T::earlier_field_counts; }) {
      layout.earlier_field_counts = T::earlier_field_counts;
    }
    if constexpr (requires { T::first_format_version; }) {
      layout.first_format_version = T::first_format_version;
    }
    return layout;
  }
}

struct RegisteredFormat {
  enum class Kind : std::uint8_t {
    call,    // An RPC request.
    stored,  // Starts with its format version.
    part,    // Of a hand-written encoding, which supplies the format version.
    fixed,   // Has no format version, so it can never change.
  };

  Kind kind = Kind::call;
  TypeLayout::Getter get_layout = nullptr;
  // Of a call.
  std::string_view verb;
  TypeLayout::Getter get_response_layout = nullptr;
};

// Constant once main() has begun.
[[nodiscard]] const std::vector<RegisteredFormat>& list_registered_formats();
// Returns true. REQUIRES: called during static initialization.
bool append_registered_format(const RegisteredFormat& format) noexcept;

template <RegisteredFormat::Kind Kind, typename T>
inline const bool is_format_registered = append_registered_format({Kind, get_type_layout<T>});
template <typename Request>
inline const bool is_format_registered<RegisteredFormat::Kind::call, Request> =
    append_registered_format({RegisteredFormat::Kind::call, get_type_layout<Request>, Request::verb,
                              get_type_layout<typename Request::Response>});

// Executes nothing; its instantiation causes the registration.
template <RegisteredFormat::Kind Kind, typename T>
void register_format() {
  static_cast<void>(&is_format_registered<Kind, T>);
}

}  // namespace tabletdb
