#pragma once

#include <utility>

namespace tabletdb {

template <typename T, template <typename...> typename Template>
inline constexpr bool is_specialization_of = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool is_specialization_of<Template<Arguments...>, Template> = true;

template <typename T, template <typename...> typename Template>
concept SpecializationOf = is_specialization_of<T, Template>;

template <typename T>
struct WithoutConstKey {
  using Type = T;
};
template <typename Key, typename Value>
struct WithoutConstKey<std::pair<const Key, Value>> {
  using Type = std::pair<Key, Value>;
};

// The element type of a container, with an assignable key if the container is a map.
template <typename Container>
using MutableElement = WithoutConstKey<typename Container::value_type>::Type;

}  // namespace tabletdb
