#include "commands/cli/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <iostream>
#include <system_error>

#include "absl/base/no_destructor.h"
#include "base/file.h"

namespace genpin {
namespace {

std::atomic<int> output_error = 0;

class Output final : public std::streambuf {
 protected:
  std::streamsize xsputn(const char* bytes, std::streamsize count) override {
    if (output_error == 0) output_error = WriteAll(STDOUT_FILENO, {bytes, static_cast<size_t>(count)});
    return output_error == 0 ? count : 0;
  }

  int_type overflow(int_type one) override {
    const char byte = traits_type::to_char_type(one);
    if (one == traits_type::eof() || xsputn(&byte, 1) == 1) return traits_type::not_eof(one);
    return traits_type::eof();
  }
};

}  // namespace

void GuardStandardStreams() {
  // The next file or socket would take the place of one that is closed. This does, and fails on every use.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  static absl::NoDestructor<Output> output;
  std::cout.rdbuf(output.get());
}

bool CloseStandardOutput() {
  // A network file system may tell of a full disk only now.
  if (output_error == 0 && close(STDOUT_FILENO) != 0 && errno != EBADF) output_error = errno;
  // A reader such as `head` has all that it wants.
  if (output_error != 0 && output_error != EPIPE) {
    std::cerr << "genpin: cannot write standard output: " << std::generic_category().message(output_error)
              << ". The output is incomplete, but any change that this command made stands\n";
  }
  return output_error == 0;
}

}  // namespace genpin
