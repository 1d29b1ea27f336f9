#include "commands/input/parquet_parts.h"

#include <fcntl.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

bool StartsAsParquet(const Path& path) {
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored)) return false;  // a pipe can be opened only once
  const absl::StatusOr<File> file = File::Open(path, O_RDONLY);
  std::string magic(4, '\0');
  return file.ok() && file->Read(0, magic.data(), magic.size()).ok() && magic == "PAR1";
}

absl::Status Unfinished(const Path& path, std::string_view sign, std::string_view or_else = "") {
  return absl::FailedPreconditionError(
      absl::StrFormat("%s %s, so the export is unfinished and may lack rows; let its job or copy finish%s",
                      path.string(), sign, or_else));
}

// Spark marks the top of its output, which lies above any partition folders (day=3).
bool IsMarkedWhole(const Path& directory) {
  return fs::exists(directory / "_SUCCESS") ||
         (directory.filename().string().find('=') != std::string::npos &&
          IsMarkedWhole(directory.parent_path()));
}

// What the name of a directory's entry says of the job that wrote there.
absl::Status CheckName(const Path& path) {
  static const LazyRE2 kTableLog = {R"(_delta_log|\.hoodie|_spark_metadata)"};
  static const LazyRE2 kStaging = {R"(_temporary|__magic.*|\.(?:spark|hive)-staging.*)"};
  static const LazyRE2 kSparkPart = {R"(part-\d+-[[:xdigit:]]{8}-[-[:xdigit:]]{27}[-._].*)"};
  static const LazyRE2 kStarted = {R"(_started_(\d+))"};
  static const LazyRE2 kChecksum = {R"(\.(part-.*)\.crc)"};
  const std::string name = path.filename();
  const Path directory = path.parent_path();
  std::string match;
  if (RE2::FullMatch(name, *kTableLog)) {
    return absl::InvalidArgumentError(absl::StrCat(
        path.string(),
        " is a table's log, which alone says which rows count; export the table as plain Parquet"));
  }
  if (name.ends_with("._COPYING_")) return Unfinished(path, "is still being copied");
  if (RE2::FullMatch(name, *kStarted, &match) && !fs::exists(directory / ("_committed_" + match))) {
    return Unfinished(path, "is the mark of a job that has not committed");
  }
  if (RE2::FullMatch(name, *kChecksum, &match) && !fs::exists(directory / match)) {
    return Unfinished(path, "is the checksum of a part that is missing");
  }
  // A job that failed cleans up, but may leave the parts of the tasks that did not.
  if ((RE2::FullMatch(name, *kStaging) || RE2::FullMatch(name, *kSparkPart)) && !IsMarkedWhole(directory) &&
      !IsMarkedWhole(fs::canonical(directory))) {
    return Unfinished(path, "is from a job that has written no _SUCCESS",
                      ", or if it is whole, create an empty _SUCCESS at its top");
  }
  return absl::OkStatus();
}

class Listing {
 public:
  // Hidden entries come last, so that a file which also has a plain name counts as data.
  absl::StatusOr<std::vector<Path>> Parts(const Path& directory) && {
    RETURN_IF_ERROR(AddData(directory));
    for (const Path& path : hidden_) RETURN_IF_ERROR(CheckHidden(path));
    return std::move(parts_);
  }

 private:
  bool IsNew(const Path& path) { return seen_.insert(fs::canonical(path)).second; }

  static std::set<Path> Entries(const Path& directory) { return {fs::directory_iterator(directory), {}}; }

  absl::Status AddData(const Path& path) {
    if (!fs::exists(path)) {
      return absl::NotFoundError(
          absl::StrCat(path.string(), " is a link to nothing, so its rows are missing; mend or remove it"));
    }
    if (!IsNew(path)) return absl::OkStatus();
    if (!fs::is_directory(path)) {
      parts_.push_back(path);
      return absl::OkStatus();
    }
    for (const Path& entry : Entries(path)) {
      RETURN_IF_ERROR(CheckName(entry));
      if (const char first = entry.filename().string()[0]; first == '_' || first == '.') {
        hidden_.push_back(entry);
      } else {
        RETURN_IF_ERROR(AddData(entry));
      }
    }
    return absl::OkStatus();
  }

  // Rows under a hidden name are an unfinished task's, or a partition (_day=3) that only some readers see.
  absl::Status CheckHidden(const Path& path) {
    if (!fs::exists(path) || !IsNew(path)) return absl::OkStatus();
    if (fs::is_directory(path)) {
      for (const Path& entry : Entries(path)) RETURN_IF_ERROR(CheckHidden(entry));
      return absl::OkStatus();
    }
    const bool summary = path.filename() == "_metadata" || path.filename() == "_common_metadata";
    if (summary || !StartsAsParquet(path)) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat(
        path.string(),
        " is Parquet under a name that starts with _ or a dot, so its rows would be left out; if a job is "
        "still writing it, let that finish, and otherwise rename or remove it"));
  }

  std::vector<Path> parts_;
  std::vector<Path> hidden_;
  std::set<Path> seen_;
};

}  // namespace

bool IsParquet(const Path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored) || StartsAsParquet(path);
}

absl::StatusOr<std::vector<Path>> ListParquetParts(const Path& path) try {
  return Listing().Parts(path);
} catch (const fs::filesystem_error& error) {
  return absl::ErrnoToStatus(error.code().value(), absl::StrCat("cannot list ", error.path1().string()));
}

}  // namespace genpin
