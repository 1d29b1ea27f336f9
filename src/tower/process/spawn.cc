#include "tower/process/spawn.h"

#include <fcntl.h>
#include <link.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/synchronization/mutex.h"
#include "base/file.h"
#include "base/status.h"
#include "tower/process/child.h"

namespace genpin {
namespace {

// How the names of the variables begin that a host gets. They stop reports, and tune libc and the sanitizers.
constexpr std::array<std::string_view, 8> kPassedOn = {
    "ORT_DISABLE_TELEMETRY=", "GLIBC_TUNABLES=", "MALLOC_",       "LOCPATH=",
    "ASAN_OPTIONS=",          "LSAN_OPTIONS=",   "TSAN_OPTIONS=", "UBSAN_OPTIONS="};

struct Inheritance {
  std::vector<File> libraries;
  int pool = -1;
};

// In the order in which they were loaded. Those beside the C library must match the system's loader, so they
// are left to it.
std::vector<Path> OwnLibraries() {
  std::vector<Path> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* found) {
        if (const Path path = object->dlpi_name;
            path.has_parent_path() && object->dlpi_addr != _r_debug.r_ldbase)
          static_cast<std::vector<Path>*>(found)->push_back(path);
        return 0;
      },
      &paths);
  const auto libc = std::ranges::find(paths, "libc.so.6", &Path::filename);
  const Path system = libc == paths.end() ? Path() : libc->parent_path();
  std::erase_if(paths, [&](const Path& path) { return path.parent_path() == system; });
  return paths;
}

// Never freed.
absl::StatusOr<const Inheritance*> Inherit() {
  static absl::Mutex mutex(absl::kConstInit);
  static const Inheritance* kept = nullptr;
  const absl::MutexLock lock(mutex);
  if (kept != nullptr) return kept;
  Inheritance opened;
  for (const Path& path : OwnLibraries()) {
    ASSIGN_OR_RETURN(File library, File::Open(path, O_RDONLY));
    opened.libraries.push_back(std::move(library));
  }
  opened.pool = memfd_create("pool", MFD_CLOEXEC);
  if (opened.pool < 0)
    return absl::UnavailableError(
        absl::StrCat("memfd_create, which a tower needs, fails: ", std::strerror(errno)));
  return kept = new Inheritance(std::move(opened));
}

}  // namespace

absl::Status NoProcess(int error) {
  return absl::UnavailableError(absl::StrCat("cannot start a process for the tower: ", std::strerror(error)));
}

absl::Status PrepareForTowerHosts() {
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // The forks of a host that is killed stay ours to count and to wait for.
  return Inherit().status();
}

absl::StatusOr<pid_t> SpawnTowerHost(const Pipe& input) {
  ASSIGN_OR_RETURN(const Inheritance* const inheritance, Inherit());
  // The loader looks for no library that it has been given already.
  std::string preload = "LD_PRELOAD=";
  std::vector<int> kept = {inheritance->pool};
  for (const File& library : inheritance->libraries)
    absl::StrAppend(&preload, "/proc/self/fd/", kept.emplace_back(library.descriptor()), " ");
  std::vector<char*> environment = {preload.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::ranges::any_of(kPassedOn, [&](auto name) { return std::string_view(*entry).starts_with(name); }))
      environment.push_back(*entry);
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.socket(), STDIN_FILENO);
  // Its output is dropped, because ONNX Runtime and the allocator may quote a request.
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  const int last = std::ranges::max(kept);
  for (int descriptor = STDERR_FILENO + 1; descriptor <= last; ++descriptor) {
    std::ranges::count(kept, descriptor) > 0
        ? posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor)
        : posix_spawn_file_actions_addclose(&actions, descriptor);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, last + 1);
  std::string name(kTowerHostName);
  std::string pool = absl::StrCat(inheritance->pool);
  const std::array<char*, 3> arguments = {name.data(), pool.data(), nullptr};
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  // This names the running program even after an upgrade has replaced its file.
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return NoProcess(error);
  return pid;
}

}  // namespace genpin
