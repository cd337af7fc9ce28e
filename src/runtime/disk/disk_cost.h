#pragma once

#include <array>
#include <cstdint>
#include <utility>

namespace tabletdb {

// A device limits each of these separately.
enum class DiskResource : std::uint8_t { bytes, operations };
inline constexpr std::array disk_resources{DiskResource::bytes, DiskResource::operations};

template <typename T>
struct PerDiskResource {
  T bytes{};
  T operations{};

  [[nodiscard]] auto& operator[](this auto& self, DiskResource resource) {
    return resource == DiskResource::bytes ? self.bytes : self.operations;
  }
};

enum class DiskDirection : std::uint8_t { read, write };

using DiskCost = PerDiskResource<std::uint64_t>;

}  // namespace tabletdb
