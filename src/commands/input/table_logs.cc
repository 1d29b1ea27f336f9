#include "commands/input/table_logs.h"

#include <re2/re2.h>

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIcebergLog = "metadata/";

absl::Status NotPlain(const Path& path, std::string_view what, std::string_view or_else = "") {
  return absl::InvalidArgumentError(absl::StrCat(
      path.string(), " ", what,
      " a table's log, which alone says which rows count; export the table as plain Parquet", or_else));
}

}  // namespace

absl::Status CheckIsNoTableLog(const Path& entry) {
  static const LazyRE2 kLog = {
      R"(_delta_log|\.hoodie(_partition_metadata.*)?|_spark_metadata|(v\d+|\d+-[-[:xdigit:]]{36})(\.gz)?\.metadata\.json(\.gz)?)"};
  static const LazyRE2 kOfDuckLake = {R"(ducklake-[-[:xdigit:]]{36}.*)"};
  static const LazyRE2 kOfHive = {R"((base|(delete_)?delta_\d{7})_\d{7}(_.*)?)"};
  if (RE2::FullMatch(entry.filename().string(), *kLog)) return NotPlain(entry, "is");
  if (RE2::FullMatch(entry.filename().string(), *kOfDuckLake) ||
      RE2::FullMatch(entry.parent_path().filename().string(), *kOfHive))
    return NotPlain(entry, "belongs to");
  return absl::OkStatus();
}

absl::Status CheckIsNoUnknownLog(const Path& hidden) {
  // Editors and file systems have folders that start with a dot. Hadoop keeps a job's history in _logs.
  const std::string name = hidden.filename();
  if (!name.starts_with('_') || name == "_logs" || !fs::is_directory(hidden)) return absl::OkStatus();
  const fs::recursive_directory_iterator entries(hidden);
  if (std::none_of(begin(entries), end(entries), [](const auto& entry) { return entry.is_regular_file(); }))
    return absl::OkStatus();
  return NotPlain(hidden, "could be", ", or if it is no log, move it out");
}

std::vector<std::string_view> LogsBeside(const Path& child) {
  // The last is Paimon's.
  std::vector<std::string_view> logs = {"_delta_log/", ".hoodie/", "_spark_metadata/", "schema/schema-0"};
  if (child.filename() == "data") logs.push_back(kIcebergLog);
  return logs;
}

absl::Status CheckIsUnderNoTableLog(const Path& path) {
  for (Path child = fs::canonical(path); child.has_relative_path(); child = child.parent_path()) {
    RETURN_IF_ERROR(CheckIsNoTableLog(child));
    for (const std::string_view name : LogsBeside(child)) {
      const Path log = child.parent_path() / name;
      if (std::error_code ignored; !fs::exists(log, ignored)) continue;
      if (name != kIcebergLog) return NotPlain(log, "is");
      for (const Path& entry : fs::directory_iterator(log)) RETURN_IF_ERROR(CheckIsNoTableLog(entry));
    }
  }
  return absl::OkStatus();
}

}  // namespace genpin
