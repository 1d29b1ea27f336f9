// usage: fuzz                                   lists the targets
//        fuzz --TARGET [libFuzzer flags] PATH   fuzzes in a corpus directory, or replays a file
#include "target.h"

#include <unistd.h>

#include <fstream>
#include <iostream>
#include <map>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"

namespace genpin::fuzz {
namespace {

struct Entry {
  std::vector<std::string> (*seeds)();
  void (*run)(std::string_view);
};

std::map<std::string, Entry>& Targets() {
  static std::map<std::string, Entry> targets;
  return targets;
}

Entry chosen;

void Write(const Path& path, std::string_view bytes) {
  std::filesystem::remove(path);  // ext4 syncs a file that is truncated and written again
  CHECK(std::ofstream(path, std::ios::binary) << bytes) << path;
}

}  // namespace

Target::Target(const char* name, std::vector<std::string> (*seeds)(),
               void (*run)(std::string_view)) noexcept {
  Targets()[absl::StrCat("--", name)] = {seeds, run};
}

const Path& Scratch() {
  static const struct Directory {
    Directory() { std::filesystem::create_directory(path); }
    ~Directory() { std::filesystem::remove_all(path); }
    Path path = std::filesystem::temp_directory_path() / absl::StrCat("genpin-fuzz-", getpid());
  } directory;
  return directory.path;
}

Path AsFile(std::string_view name, std::string_view bytes) {
  Write(Scratch() / name, bytes);
  return Scratch() / name;
}

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  if (*argc < 3 || !Targets().contains((*argv)[1])) {
    for (const auto& [flag, target] : Targets()) std::cout << flag.substr(2) << '\n';
    std::exit(*argc == 1 ? 0 : 2);
  }
  chosen = Targets()[(*argv)[1]];
  const Path corpus = (*argv)[*argc - 1];
  if (!is_directory(corpus)) return 0;
  int number = 0;
  for (const std::string& seed : chosen.seeds()) Write(corpus / absl::StrCat("seed-", number++), seed);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  chosen.run({bytes, size});
  return 0;
}

}  // namespace genpin::fuzz
