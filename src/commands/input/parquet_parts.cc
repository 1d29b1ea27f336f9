#include "commands/input/parquet_parts.h"

#include <fcntl.h>
#include <google/protobuf/struct.pb.h>
#include <re2/re2.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/status.h"
#include "io/grpc/protocol.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

const LazyRE2 kSparkPart = {R"(part-\d+-[[:xdigit:]]{8}-[-[:xdigit:]]{27}[-._].*)"};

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

bool IsPartition(const Path& directory) {
  return directory.filename().string().find('=') != std::string::npos;
}

// Spark marks the top of its output, which lies above any partition folders (day=3). An earlier job's mark
// does not count. A copy may take a while, and write the mark first.
bool IsMarkedWhole(const Path& directory, fs::file_time_type written) {
  constexpr std::chrono::minutes kLongestCopy{30};
  const Path mark = directory / "_SUCCESS";
  return (fs::exists(mark) && fs::last_write_time(mark) + kLongestCopy >= written) ||
         (IsPartition(directory) && IsMarkedWhole(directory.parent_path(), written));
}

absl::Status CheckIsNoTableLog(const Path& path) {
  static const LazyRE2 kTableLog = {R"(_delta_log|\.hoodie|_spark_metadata)"};
  if (!RE2::FullMatch(path.filename().string(), *kTableLog)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      path.string(),
      " is a table's log, which alone says which rows count; export the table as plain Parquet"));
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
  if ((!IsStaging(path) && !RE2::FullMatch(name, *kSparkPart)) || !fs::exists(path)) return absl::OkStatus();
  const fs::file_time_type written = fs::last_write_time(path);
  if (IsMarkedWhole(directory, written) || IsMarkedWhole(fs::canonical(directory), written))
    return absl::OkStatus();
  return Unfinished(path, "is from a job that has written no _SUCCESS",
                    ", or if it is whole, create or touch an empty _SUCCESS at its top");
}

// What the table above a partition says of it.
absl::Status CheckAbove(const Path& partition) {
  for (Path below = partition; IsPartition(below); below = below.parent_path()) {
    const std::string own =
        absl::StrCat("/", partition.lexically_relative(below.parent_path()).string(), "/");
    for (const Path& entry : fs::directory_iterator(below.parent_path())) {
      RETURN_IF_ERROR(CheckIsNoTableLog(entry));
      if (!IsStaging(entry) || !fs::is_directory(entry)) continue;
      for (const Path& staged : fs::recursive_directory_iterator(entry)) {
        if (absl::StrContains("/" + staged.lexically_relative(entry).string(), own))
          return Unfinished(staged, "has not been moved into the partition");
      }
    }
  }
  return absl::OkStatus();
}

// Of the numbered parts of one directory.
struct Series {
  std::map<uint64_t, uintmax_t> sizes;  // by number
  uint64_t stated = 0;                  // by names such as part-3-of-8
  bool from_zero = false;               // Spark's first task always writes a part, and Arrow counts from 0
  bool buckets = false;                 // Spark's, of which each task writes those that it has rows for
};

// Each number in a name, with what stands before it. Those in dates and in random ids count nothing.
std::map<std::string, uint64_t> NumbersIn(const std::string& name) {
  static const LazyRE2 kToken = {
      R"(20\d\d[-_]\d\d[-_]\d\d(?:T[-:_\d]+)?|)"
      R"([[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|([[:xdigit:]]+))"};
  static const LazyRE2 kCounter = {R"([[:alpha:]]*(\d{1,18})[[:alpha:]]?)"};
  std::map<std::string, uint64_t> numbers;
  std::string_view rest = name;
  for (std::string_view token, digits; RE2::FindAndConsume(&rest, *kToken, &token);) {
    uint64_t number = 0;
    if (RE2::FullMatch(token, *kCounter, &digits) && absl::SimpleAtoi(digits, &number))
      numbers[name.substr(0, digits.data() - name.data())] = number;
  }
  return numbers;
}

// The date or run in what follows -of-N. Anything else there may be the part's own, such as its hash.
std::string ExportNamedIn(const std::string& ending) {
  static const LazyRE2 kExport = {
      R"((?i)[-_.=](20\d\d[-_]?[01]\d[-_]?[0-3]\d|run[-_=]?\d+)(?:[^[:xdigit:]]|$))"};
  std::string name;
  RE2::PartialMatch(ending, *kExport, &name);
  return name;
}

// By what stands before the number, and any export that is named after it.
using AllSeries = std::map<Path, Series>;

