// Owning pointers to OpenSSL's objects, and the reading of them.
#pragma once

#include <openssl/x509v3.h>

#include <memory>
#include <string>

namespace genpin {

struct OpenSslFree {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(X509* cert) const { X509_free(cert); }
  void operator()(STACK_OF(X509) * certs) const { sk_X509_pop_free(certs, X509_free); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename T>
using OpenSslPtr = std::unique_ptr<T, OpenSslFree>;

// All that the PEM text holds, in order. None if one is damaged or cut short.
OpenSslPtr<STACK_OF(X509)> ParseCertificates(const std::string& pem);
// Null unless the PEM text holds an unencrypted key.
OpenSslPtr<EVP_PKEY> ParseKey(const std::string& pem);

}  // namespace genpin
