#include "io/tls/asio.h"

#include "base/status.h"
#include "io/tls/tls_files.h"

namespace genpin {
namespace {

namespace ssl = boost::asio::ssl;

absl::StatusOr<TlsContext> MakeContext(ssl::context::method method, const TlsFiles& files,
                                       const Security& security) try {
  auto context = std::make_shared<ssl::context>(method);
  SSL_CTX* const native = context->native_handle();
  SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);
  // With AES instructions, this is the cheapest of TLS 1.3's ciphers. OpenSSL would choose AES-256.
  SSL_CTX_set_ciphersuites(native,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // OpenSSL fails a client that resumes a verified session, unless the server has named its context.
  const unsigned char name[] = "genpin";
  SSL_CTX_set_session_id_context(native, name, sizeof name);
  if (!files.cert.empty()) {
    context->use_certificate_chain(boost::asio::buffer(files.cert));
    context->use_private_key(boost::asio::buffer(files.key), ssl::context::pem);
  }
  if (!files.trusted.empty()) {
    context->add_certificate_authority(boost::asio::buffer(files.trusted));
    context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  }
  return context;
} catch (const boost::system::system_error& error) {
  return absl::InvalidArgumentError(absl::StrCat("cannot use ", security.tls_dir, ": ", error.what()));
}

}  // namespace

absl::StatusOr<TlsContext> TlsServerContext(const Security& security, Audience audience) {
  if (!security.tls()) return TlsContext();
  ASSIGN_OR_RETURN(const TlsFiles files, TlsFiles::ForListener(security, audience));
  return MakeContext(ssl::context::tls_server, files, security);
}

absl::StatusOr<TlsContext> TlsClientContext(const Security& security) {
  if (!security.tls()) return TlsContext();
  ASSIGN_OR_RETURN(const TlsFiles files, TlsFiles::ForCaller(security));
  return MakeContext(ssl::context::tls_client, files, security);
}

}  // namespace genpin
