#include "cli/config_file.h"

#include <ranges>
#include <set>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <yaml-cpp/yaml.h>

namespace tabletdb::cli {

Result<> apply_config_file(CLI::App& command, const std::string& path) {
  int line = 1;
  std::string key;
  try {
    const std::vector<YAML::Node> documents = YAML::LoadAllFromFile(path);
    const YAML::Node config = documents.empty() ? YAML::Node() : documents.front();
    if ((!config.IsMap() && !config.IsNull()) ||
        !std::ranges::all_of(documents | std::views::drop(1), &YAML::Node::IsNull)) {
      return make_error(ErrorCode::invalid_argument,
                        "{}: expected one document with lines of the form `key: value`", path);
    }
    std::set<std::string> flags;
    for (const auto& entry : config) {
      line = entry.first.Mark().line + 1;
      key = entry.first.as<std::string>();
      const std::string flag = "--" + boost::replace_all_copy(boost::to_lower_copy(key), "_", "-");
      CLI::Option* option = command.get_option_no_throw(flag);
      if (option == nullptr || !option->get_configurable() || !flags.insert(flag).second) {
        return make_error(ErrorCode::invalid_argument, "{}:{}: unknown or repeated key '{}'", path, line,
                          key);
      }
      if (entry.second.IsNull() || entry.second.IsMap() ||
          (entry.second.IsScalar() && entry.second.Scalar().empty())) {
        return make_error(ErrorCode::invalid_argument, "{}:{}: key '{}' needs a value or a list", path, line,
                          key);
      }
      if (option->empty()) {
        option->add_result(entry.second.IsSequence() ? entry.second.as<std::vector<std::string>>()
                                                     : std::vector{entry.second.as<std::string>()});
        option->run_callback();
      }
    }
  } catch (const YAML::Exception& error) {
    return make_error(ErrorCode::invalid_argument, "{}: {}", path, error.what());
  } catch (const CLI::Error& error) {
    return make_error(ErrorCode::invalid_argument, "{}:{}: key '{}': {}", path, line, key, error.what());
  }
  return {};
}

}  // namespace tabletdb::cli
