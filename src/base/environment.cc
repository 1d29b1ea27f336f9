#include "base/environment.h"

#include <thread>

#include "absl/random/random.h"

namespace genpin {
namespace {

class Real final : public Environment {
 public:
  Instant Now() override { return BootClock::now(); }
  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  uint64_t Random() override { return absl::Uniform<uint64_t>(absl::BitGen()); }
};

}  // namespace

Environment& RealEnvironment() {
  static Real real;
  return real;
}

}  // namespace genpin
