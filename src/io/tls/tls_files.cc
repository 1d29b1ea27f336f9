#include "io/tls/tls_files.h"

#include "base/file.h"
#include "base/status.h"
#include "io/tls/openssl.h"

namespace genpin {
namespace {

OpenSslPtr<X509> ParseCertificate(const std::string& pem) {
  return OpenSslPtr<X509>(sk_X509_shift(ParseCertificates(pem).get()));
}

absl::StatusOr<std::string> ReadCertificate(const Path& path) {
  ASSIGN_OR_RETURN(std::string pem, ReadFile(path));
  if (!ParseCertificate(pem)) {
    return absl::InvalidArgumentError(absl::StrCat(path.string(), " holds no certificate in PEM form"));
  }
  return pem;
}

absl::Status ReadIdentity(const Path& directory, TlsFiles& files) {
  ASSIGN_OR_RETURN(files.cert, ReadCertificate(directory / "cert.pem"));
  ASSIGN_OR_RETURN(files.key, ReadFile(directory / "key.pem"));
  const OpenSslPtr<X509> cert = ParseCertificate(files.cert);
  if (X509_cmp_current_time(X509_get0_notAfter(cert.get())) < 0) {
    return absl::FailedPreconditionError(
        absl::StrCat((directory / "cert.pem").string(), " has expired; issue a new one"));
  }
  const OpenSslPtr<EVP_PKEY> key = ParseKey(files.key);
  if (!key || X509_check_private_key(cert.get(), key.get()) != 1) {
    return absl::InvalidArgumentError(absl::StrCat(
        (directory / "key.pem").string(), " is not the unencrypted PEM key of the cert.pem beside it"));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TlsFiles> TlsFiles::ForCaller(const Security& security) {
  const Path directory = security.tls_dir;
  TlsFiles files;
  ASSIGN_OR_RETURN(files.authority, ReadCertificate(directory / "ca.pem"));
  files.trusted = files.authority;
  if (exists(directory / "cert.pem") || exists(directory / "key.pem")) {
    RETURN_IF_ERROR(ReadIdentity(directory, files));
  }
  return files;
}

absl::StatusOr<TlsFiles> TlsFiles::ForListener(const Security& security, Audience audience) {
  const Path directory = security.tls_dir;
  TlsFiles files;
  RETURN_IF_ERROR(ReadIdentity(directory, files));
  ASSIGN_OR_RETURN(files.authority, ReadCertificate(directory / "ca.pem"));
  if (audience == Audience::kMembers) {
    files.trusted = files.authority;
  } else if (exists(directory / "client-ca.pem")) {
    ASSIGN_OR_RETURN(const std::string clients, ReadCertificate(directory / "client-ca.pem"));
    files.trusted = absl::StrCat(files.authority, "\n", clients);
  }
  return files;
}

}  // namespace genpin
