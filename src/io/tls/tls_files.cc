#include "io/tls/tls_files.h"

#include <openssl/err.h>

#include "base/file.h"
#include "base/status.h"
#include "io/tls/openssl.h"

namespace genpin {
namespace {

OpenSslPtr<X509> ParseCertificate(const std::string& pem) {
  return OpenSslPtr<X509>(sk_X509_shift(ParseCertificates(pem).get()));
}

// A chain needs all its certificates. A file of authorities needs any one, as it holds two during a change.
enum class Needs : uint8_t { kAll, kAny };

absl::StatusOr<std::string> ReadCertificates(const Path& path, Needs needs) {
  ASSIGN_OR_RETURN(std::string pem, ReadFile(path));
  const OpenSslPtr<STACK_OF(X509)> certs = ParseCertificates(pem);
  std::string_view problem = " holds no certificate in PEM form, or one that is damaged or cut short";
  int valid = 0;
  for (int i = 0; i < sk_X509_num(certs.get()); ++i) {
    const X509* const cert = sk_X509_value(certs.get(), i);
    if (ASN1_TIME_check(X509_get0_notBefore(cert)) != 1 || ASN1_TIME_check(X509_get0_notAfter(cert)) != 1) {
      problem = " has a malformed date; issue a new one";
    } else if (X509_cmp_current_time(X509_get0_notAfter(cert)) < 0) {
      problem = " has expired; issue a new one";
    } else if (X509_cmp_current_time(X509_get0_notBefore(cert)) > 0) {
      problem = " is not valid yet; wait for its start, or check this machine's clock";
    } else {
      ++valid;
    }
  }
  if (valid > 0 && (needs == Needs::kAny || valid == sk_X509_num(certs.get()))) return pem;
  return absl::FailedPreconditionError(absl::StrCat(path.string(), problem));
}

// A link whose target is gone counts, so that reading it fails.
bool IsThere(const Path& path) {
  std::error_code error;
  return symlink_status(path, error).type() != std::filesystem::file_type::not_found;
}

absl::Status ReadIdentity(const Path& directory, TlsFiles& files) {
  ASSIGN_OR_RETURN(files.cert, ReadCertificates(directory / "cert.pem", Needs::kAll));
  ASSIGN_OR_RETURN(files.key, ReadFile(directory / "key.pem"));
  const OpenSslPtr<X509> cert = ParseCertificate(files.cert);
  const OpenSslPtr<EVP_PKEY> key = ParseKey(files.key);
  if (!key || X509_check_private_key(cert.get(), key.get()) != 1) {
    return absl::InvalidArgumentError(absl::StrCat(
        (directory / "key.pem").string(), " is not the unencrypted PEM key of the cert.pem beside it"));
  }
  return absl::OkStatus();
}

// Whatever the time is.
bool IsMembersFor(int purpose, const TlsFiles& files) {
  const OpenSslPtr<STACK_OF(X509)> chain = ParseCertificates(files.cert);
  const OpenSslPtr<STACK_OF(X509)> roots = ParseCertificates(files.authority);
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> check(X509_STORE_CTX_new(),
                                                                         X509_STORE_CTX_free);
  if (sk_X509_num(chain.get()) < 1 ||
      X509_STORE_CTX_init(check.get(), nullptr, sk_X509_value(chain.get(), 0), chain.get()) != 1)
    return false;
  X509_STORE_CTX_set0_trusted_stack(check.get(), roots.get());
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  const bool holds =
      X509_STORE_CTX_set_purpose(check.get(), purpose) == 1 && X509_verify_cert(check.get()) == 1;
  ERR_clear_error();
  return holds;
}

absl::Status CheckRenewal(const Path& directory, const TlsFiles& files, const TlsFiles& in_use) {
  if (in_use.cert.empty() || files.cert == in_use.cert) return absl::OkStatus();
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    if (!IsMembersFor(purpose, in_use) || IsMembersFor(purpose, files)) continue;
    return absl::FailedPreconditionError(
        absl::StrCat((directory / "cert.pem").string(),
                     " does not lead to ca.pem for the purposes that the one in use does; give it its whole "
                     "chain, and those purposes"));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TlsFiles> TlsFiles::ForCaller(const Security& security, const TlsFiles& in_use) {
  const Path directory = security.tls_dir;
  TlsFiles files;
  ASSIGN_OR_RETURN(files.authority, ReadCertificates(directory / "ca.pem", Needs::kAny));
  files.trusted = files.authority;
  if (!in_use.cert.empty() || IsThere(directory / "cert.pem") || IsThere(directory / "key.pem")) {
    RETURN_IF_ERROR(ReadIdentity(directory, files));
  }
  RETURN_IF_ERROR(CheckRenewal(directory, files, in_use));
  return files;
}

absl::StatusOr<TlsFiles> TlsFiles::ForListener(const Security& security, Audience audience,
                                               const TlsFiles& in_use) {
  const Path directory = security.tls_dir;
  TlsFiles files;
  RETURN_IF_ERROR(ReadIdentity(directory, files));
  ASSIGN_OR_RETURN(files.authority, ReadCertificates(directory / "ca.pem", Needs::kAny));
  RETURN_IF_ERROR(CheckRenewal(directory, files, in_use));
  if (audience != Audience::kClients) files.trusted = files.authority;
  const Path guests = directory / (audience == Audience::kWriters ? "writer-ca.pem" : "client-ca.pem");
  if (audience != Audience::kMembers && (!in_use.client_authority.empty() || IsThere(guests))) {
    ASSIGN_OR_RETURN(files.client_authority, ReadCertificates(guests, Needs::kAny));
    files.trusted = absl::StrCat(files.authority, "\n", files.client_authority);
  }
  return files;
}

}  // namespace genpin
