#include "runtime/real/remote_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/path.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/posix_files.h"

namespace tabletdb::real {

namespace {

Result<> check_system_call(ssize_t result, std::string_view action, std::string_view path) {
  return check_status(result < 0 ? -errno : 0, action, path);
}

Result<> sync_remote_directory(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(directory.get_number(), "open directory", path));
  return check_system_call(fsync(directory.get_number()), "sync directory", path);
}

Result<> create_remote_directories(const std::string& path) {
  const PathParts parts = split_path(path);
  if (parts.name.empty() || parts.directory == path) {
    return {};
  }
  RETURN_IF_ERROR(create_remote_directories(parts.directory));
  const Result<> created =
      check_system_call(mkdir(path.c_str(), new_directory_mode), "create directory", path);
  if (std::error_code error; !created && !std::filesystem::is_directory(path, error)) {
    return created;
  }
  // The creator of an existing directory may not have synced it, but its parent need not be readable.
  const Result<> synced = sync_remote_directory(parts.directory);
  return created ? synced : Result<>();
}

struct RemoteCaller {
  std::shared_ptr<DetachedThreadPool> pool;
  std::stop_token stop;

  // `function` returns a Result.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_call(Function function) const {
    const auto result = std::make_shared<std::invoke_result_t<Function&>>();
    Executor::Callback call = [result, function = std::move(function)] { *result = function(); };
    CO_RETURN_IF_ERROR(co_await pool->run_call(std::move(call), stop));
    co_return std::move(*result);
  }

  // For an object whose destructor closes a descriptor, which can block too.
  template <typename T>
  [[nodiscard]] std::shared_ptr<T> create_handle() const {
    auto object = std::make_unique<T>();
    T* pointer = object.get();
    return std::shared_ptr<T>(pointer, [threads = pool, object = std::move(object)](T*) mutable {
      threads->submit_call([owned_object = std::move(object)] {});
    });
  }
};

struct RemoteFileHandle {
  FileDescriptor descriptor;
  std::string path;
};

class RemoteFile final : public File {
 public:
  RemoteFile(RemoteCaller caller, std::shared_ptr<RemoteFileHandle> handle)
      : caller_(std::move(caller)), handle_(std::move(handle)) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    return caller_.run_call([file = handle_, offset, size]() -> Result<Bytes> {
      Bytes bytes(size, '\0');
      std::size_t read_bytes = 0;
      for (ssize_t count = 1; count > 0 && read_bytes < size; read_bytes += count) {
        count = pread(file->descriptor.get_number(), bytes.data() + read_bytes, size - read_bytes,
                      static_cast<off_t>(offset + read_bytes));
        RETURN_IF_ERROR(check_system_call(count, "read", file->path));
      }
      bytes.resize(read_bytes);
      return bytes;
    });
  }

  Task<Result<>> write(std::uint64_t offset, BytesView bytes) override {
    return caller_.run_call([file = handle_, offset, copy = Bytes(bytes)]() -> Result<> {
      for (std::size_t written_bytes = 0; written_bytes < copy.size();) {
        const ssize_t count = pwrite(file->descriptor.get_number(), copy.data() + written_bytes,
                                     copy.size() - written_bytes, static_cast<off_t>(offset + written_bytes));
        RETURN_IF_ERROR(count == 0 ? check_status(-EIO, "write", file->path)
                                   : check_system_call(count, "write", file->path));
        written_bytes += count;
      }
      return {};
    });
  }

  Task<Result<>> allocate(std::uint64_t offset, std::uint64_t size) override {
    return caller_.run_call([file = handle_, offset, size] {
      return check_status(-posix_fallocate(file->descriptor.get_number(), static_cast<off_t>(offset),
                                           static_cast<off_t>(size)),
                          "allocate space for", file->path);
    });
  }

  Task<Result<>> truncate(std::uint64_t size) override {
    return caller_.run_call([file = handle_, size] {
      return check_system_call(ftruncate(file->descriptor.get_number(), static_cast<off_t>(size)), "truncate",
                               file->path);
    });
  }

  Task<Result<>> write_back(std::uint64_t /*offset*/, std::uint32_t /*size*/,
                            PageRetention /*retention*/) override {
    return sync();
  }

  Task<Result<>> sync() override {
    return caller_.run_call([file = handle_] {
      return check_system_call(fdatasync(file->descriptor.get_number()), "sync", file->path);
    });
  }

  Task<> close() override {
    // An abandoned call can still use the descriptor. It is then closed with the handle.
    auto close_descriptor = [file = std::move(handle_), is_idle = !caller_.stop.stop_requested()] {
      if (is_idle) {
        file->descriptor = FileDescriptor();
      }
      return Result<>();
    };
    std::ignore = co_await caller_.run_call(std::move(close_descriptor));
  }

 private:
  RemoteCaller caller_;
  std::shared_ptr<RemoteFileHandle> handle_;
};

