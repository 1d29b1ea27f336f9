// Host names' addresses, remembered for the whole process, so that a slow or silent name server delays no
// dial to a host that is known, and one name never waits for another.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "io/tls/address.h"

namespace genpin::net {

using Addresses = std::vector<boost::asio::ip::address>;  // never empty
using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

// Has the system look `host` up on a thread of its own, unless it is an address or that is under way. The
// look-up goes on if this is destroyed, and serves the next one.
class LookUp {
 public:
  explicit LookUp(const std::string& host);

  // Never blocks, and is empty while it is worth waiting. If the system fails, or takes more than a moment,
  // this gives the addresses that it found last.
  std::optional<absl::StatusOr<Addresses>> Result() const;

  // For callers that ask at every request: what was found last, if anything. Keeps that a few seconds fresh.
  static std::optional<Addresses> Known(const std::string& host);

 private:
  struct Name;

  std::shared_ptr<Name> name_;
  uint64_t awaited_ = 0;  // how many of the name's look-ups will then have ended
};

// Calls `done` on `executor`, and not from within this call. It stops waiting once `wanted` returns false.
void Resolve(const boost::asio::any_io_executor& executor, const HostPort& peer, std::function<bool()> wanted,
             std::function<void(const absl::StatusOr<Endpoints>&)> done);

}  // namespace genpin::net
