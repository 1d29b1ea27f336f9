#include "io/frames/bulk_tls.h"

#include <boost/asio/read.hpp>

#include "absl/log/check.h"

namespace genpin {

namespace asio = boost::asio;
using boost::system::error_code;

void BulkTls::Begin(error_code& error) {
  BIO* const records = BIO_new(BIO_s_mem());
  CHECK(records != nullptr);
  SSL_set0_wbio(native_handle(), records);
  std::ignore = next_layer().non_blocking(true, error);
}

std::string BulkTls::Seal(std::span<const asio::const_buffer> plain, error_code& error) {
  constexpr size_t kRecordOverhead = 32;
  const size_t bytes = asio::buffer_size(plain);
  std::string sealed;
  sealed.reserve(bytes + (kRecordOverhead * (plain.size() + (bytes / SSL3_RT_MAX_PLAIN_LENGTH))));
  BIO* const records = SSL_get_wbio(native_handle());
  for (asio::const_buffer rest : plain) {
    while (rest.size() > 0 && !error) {
      rest += write_some(rest, error);
      char* record = nullptr;
      const size_t size = BIO_get_mem_data(records, &record);
      sealed.append(record, size);
      BIO_reset(records);
    }
  }
  return sealed;
}

size_t BulkTls::ReadAvailable(asio::mutable_buffer buffer, error_code& error) {
  const size_t read = asio::read(*this, buffer, error);
  if (error == asio::error::would_block) error.clear();
  return read;
}

}  // namespace genpin
