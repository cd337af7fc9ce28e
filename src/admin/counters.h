// Adds up plain structs of counters.
#pragma once

#include <ranges>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

namespace tabletdb::admin {

// Adds field by field, and element by element.
template <typename Counters>
void add_counters(Counters& total, const Counters& addend) {
  if constexpr (requires { total += addend; }) {
    total += addend;
  } else if constexpr (requires { typename Counters::mapped_type; }) {
    for (const auto& [key, value] : addend) {
      add_counters(total[key], value);
    }
  } else if constexpr (std::ranges::range<Counters>) {
    for (auto&& [total_element, element] : std::views::zip(total, addend)) {
      add_counters(total_element, element);
    }
  } else {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<Counters>>>(
        [&](auto index) { add_counters(boost::pfr::get<index>(total), boost::pfr::get<index>(addend)); });
  }
}

template <std::ranges::range Range>
auto sum_counters(Range&& addends) {
  std::ranges::range_value_t<Range> total{};
  for (const auto& addend : addends) {
    add_counters(total, addend);
  }
  return total;
}

}  // namespace tabletdb::admin
