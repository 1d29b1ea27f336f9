#include "commands/input/table_files.h"

#include <fcntl.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/input/table_logs.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

// Of a table without partitions. The others have a dot before c000, and may be finished with no _SUCCESS.
const LazyRE2 kSparkPart = {R"(part-\d+-[[:xdigit:]]{8}-[-[:xdigit:]]{27}-c\d+\..*)"};

bool StartsWith(const Path& path, std::string_view magic) {
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored)) return false;  // a pipe can be opened only once
  const absl::StatusOr<File> file = File::Open(path, O_RDONLY);
  std::string start(magic.size(), '\0');
  return file.ok() && file->Read(0, start.data(), start.size()).ok() && start == magic;
}

bool StartsAsTable(const Path& path) { return StartsWith(path, "PAR1") || IsFeather(path); }

absl::Status CannotList(const fs::filesystem_error& error) {
  return absl::ErrnoToStatus(error.code().value(), absl::StrCat("cannot list ", error.path1().string()));
}

struct Listing {
  std::vector<Path> parts;
  std::vector<Path> hidden;  // the entries whose names start with _ or a dot, which readers pass over
  std::set<Path> seen;

  bool IsNew(const Path& path) { return seen.insert(fs::canonical(path)).second; }

  absl::Status Add(const Path& path) {
    if (!fs::exists(path)) {
      return absl::NotFoundError(
          absl::StrCat(path.string(), " is a link to nothing, so its rows are missing; mend or remove it"));
    }
    if (!IsNew(path)) return absl::OkStatus();
    if (!fs::is_directory(path)) {
      parts.push_back(path);
      return absl::OkStatus();
    }
    for (const Path& entry : std::set<Path>(fs::directory_iterator(path), {})) {
      if (const char first = entry.filename().string()[0]; first == '_' || first == '.') {
        hidden.push_back(entry);
      } else {
        RETURN_IF_ERROR(Add(entry));
      }
    }
    return absl::OkStatus();
  }
};

absl::Status Unfinished(const Path& path, std::string_view sign, std::string_view or_else = "") {
  return absl::FailedPreconditionError(
      absl::StrFormat("%s %s, so the export is unfinished and may lack rows; let its job or copy finish%s",
                      path.string(), sign, or_else));
}

// Spark marks the top of its output, which lies above any partition folders (day=3).
bool IsMarkedWhole(const Path& directory) {
  return fs::exists(directory / "_SUCCESS") ||
         (IsPartition(directory) && IsMarkedWhole(directory.parent_path()));
}

bool IsStaging(const Path& path) {
  static const LazyRE2 kStaging = {R"(_temporary|__magic.*|\.(?:spark|hive)-staging.*)"};
  return RE2::FullMatch(path.filename().string(), *kStaging);
}

// What the name of a directory's entry says of the job that wrote there.
absl::Status CheckName(const Path& path) {
  static const LazyRE2 kStarted = {R"(_started_(\d+))"};
  static const LazyRE2 kChecksum = {R"(\.(part-.*)\.crc)"};
  const std::string name = path.filename();
  const Path directory = path.parent_path();
  std::string match;
  RETURN_IF_ERROR(CheckIsNoTableLog(path));
  if (name.ends_with("._COPYING_")) return Unfinished(path, "is still being copied");
  if (RE2::FullMatch(name, *kStarted, &match) && !fs::exists(directory / ("_committed_" + match))) {
    return Unfinished(path, "is the mark of a job that has not committed");
  }
  if (RE2::FullMatch(name, *kChecksum, &match) && !fs::exists(directory / match)) {
    return Unfinished(path, "is the checksum of a part that is missing");
  }
  // A job that failed cleans up, but may leave the parts of the tasks that did not.
  if (!IsStaging(path) && !RE2::FullMatch(name, *kSparkPart)) return absl::OkStatus();
  if (IsMarkedWhole(directory) || IsMarkedWhole(fs::canonical(directory))) return absl::OkStatus();
  return Unfinished(path, "is from a job that has written no _SUCCESS",
                    ", or if it is whole, create an empty _SUCCESS at its top");
}

// Rows under a hidden name are an unfinished task's, or a partition (_day=3) that only some readers see.
absl::Status CheckHidden(const Path& path, Listing& listing) {
  if (!fs::exists(path) || !listing.IsNew(path)) return absl::OkStatus();
  if (fs::is_directory(path)) {
    for (const Path& entry : fs::directory_iterator(path)) RETURN_IF_ERROR(CheckHidden(entry, listing));
    return absl::OkStatus();
  }
  const bool summary = path.filename() == "_metadata" || path.filename() == "_common_metadata";
  if (summary || !StartsAsTable(path)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      path.string(),
      " is Parquet under a name that starts with _ or a dot, so its rows would be left out; if a job is "
      "still writing it, let that finish, and otherwise rename or remove it"));
}

