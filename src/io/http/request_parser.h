#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <string>
#include <string_view>

#include "absl/strings/match.h"
#include "io/net/trace_parent.h"

namespace genpin {

// Keeps only what the server uses of a request. Beast's own parser sets aside the length that a client
// claims, and takes 20 times the size of a list of short headers.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  boost::beast::http::verb method() const { return method_; }
  std::string_view path() const { return path_; }
  bool expects_continue() const { return expects_continue_; }
  const net::TraceParent& trace_parent() const { return trace_parent_; }
  std::string& body() { return body_; }

 private:
  using Text = boost::beast::string_view;
  using Error = boost::beast::error_code;
  using Field = boost::beast::http::field;

  void on_request_impl(boost::beast::http::verb method, Text, Text target, int, Error&) override {
    method_ = method;
    path_ = target.substr(0, target.find('?'));
  }

  void on_field_impl(Field name, Text name_text, Text value, Error&) override {
    if (name == Field::expect)
      expects_continue_ = absl::EqualsIgnoreCase(std::string_view(value), "100-continue");
    if (absl::EqualsIgnoreCase(std::string_view(name_text), net::TraceParent::kHeader))
      trace_parent_ = net::TraceParent(std::string_view(value));
  }

  size_t on_body_impl(Text bytes, Error&) override {
    body_.append(bytes);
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

  boost::beast::http::verb method_{};
  std::string path_;
  bool expects_continue_ = false;
  net::TraceParent trace_parent_;
  std::string body_;
};

}  // namespace genpin
