#include "io/tls/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>

namespace genpin {
namespace {

OpenSslPtr<BIO> Reader(const std::string& pem) {
  return OpenSslPtr<BIO>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

}  // namespace

OpenSslPtr<STACK_OF(X509)> ParseCertificates(const std::string& pem) {
  OpenSslPtr<STACK_OF(X509)> certs(sk_X509_new_null());
  const OpenSslPtr<BIO> reader = Reader(pem);
  while (X509* cert = PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr))
    sk_X509_push(certs.get(), cert);
  const std::string_view last_line = std::string_view(pem).substr(pem.rfind('\n') + 1);
  const bool cut_at_start =
      !last_line.empty() && std::string_view("-----BEGIN CERTIFICATE-----").starts_with(last_line);
  if (cut_at_start || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)
    certs.reset(sk_X509_new_null());
  ERR_clear_error();  // or the end of the text would fail a handshake on this thread
  return certs;
}

OpenSslPtr<EVP_PKEY> ParseKey(const std::string& pem) {
  char no_passphrase[] = "";  // or OpenSSL would ask for one on the terminal
  return OpenSslPtr<EVP_PKEY>(PEM_read_bio_PrivateKey(Reader(pem).get(), nullptr, nullptr, no_passphrase));
}

}  // namespace genpin
