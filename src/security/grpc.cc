#include "security/grpc.h"

#include <grpcpp/security/tls_credentials_options.h>

#include <vector>

#include "base/status.h"
#include "security/tls_files.h"

namespace genpin {

absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> GrpcServerCredentials(const Security& security,
                                                                               Audience audience) {
  if (!security.tls()) return grpc::InsecureServerCredentials();
  ASSIGN_OR_RETURN(const TlsFiles files, TlsFiles::ForListener(security, audience));
  grpc::SslServerCredentialsOptions options(files.trusted.empty()
                                                ? GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE
                                                : GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = files.trusted;
  options.pem_key_cert_pairs = {{.private_key = files.key, .cert_chain = files.cert}};
  return grpc::SslServerCredentials(options);
}

absl::StatusOr<std::shared_ptr<grpc::ChannelCredentials>> GrpcChannelCredentials(const Security& security,
                                                                                 Dialing dialing) {
  namespace tls = grpc::experimental;
  if (!security.tls()) return grpc::InsecureChannelCredentials();
  ASSIGN_OR_RETURN(const TlsFiles files, TlsFiles::ForCaller(security));
  if (dialing == Dialing::kNamedHost) {
    return grpc::SslCredentials(
        {.pem_root_certs = files.trusted, .pem_private_key = files.key, .pem_cert_chain = files.cert});
  }
  if (files.cert.empty()) {
    return absl::FailedPreconditionError(
        absl::StrCat(security.tls_dir, " has no cert.pem, which is needed to call a node"));
  }
  tls::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(std::make_shared<tls::StaticDataCertificateProvider>(
      files.trusted,
      std::vector<tls::IdentityKeyCertPair>{{.private_key = files.key, .certificate_chain = files.cert}}));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  // This replaces only the check of the host name. The chain is still verified.
  options.set_certificate_verifier(std::make_shared<tls::NoOpCertificateVerifier>());
  options.set_check_call_host(false);
  return tls::TlsCredentials(options);
}

}  // namespace genpin