// What the table above a partition says of it.
absl::Status CheckAbove(const Path& partition) {
  for (Path below = partition; IsPartition(below); below = below.parent_path()) {
    const std::string own =
        absl::StrCat("/", partition.lexically_relative(below.parent_path()).string(), "/");
    for (const Path& entry : fs::directory_iterator(below.parent_path())) {
      if (!IsStaging(entry) || !fs::is_directory(entry)) continue;
      for (const Path& staged : fs::recursive_directory_iterator(entry)) {
        if (absl::StrContains("/" + staged.lexically_relative(entry).string(), own))
          return Unfinished(staged, "has not been moved into the partition");
      }
    }
  }
  return absl::OkStatus();
}

// How many parts these numbers, each with its parts' bytes, call for. A task with no rows writes no part. But
// one among tasks that all wrote about as much has had rows.
uint64_t PartsDue(const std::map<uint64_t, uintmax_t>& sizes, bool from_zero) {
  const uint64_t first = from_zero ? 0 : sizes.begin()->first;
  const uint64_t spanned = sizes.rbegin()->first + 1 - first;
  // The last part may be a remainder. Numbers that start high are dates.
  const auto [smallest, largest] = std::ranges::minmax(
      sizes | std::views::values | std::views::take(std::max<size_t>(sizes.size() - 1, 2)));
  return sizes.size() > 1 && first <= 1 && 2 * smallest >= largest && spanned <= 2 * sizes.size() ? spanned
                                                                                                  : 0;
}

absl::Status CheckNumbers(const Path& folder, const std::vector<Path>& parts) {
  static const LazyRE2 kWord = {R"((20\d\d[-_]\d\d[-_]\d\d(?:T[-:_\d]+)?|[[:alnum:]]+))"};  // or a whole date
  static const LazyRE2 kNumber = {R"([[:alpha:]]*(\d{1,18}))"};
  static const LazyRE2 kOfSoMany = {R"(\d-of-(\d{1,6})(?:\D|$))"};
  std::map<int, std::map<uint64_t, uintmax_t>> series;  // by the number's place among a name's words
  uint64_t expected = 0;
  for (const Path& part : parts) {
    const std::string name = part.filename();
    RE2::PartialMatch(name, *kOfSoMany, &expected);
    int place = 0;
    for (std::string_view rest = name, word; RE2::FindAndConsume(&rest, *kWord, &word); ++place) {
      if (uint64_t number = 0; RE2::FullMatch(word, *kNumber, &number))
        series[place][number] += fs::file_size(part);
    }
  }
  // A partition has parts only from the tasks that had rows for it. Elsewhere Spark's first task always
  // writes.
  if (!IsPartition(fs::canonical(folder))) {
    const bool spark = RE2::FullMatch(parts[0].filename().string(), *kSparkPart);
    for (const auto& [place, sizes] : series) expected = std::max(expected, PartsDue(sizes, spark));
  }
  if (parts.size() >= expected || fs::exists(folder / "_ALL_PARTS")) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s has %d parts, but their numbers count %d, so rows may be missing; copy the export again, or if the "
      "others had no rows, create an empty _ALL_PARTS beside them",
      folder.string(), parts.size(), expected));
}

}  // namespace

bool IsPartition(const Path& directory) {
  return directory.filename().string().find('=') != std::string::npos;
}

bool IsFeather(const Path& path) { return StartsWith(path, "ARROW1"); }

bool IsTable(const Path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored) || StartsAsTable(path);
}

absl::StatusOr<std::vector<Path>> ListParts(const Path& path) try {
  Listing listing;
  RETURN_IF_ERROR(listing.Add(path));
  for (const Path& part : listing.parts) {
    if (part == path || part.extension() != ".npy" || StartsAsTable(part)) continue;
    return absl::InvalidArgumentError(absl::StrCat("a directory is read as Parquet parts, and ",
                                                   part.string(),
                                                   " is none; give the path of each .npy file itself"));
  }
  return std::move(listing.parts);
} catch (const fs::filesystem_error& error) {
  return CannotList(error);
}

absl::Status CheckLooksFinished(const Path& path) try {
  if (IsTable(path)) RETURN_IF_ERROR(CheckIsUnderNoTableLog(path));
  if (!fs::is_directory(path)) return absl::OkStatus();
  Listing listing;
  RETURN_IF_ERROR(listing.Add(path));
  for (const Path& entry : listing.hidden) RETURN_IF_ERROR(CheckName(entry));
  std::map<Path, std::vector<Path>> folders;
  for (const Path& part : listing.parts) {
    RETURN_IF_ERROR(CheckName(part));
    folders[part.parent_path()].push_back(part);
  }
  for (const Path& entry : listing.hidden) {
    RETURN_IF_ERROR(CheckHidden(entry, listing));
    if (!IsStaging(entry)) RETURN_IF_ERROR(CheckIsNoUnknownLog(entry));
  }
  for (const auto& [folder, parts] : folders) RETURN_IF_ERROR(CheckNumbers(folder, parts));
  return CheckAbove(fs::canonical(path));
} catch (const fs::filesystem_error& error) {
  return CannotList(error);
}

}  // namespace genpin
