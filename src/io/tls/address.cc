#include "io/tls/address.h"

#include <boost/asio/ip/address.hpp>
#include <limits>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/strip.h"

namespace genpin {

absl::StatusOr<HostPort> HostPort::Parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool bracketed = absl::ConsumePrefix(&host, "[") && absl::ConsumeSuffix(&host, "]");
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() || (!bracketed && absl::StrContains(host, ':')) ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > std::numeric_limits<uint16_t>::max()) {
    return absl::InvalidArgumentError(
        absl::StrCat("'", address, "' is not an address; write host:port, such as 127.0.0.1:7400"));
  }
  return HostPort{.host = std::string(host), .port = static_cast<uint16_t>(port)};
}

std::string HostPort::ToString() const {
  return absl::StrContains(host, ':') ? absl::StrCat("[", host, "]:", port) : absl::StrCat(host, ":", port);
}

std::string HostPort::TlsName() const { return std::string(absl::StripSuffix(host, ".")); }

bool HostPort::IsAddress() const {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

bool HostPort::IsLoopback() const {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : ip.is_loopback();
}

bool HostPort::IsWildcard() const {
  boost::system::error_code error;
  return boost::asio::ip::make_address(host, error).is_unspecified() && !error;
}

}  // namespace genpin