AllSeries SeriesOf(const std::vector<Path>& parts) {
  static const LazyRE2 kOfSoMany = {R"((.*?)(\d{1,6})-of-(\d{1,6})(\D.*)?)"};
  static const LazyRE2 kArrowPart = {R"([[:xdigit:]]{32}-\d+\.parquet)"};
  AllSeries all;
  for (const Path& part : parts) {
    const std::string name = part.filename();
    std::map<std::string, uint64_t> numbers;
    std::string start;
    std::string ending;
    uint64_t stated = 0;
    if (uint64_t number = 0; RE2::FullMatch(name, *kOfSoMany, &start, &number, &stated, &ending)) {
      numbers[start] = number;
    } else if (!IsPartition(fs::canonical(part.parent_path() / "."))) {
      numbers = NumbersIn(name);  // a partition has parts only from the tasks that had rows for it
    }
    const bool spark = RE2::FullMatch(name, *kSparkPart);
    for (const auto& [before, number] : numbers) {
      Series& series = all[part.parent_path() / (before + "*" + ExportNamedIn(ending))];
      series.sizes[number] += fs::file_size(part);
      series.stated = stated;
      series.buckets = spark && before.ends_with('_');
      series.from_zero = (spark && !series.buckets) || RE2::FullMatch(name, *kArrowPart);
    }
  }
  return all;
}

// Workers each count their own parts, or deal out the numbers of one series. Then no two have the same.
AllSeries JoinShared(const AllSeries& all) {
  static const LazyRE2 kWorker = {
      R"([[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[[:xdigit:]]*\d[[:xdigit:]]*)"};
  // Parts that say how many they are must also say that they are workers'. A date or a run is another export.
  static const LazyRE2 kNamedWorker = {
      R"((?i)(?:rank|worker|writer|task|proc|process|thread|gpu|device|node|host|shard|part)[-_=]?(?:(\d{6,})|\d+))"};
  std::map<Path, AllSeries> by_form;
  for (const auto& [pattern, series] : all) {
    std::string form = pattern.filename();
    if (series.stated > 0) {
      RE2::GlobalReplace(&form, *kNamedWorker, R"(*\1)");  // a number that long is a date or a time
    } else {
      RE2::GlobalReplace(&form, *kWorker, "*");
    }
    by_form[pattern.parent_path() / form][pattern] = series;
  }
  AllSeries joined;
  for (auto& [form, workers] : by_form) {
    Series one = {.stated = workers.begin()->second.stated};
    bool shared = workers.size() > 1;
    for (const Series& own : workers | std::views::values) {
      shared &= !own.from_zero && own.stated == one.stated;
      for (const auto& [number, size] : own.sizes) {
        shared &= own.buckets || !one.sizes.contains(number);
        one.sizes[number] += size;
      }
    }
    joined.merge(shared ? AllSeries{{form, one}} : std::move(workers));
  }
  return joined;
}

// A task with no rows writes no part. But one among tasks that all wrote about as much has had rows.
absl::Status CheckNumbers(const std::vector<Path>& parts) {
  for (const auto& [pattern, series] : JoinShared(SeriesOf(parts))) {
    const uint64_t found = series.sizes.size();
    const uint64_t first = series.from_zero ? 0 : series.sizes.begin()->first;
    const uint64_t spanned = series.sizes.rbegin()->first + 1 - first;
    // The last part may be a remainder. Numbers that start high are dates.
    const auto [smallest, largest] = std::ranges::minmax(series.sizes | std::views::values |
                                                         std::views::take(std::max<uint64_t>(found - 1, 2)));
    const bool alike = found > 1 && first <= 1 && 2 * smallest >= largest && spanned <= 2 * found;
    const uint64_t expected = std::max(series.stated, alike ? spanned : 0);
    if (found >= expected || fs::exists(pattern.parent_path() / "_ALL_PARTS")) continue;
    return absl::FailedPreconditionError(
        absl::StrFormat("%s are %d parts, but their numbers count %d, so rows may be missing; copy the "
                        "export again, or if the "
                        "others had no rows, create an empty _ALL_PARTS beside them",
                        pattern.string(), found, expected));
  }
  return absl::OkStatus();
}

// Hadoop's committers for object stores list a job's parts in _SUCCESS. Databricks' list them in
// _committed_N, with those of earlier jobs that they replace.
struct JobList {
  Path mark;
  std::set<Path> added;
  std::set<Path> removed;
};

absl::StatusOr<JobList> ReadJobList(const Path& mark) {
  JobList list = {.mark = mark};
  const bool success = mark.filename() == "_SUCCESS";
  if ((!success && !mark.filename().string().starts_with("_committed_")) || !fs::is_regular_file(mark))
    return list;
  ASSIGN_OR_RETURN(const std::string text, ReadFile(mark));
  google::protobuf::Struct json;
  if (!FromJson(text, json).ok()) return list;
  const auto paths = [&](const char* key) { return (*json.mutable_fields())[key].list_value().values(); };
  for (const auto& path : paths(success ? "filenames" : "added")) list.added.insert(path.string_value());
  for (const auto& path : paths("removed")) {
    if (!list.added.contains(path.string_value())) list.removed.insert(path.string_value());
  }
  return list;
}

