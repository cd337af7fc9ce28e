#include <exception>

#include <mimalloc.h>

#include "bench/bench_command.h"
#include "cli/commands.h"
#include "runtime/allocation_cache.h"

#ifdef TABLETDB_USE_MIMALLOC
// The standard library's array and nothrow forms call these.
void* operator new(std::size_t size_bytes) {
  void* block = tabletdb::AllocationCache::try_take_block(size_bytes);
  return block != nullptr ? block : mi_new(tabletdb::AllocationCache::get_block_bytes(size_bytes));
}

void operator delete(void* block) noexcept { mi_free(block); }

void operator delete(void* block, std::size_t size_bytes) noexcept {
  if (block != nullptr && !tabletdb::AllocationCache::try_put_block(block, size_bytes)) {
    mi_free(block);
  }
}
#endif

int main(int argument_count, char** arguments) {
  using namespace tabletdb;
  cli::Invocation invocation;
  CLI::App app("A sharded, replicated LSM store that Cassandra drivers talk to", "tabletdb");
  app.require_subcommand(1)->fallthrough();
  app.set_version_flag("--version", TABLETDB_VERSION);
  app.add_flag("--json", invocation.is_json, "Print JSON");
  cli::add_server_command(app, invocation);
  cli::add_cluster_commands(app, invocation);
  cli::add_secrets_command(app, invocation);
  cli::add_operator_commands(app, invocation);
  cli::add_diagnostics_commands(app, invocation);
  cli::add_backup_commands(app, invocation);
  bench::add_bench_command(app, invocation.is_json, invocation.exit_code);
  cli::add_help_examples(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RequiredError& error) {
    // A misspelled command or option is the likely reason that a required one is missing.
    const std::vector<std::string> unknown_arguments = app.remaining(true);
    unknown_arguments.empty() ? app.exit(error) : app.exit(CLI::ExtrasError(unknown_arguments));
    return cli::usage_exit_code;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : cli::usage_exit_code;
  } catch (const std::exception& error) {
    // std::filesystem and Boost.JSON report errors as exceptions.
    invocation.finish(make_error(ErrorCode::internal, "{}", error.what()));
  }
  return invocation.exit_code;
}
