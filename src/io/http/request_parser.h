#pragma once

#include <boost/asio/error.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <string>
#include <string_view>

#include "absl/strings/match.h"
#include "io/net/budget.h"

namespace genpin {

// Keeps only what the server uses of a request, and charges for it as it arrives. Beast's own parser
// sets aside the length that a client claims, and takes 20 times the size of a list of short headers.
// Fails with `no_memory` when the account has no room.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  explicit RequestParser(net::Account& account) : account_(account), charge_(account) {}

  boost::beast::http::verb method() const { return method_; }
  std::string_view path() const { return path_; }
  bool expects_continue() const { return expects_continue_; }
  size_t body_bytes() const { return body_.size(); }

  std::string TakeBody() {
    charge_.Set(0);
    return std::exchange(body_, {});
  }

 private:
  using Text = boost::beast::string_view;
  using Error = boost::beast::error_code;
  using Field = boost::beast::http::field;

  void on_request_impl(boost::beast::http::verb method, Text, Text target, int, Error&) override {
    method_ = method;
    path_ = target.substr(0, target.find('?'));
  }

  void on_field_impl(Field name, Text, Text value, Error&) override {
    if (name == Field::expect)
      expects_continue_ = absl::EqualsIgnoreCase(std::string_view(value), "100-continue");
  }

  size_t on_body_impl(Text bytes, Error& error) override {
    if (!account_.HasRoom()) {
      error = boost::asio::error::no_memory;
      return 0;
    }
    body_.append(bytes);
    charge_.Set(body_.capacity());
    return bytes.size();
  }

  size_t on_chunk_body_impl(uint64_t, Text bytes, Error& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int, Text, int, Error&) override {}
  void on_trailer_field_impl(Field, Text, Text, Error&) override {}
  void on_header_impl(Error&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, Error&) override {}
  void on_chunk_header_impl(uint64_t, Text, Error&) override {}
  void on_finish_impl(Error&) override {}

  net::Account& account_;
  net::Charge charge_;
  boost::beast::http::verb method_{};
  std::string path_;
  bool expects_continue_ = false;
  std::string body_;
};

}  // namespace genpin