class RemoteFileSystem final : public FileSystem {
 public:
  explicit RemoteFileSystem(RemoteCaller caller) : caller_(std::move(caller)) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) override {
    const auto file = caller_.create_handle<RemoteFileHandle>();
    file->path = std::move(path);
    const auto open_descriptor = [file, mode] {
      file->descriptor = FileDescriptor(open(file->path.c_str(), get_open_flags(mode), new_file_mode));
      return check_system_call(file->descriptor.get_number(), "open", file->path);
    };
    CO_RETURN_IF_ERROR(co_await caller_.run_call(open_descriptor));
    co_return std::make_unique<RemoteFile>(caller_, file);
  }

  Task<Result<FileStatus>> get_file_status(std::string path) override {
    return caller_.run_call([path]() -> Result<FileStatus> {
      struct stat status{};
      RETURN_IF_ERROR(check_system_call(stat(path.c_str(), &status), "get the status of", path));
      return FileStatus{static_cast<std::uint64_t>(status.st_size), status.st_ino,
                        static_cast<std::uint32_t>(status.st_nlink)};
    });
  }

  Task<Result<>> remove_file(std::string path) override {
    return caller_.run_call([path] {
      return check_system_call(path.ends_with('/') ? rmdir(path.c_str()) : unlink(path.c_str()), "remove",
                               path);
    });
  }

  Task<Result<>> rename_file(std::string old_path, std::string new_path) override {
    return caller_.run_call([old_path, new_path, paths = old_path + " to " + new_path] {
      return check_system_call(rename(old_path.c_str(), new_path.c_str()), "rename", paths);
    });
  }

  Task<Result<>> link_file(std::string existing_path, std::string new_path) override {
    return caller_.run_call([existing_path, new_path] {
      return check_system_call(link(existing_path.c_str(), new_path.c_str()), "create the link", new_path);
    });
  }

  Task<Result<>> create_directories(std::string path) override {
    return caller_.run_call([path] { return create_remote_directories(path); });
  }

  Task<Result<std::vector<std::string>>> list_directory(std::string path) override {
    return read_names(std::move(path), caller_.create_handle<DirectoryPosition>(), SIZE_MAX);
  }

  Task<Result<>> visit_directory(std::string path, NameBatchVisitor visit) override {
    constexpr std::size_t max_name_count = 1000;
    for (const auto position = caller_.create_handle<DirectoryPosition>();
         !*position || **position != std::default_sentinel;) {
      CO_ASSIGN_OR_RETURN(auto names, co_await read_names(path, position, max_name_count));
      CO_RETURN_IF_ERROR(co_await visit(std::move(names)));
    }
    co_return {};
  }

  Task<Result<>> sync_directory(std::string path) override {
    return caller_.run_call([path] { return sync_remote_directory(path); });
  }

  Task<Result<FileSystemSpace>> get_space(std::string path) override {
    return caller_.run_call([path] { return read_file_system_space(path); });
  }

 private:
  using DirectoryPosition = std::optional<std::filesystem::directory_iterator>;

  Task<Result<std::vector<std::string>>> read_names(std::string path,
                                                    std::shared_ptr<DirectoryPosition> position,
                                                    std::size_t max_name_count) {
    return caller_.run_call([path = std::move(path), position = std::move(position), max_name_count] {
      return read_directory(path, *position, max_name_count);
    });
  }

  RemoteCaller caller_;
};

}  // namespace

std::shared_ptr<FileSystem> RemoteFileSystems::open_file_system(const std::string& root,
                                                                std::stop_token stop) {
  std::shared_ptr<DetachedThreadPool> pool = pools_[root].lock();
  if (!pool) {
    std::erase_if(pools_, [](const auto& entry) { return entry.second.expired(); });
    pools_[root] = pool = std::make_shared<DetachedThreadPool>();
  }
  return std::make_shared<RemoteFileSystem>(RemoteCaller{std::move(pool), std::move(stop)});
}

}  // namespace tabletdb::real
