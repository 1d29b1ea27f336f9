#include "io/net/acceptor.h"

#include <utility>

#include "base/status.h"
#include "io/tls/address.h"

namespace genpin::net {

using boost::asio::ip::tcp;

absl::Status Acceptor::Listen(const std::string& address) try {
  ASSIGN_OR_RETURN(const HostPort local, HostPort::Parse(address));
  tcp::resolver resolver(acceptor_.get_executor());
  const tcp::endpoint endpoint = *resolver.resolve(local.host, std::to_string(local.port)).begin();
  acceptor_ = tcp::acceptor(acceptor_.get_executor(), endpoint);
  port_ = acceptor_.local_endpoint().port();
  Accept();
  return absl::OkStatus();
} catch (const boost::system::system_error& error) {
  return absl::UnavailableError(
      absl::StrCat("cannot listen on ", address, ": ", error.code().message(), "; choose another address"));
}

void Acceptor::Accept() {
  acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
    if (!acceptor_.is_open()) return;
    if (error) {
      // The usual cause is a lack of descriptors, on which accepting again at once would spin.
      pause_.expires_after(std::chrono::milliseconds(50));
      return pause_.async_wait([this](boost::system::error_code) { Accept(); });
    }
    std::ignore = socket.set_option(tcp::no_delay(true), error);
    on_socket_(std::move(socket));
    Accept();
  });
}

}  // namespace genpin::net
