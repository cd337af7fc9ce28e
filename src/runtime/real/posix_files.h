// What the real file systems share. The functions that read block.
#pragma once

#include <filesystem>
#include <optional>

#include <sys/types.h>

#include "runtime/file_system.h"

namespace tabletdb::real {

// Data directories and backups hold user data, so other users get no access, whatever the umask is.
inline constexpr mode_t new_file_mode = 0660;
inline constexpr mode_t new_directory_mode = 0770;

// A negative `status` is a negated error number.
[[nodiscard]] Result<> check_status(int status, std::string_view action, std::string_view path);
[[nodiscard]] int get_open_flags(OpenMode mode);
// Continues at `entry`, or opens the directory if that is absent.
[[nodiscard]] Result<std::vector<std::string>> read_directory(
    const std::string& path, std::optional<std::filesystem::directory_iterator>& entry,
    std::size_t max_name_count);
// The bytes of the range's pages that are in the file and not in the page cache.
[[nodiscard]] std::uint64_t count_nonresident_bytes(int descriptor, std::uint64_t offset, std::uint64_t size);
[[nodiscard]] Result<FileSystemSpace> read_file_system_space(const std::string& path);

}  // namespace tabletdb::real
