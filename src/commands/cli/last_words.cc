#include "commands/cli/last_words.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <list>
#include <utility>

#include "absl/base/no_destructor.h"

namespace genpin {
namespace {

using Words = std::pair<std::string, std::string>;

std::atomic<const Words*> last_words = nullptr;

extern "C" void SayLastWords(int number) {
  const auto& [output, error] = *last_words;
  [[maybe_unused]] const ssize_t printed = write(STDOUT_FILENO, output.data(), output.size());
  [[maybe_unused]] const ssize_t said = write(STDERR_FILENO, error.data(), error.size());
  std::raise(number);
  _exit(128 + number);  // A container's first process outlives the signal.
}

}  // namespace

void SetLastWords(std::string output, std::string error) {
  static absl::NoDestructor<std::list<Words>> all;  // The handler may be reading earlier ones.
  last_words = &all->emplace_back(std::move(output), std::move(error));
  struct sigaction action{};
  action.sa_handler = SayLastWords;
  action.sa_flags = SA_RESETHAND | SA_NODEFER;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

}  // namespace genpin
