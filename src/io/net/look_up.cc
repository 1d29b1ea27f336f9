#include "io/net/look_up.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <map>
#include <system_error>
#include <thread>
#include <utility>

#include "absl/base/no_destructor.h"
#include "absl/strings/str_cat.h"
#include "absl/synchronization/mutex.h"
#include "io/net/timer.h"

namespace genpin::net {
namespace {

namespace asio = boost::asio;
using std::chrono::milliseconds;

// A sound name server answers sooner, so a host that has moved is dialled at its new address.
constexpr Duration kWorthWaiting = milliseconds(100);
constexpr Duration kFreshFor = std::chrono::seconds(5);
// Those who wait poll, since a look-up may outlive their event loop.
constexpr Duration kShortestPoll = milliseconds(1);
constexpr Duration kLongestPoll = milliseconds(20);

absl::Status Failed(const std::string& host, std::string_view why) {
  return absl::UnavailableError(absl::StrCat("cannot look up ", host, ": ", why));
}

absl::StatusOr<Addresses> AskTheSystem(const std::string& host) {
  asio::io_context io;
  boost::system::error_code error;
  Addresses addresses;
  for (const auto& found : asio::ip::tcp::resolver(io).resolve(host, "", error)) {
    addresses.push_back(found.endpoint().address());
  }
  if (addresses.empty()) return Failed(host, error.message());
  return addresses;
}

struct Waiter {
  LookUp look_up;
  uint16_t port;
  std::function<bool()> wanted;
  std::function<void(const absl::StatusOr<Endpoints>&)> done;
  Timer timer;
};

void PollAfter(Duration delay, const std::shared_ptr<Waiter>& waiter) {
  waiter->timer.expires_after(delay);
  waiter->timer.async_wait([delay, waiter](const boost::system::error_code&) {
    if (!waiter->wanted()) return waiter->done(absl::UnavailableError("its name was not looked up in time"));
    const std::optional<absl::StatusOr<Addresses>> found = waiter->look_up.Result();
    if (!found) return PollAfter(std::clamp(2 * delay, kShortestPoll, kLongestPoll), waiter);
    if (!found->ok()) return waiter->done(found->status());
    Endpoints endpoints;
    for (const asio::ip::address& address : **found) endpoints.emplace_back(address, waiter->port);
    waiter->done(endpoints);
  });
}

}  // namespace

struct LookUp::Name {
  static std::shared_ptr<Name> Of(const std::string& host) {
    static absl::NoDestructor<absl::Mutex> mutex;
    static absl::NoDestructor<std::map<std::string, std::shared_ptr<Name>>> names;
    const absl::MutexLock lock(*mutex);
    return names->try_emplace(host, std::make_shared<Name>()).first->second;
  }

  // Hosts may well outlast the name server, so a failure replaces no address.
  void End(absl::StatusOr<Addresses> found) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (found.ok() || !last.ok()) last = std::move(found);
    ++ended;
    began.reset();
    stale_from = BootClock::now() + kFreshFor;
  }

  absl::Mutex mutex;
  absl::StatusOr<Addresses> last ABSL_GUARDED_BY(mutex);
  uint64_t ended ABSL_GUARDED_BY(mutex) = 0;
  std::optional<Instant> began ABSL_GUARDED_BY(mutex);  // the look-up that is under way
  Instant stale_from ABSL_GUARDED_BY(mutex);
};

LookUp::LookUp(const std::string& host) {
  boost::system::error_code is_name;
  const asio::ip::address address = asio::ip::make_address(host, is_name);
  name_ = is_name ? Name::Of(host) : std::make_shared<Name>();
  const absl::MutexLock lock(name_->mutex);
  awaited_ = name_->ended + 1;
  if (!is_name) {
    name_->End(Addresses{address});
  } else if (!name_->began) {
    name_->began = BootClock::now();
    try {
      std::thread([name = name_, host] {
        absl::StatusOr<Addresses> found = AskTheSystem(host);
        const absl::MutexLock ending(name->mutex);
        name->End(std::move(found));
      }).detach();
    } catch (const std::system_error& error) {
      name_->End(Failed(host, error.what()));
    }
  }
}

std::optional<absl::StatusOr<Addresses>> LookUp::Result() const {
  const absl::MutexLock lock(name_->mutex);
  const bool slow = name_->began && BootClock::now() > *name_->began + kWorthWaiting;
  if (name_->ended >= awaited_ || (slow && name_->last.ok())) return name_->last;
  return std::nullopt;
}

std::optional<Addresses> LookUp::Known(const std::string& host) {
  const std::shared_ptr<Name> name = Name::Of(host);
  absl::ReleasableMutexLock lock(name->mutex);
  std::optional<Addresses> known = name->last.ok() ? std::optional(*name->last) : std::nullopt;
  const bool stale = BootClock::now() >= name->stale_from;
  lock.Release();
  if (stale) std::ignore = LookUp(host);
  return known;
}

void Resolve(const asio::any_io_executor& executor, const HostPort& peer, std::function<bool()> wanted,
             std::function<void(const absl::StatusOr<Endpoints>&)> done) {
  PollAfter(Duration(), std::make_shared<Waiter>(LookUp(peer.host), peer.port, std::move(wanted),
                                                 std::move(done), Timer(executor)));
}

}  // namespace genpin::net
