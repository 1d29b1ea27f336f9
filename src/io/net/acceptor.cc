#include "io/net/acceptor.h"

#include <boost/asio/ip/v6_only.hpp>
#include <utility>

#include "base/status.h"
#include "io/tls/address.h"

namespace genpin::net {

using boost::asio::ip::tcp;

absl::Status Acceptor::Listen(const std::string& address) try {
  ASSIGN_OR_RETURN(const HostPort local, HostPort::Parse(address));
  tcp::resolver resolver(acceptor_.get_executor());
  tcp::endpoint endpoint = *resolver.resolve(local.host, std::to_string(local.port)).begin();
  if (endpoint.address() == boost::asio::ip::address_v6::any()) {
    // [::] stands for every address, also where the kernel has no IPv6.
    boost::system::error_code no_ipv6;
    std::ignore = acceptor_.open(tcp::v6(), no_ipv6);
    no_ipv6 ? endpoint.address(boost::asio::ip::address_v4::any())
            : acceptor_.set_option(boost::asio::ip::v6_only(false));
  }
  if (!acceptor_.is_open()) acceptor_.open(endpoint.protocol());
  acceptor_.set_option(tcp::acceptor::reuse_address(true));
  acceptor_.bind(endpoint);
  acceptor_.listen();
  acceptor_.non_blocking(true);
  port_ = acceptor_.local_endpoint().port();
  Accept();
  return absl::OkStatus();
} catch (const boost::system::system_error& error) {
  return absl::UnavailableError(
      absl::StrCat("cannot listen on ", address, ": ", error.code().message(), "; choose another address"));
}

void Acceptor::AcceptAfter(std::chrono::milliseconds pause) {
  pause_.expires_after(pause);
  pause_.async_wait([this](boost::system::error_code) { Accept(); });
}

void Acceptor::Accept() {
  if (!HasRoom()) return AcceptAfter(std::chrono::milliseconds(1));
  acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
    if (!acceptor_.is_open()) return;
    // The usual cause is a lack of descriptors, on which accepting again at once would spin.
    if (error) return AcceptAfter(std::chrono::milliseconds(50));
    // A busy loop has few turns, and at one connection for each, the rest would grow old in the kernel.
    constexpr int kMostAtOnce = 64;
    for (int taken = 1; !error; ++taken) {
      std::ignore = socket.set_option(tcp::no_delay(true), error);
      on_socket_(std::move(socket));
      if (taken == kMostAtOnce || !HasRoom()) break;
      socket = acceptor_.accept(error);
    }
    Accept();
  });
}

}  // namespace genpin::net