// A job lists a path or a URL at the place where it wrote, of which `directory` may be a copy.
bool Holds(const Path& directory, const Path& listed) {
  Path tail;
  for (auto step = listed.end(); step != listed.begin();) {
    --step;
    tail = tail.empty() ? *step : *step / tail;
    std::error_code ignored;
    if (fs::exists(directory / tail.relative_path(), ignored)) return true;
    if (fs::exists(directory / rpc::PercentDecode(tail.relative_path().string()), ignored)) return true;
  }
  return false;
}

// `lists` are those in `directory`, and `names` those of the parts at any depth below it. A list of which no
// name is left is an earlier job's.
absl::Status CheckListed(const Path& directory, const std::vector<JobList>& lists,
                         const std::set<Path>& names) {
  std::set<Path> replaced;
  for (const JobList& list : lists) {
    for (const Path& path : list.removed) {
      replaced.insert(path);
      if (!names.contains(path.filename()) || !Holds(directory, path)) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s says that its job replaced the part %s, whose old rows would be read; remove it",
          list.mark.string(), path.string()));
    }
  }
  if (fs::exists(directory / "_ALL_PARTS")) return absl::OkStatus();
  for (const JobList& list : lists) {
    if (std::ranges::none_of(list.added, [&](const Path& path) { return names.contains(path.filename()); }))
      continue;
    for (const Path& path : list.added) {
      if (path.extension() != ".parquet" || replaced.contains(path) || Holds(directory, path)) continue;
      return absl::FailedPreconditionError(
          absl::StrFormat("%s lists the part %s, which is missing; copy the export again, or if it was "
                          "removed on purpose, create an empty _ALL_PARTS beside that list",
                          list.mark.string(), path.string()));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckLists(const std::vector<Path>& hidden, const std::vector<Path>& parts) {
  std::map<Path, std::vector<JobList>> lists;
  for (const Path& mark : hidden) {
    ASSIGN_OR_RETURN(JobList list, ReadJobList(mark));
    if (!list.added.empty() || !list.removed.empty()) lists[mark.parent_path()].push_back(std::move(list));
  }
  std::map<Path, std::set<Path>> names;
  for (const Path& part : parts) {
    for (Path above = part; above.has_relative_path();) {
      above = above.parent_path();
      if (lists.contains(above)) names[above].insert(part.filename());
    }
  }
  for (const auto& [directory, own] : lists) RETURN_IF_ERROR(CheckListed(directory, own, names[directory]));
  return absl::OkStatus();
}

// What the lists of the table above a partition say of its `parts`.
absl::Status CheckListsAbove(const Path& partition, const std::vector<Path>& parts) {
  std::set<Path> names;
  for (const Path& part : parts) names.insert(part.filename());
  for (Path below = partition; IsPartition(below); below = below.parent_path()) {
    const Path table = below.parent_path();
    const std::string own = absl::StrCat("/", partition.lexically_relative(table).string(), "/");
    const auto is_elsewhere = [&](const Path& path) {
      const std::string listed = "/" + path.string();
      return !absl::StrContains(listed, own) && !absl::StrContains(rpc::PercentDecode(listed), own);
    };
    std::vector<JobList> lists;
    for (const Path& entry : fs::directory_iterator(table)) {
      ASSIGN_OR_RETURN(JobList list, ReadJobList(entry));
      std::erase_if(list.added, is_elsewhere);
      std::erase_if(list.removed, is_elsewhere);
      lists.push_back(std::move(list));
    }
    RETURN_IF_ERROR(CheckListed(table, lists, names));
  }
  return absl::OkStatus();
}

class Listing {
 public:
  // Hidden entries come last, so that a file which also has a plain name counts as data.
  absl::StatusOr<std::vector<Path>> Parts(const Path& directory) && {
    RETURN_IF_ERROR(AddData(directory));
    for (const Path& path : hidden_) RETURN_IF_ERROR(CheckHidden(path));
    if (!fs::is_directory(directory)) return std::move(parts_);
    RETURN_IF_ERROR(CheckAbove(fs::canonical(directory)));
    RETURN_IF_ERROR(CheckNumbers(parts_));
    RETURN_IF_ERROR(CheckLists(hidden_, parts_));
    RETURN_IF_ERROR(CheckListsAbove(fs::canonical(directory), parts_));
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
